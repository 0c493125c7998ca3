// Asks a replica for the failure log, the membership and the managers' addresses, when no manager
// answers.
#pragma once

#include <string>
#include <vector>

#include "protocol/cluster_observer.h"
#include "protocol/reconnecting_channel.h"

namespace minitx {

// Tries the replicas of random nodes, with backoff, until one answers.
class ReplicaInquiry final : private ReconnectingChannel::Owner {
 public:
  class Observer : public ClusterObserver {
   public:
    // Ends the inquiry. It follows the merges of whatever the replica has that is newer.
    virtual void handle_manager_addresses(std::vector<std::string> addresses) = 0;
    // The inquiry continues with another replica.
    virtual void handle_inquiry_failure(const std::string& address, const Status& reason) = 0;
  };

  // `membership` and `failure_log` are the client's current ones.
  ReplicaInquiry(ClusterId cluster_id, const Membership& membership, const FailureLog& failure_log,
                 Scheduler& scheduler, Network& network, Observer& observer);

  // Does nothing if an inquiry is running.
  void start_inquiry();
  void cancel_inquiry() { channel_.stop(); }

 private:
  void open_connection() override;
  Status handle_message(ByteView message) override;
  void handle_failure(const Status& reason, ChannelState last_state) override;

  const ClusterId cluster_id_;
  const Membership& membership_;
  const FailureLog& failure_log_;
  Scheduler& scheduler_;
  Observer& observer_;
  ReconnectingChannel channel_;
  uint64_t replica_cursor_ = 0;
};

}  // namespace minitx

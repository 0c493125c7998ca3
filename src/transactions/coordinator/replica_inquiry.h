// Asks a replica for the failure log, the membership and the managers' addresses, when no manager
// answers.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "env/scheduler.h"
#include "protocol/handshake.h"

namespace minitx {

// Tries the replicas of random nodes, with backoff, until one answers.
class ReplicaInquiry final : private ConnectionHandler {
 public:
  class Observer {
   public:
    virtual ~Observer() = default;
    virtual Status merge_failure_entries(const FailureEntries& message) = 0;
    // Fails if `membership` is malformed.
    virtual Status merge_membership(Membership&& membership) = 0;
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
  void cancel_inquiry();

 private:
  void open_connection();
  void handle_message(ByteView message) override;
  void handle_close(const Status& reason) override;

  const ClusterId cluster_id_;
  const Membership& membership_;
  const FailureLog& failure_log_;
  Scheduler& scheduler_;
  Network& network_;
  Observer& observer_;
  std::unique_ptr<Connection> connection_;
  std::string address_;
  // Selects the node, and then its replica. Consecutive values visit every replica.
  uint64_t replica_cursor_ = 0;
  uint32_t failure_count_ = 0;
  uint32_t timeout_count_ = 0;
  // The backoff, or the timeout of the answer. Pending while the inquiry is running.
  Timer timer_;
};

}  // namespace minitx

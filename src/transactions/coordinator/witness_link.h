// A client's connection to some replica while no manager answers. The replica relays the leader's
// polls and the client's claims, so the client stays a witness of reverted disks (S14).
#pragma once

#include "env/scheduler.h"
#include "protocol/cluster_observer.h"
#include "protocol/message_channel.h"
#include "protocol/proof_messages.h"

namespace minitx {

class WitnessLink {
 public:
  class Observer : public ClusterObserver {
   public:
    virtual ProofReply answer_proof_request(const ProofRequest& request) = 0;
    // Sends every DataLossClaim again.
    virtual void claim_data_losses() = 0;
  };

  // `membership` and `failure_log` are the client's current ones.
  WitnessLink(ClusterId cluster_id, const Membership& membership, const FailureLog& failure_log,
              Scheduler& scheduler, Network& network, Observer& observer);

  // Tries the replicas in turn until stop. Does nothing if the link has been started.
  void start();
  void stop();
  // Does nothing until a replica has answered, which Observer::claim_data_losses follows.
  void send_claim(const DataLossClaim& claim);

 private:
  void open_connection();
  void send_heartbeat(Duration timeout);
  bool handle_message(const WitnessHeartbeat& heartbeat);
  bool handle_message(const FailureEntries& entries);
  bool handle_message(const ProofRequest& request);
  void try_next_replica();

  const ClusterId cluster_id_;
  const Membership& membership_;
  const FailureLog& failure_log_;
  Scheduler& scheduler_;
  Network& network_;
  Observer& observer_;
  MessageChannel channel_;
  bool has_answer_ = false;
  uint64_t replica_cursor_ = 0;
  uint32_t failure_count_ = 0;
  uint32_t timeout_count_ = 0;
  // The backoff, the next heartbeat, or its timeout. Pending from start until stop.
  Timer timer_;
};

}  // namespace minitx

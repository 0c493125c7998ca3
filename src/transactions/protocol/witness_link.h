// The connection of a process that does not reach the leading manager to some replica, or to a
// standby manager. That server relays the leader's polls and the process's claims, so the process
// stays a witness of reverted disks (S14).
#pragma once

#include <optional>

#include "env/scheduler.h"
#include "protocol/cluster_observer.h"
#include "protocol/message_channel.h"
#include "protocol/proof_messages.h"
#include "protocol/witness_groups.h"

namespace minitx {

// A link spends at most this long on a server that does not answer, including the next backoff.
inline constexpr Duration kMaxWitnessAttemptTime = 2250ms;

class WitnessLink {
 public:
  class Observer : public ClusterObserver {
   public:
    virtual ProofReply answer_proof_request(const ProofRequest& request) = 0;
    // Sends every DataLossClaim again.
    virtual void claim_data_losses() = 0;
  };

  // `membership` and `failure_log` are the process's current ones. `own_address` is empty in a
  // client.
  WitnessLink(ClusterId cluster_id, const Membership& membership, const FailureLog& failure_log,
              Scheduler& scheduler, Network& network, Observer& observer,
              std::string own_address = {});

  // Makes the link try only the replicas of `group`, at a lower rate, and only with descriptors
  // that the process does not need. Call it before start.
  void restrict_to_group(WitnessGroup group) { group_ = std::move(group); }
  // `callback` runs at each heartbeat of a server that reaches the leader. It must not destroy or
  // stop the link.
  void set_contact_callback(Task callback) { on_leader_contact_ = std::move(callback); }

  // Tries the replicas in turn until stop. Does nothing if the link has been started.
  void start();
  // Tells the server that no poll must wait for this process to reach another one.
  void stop();
  // Every other attempt goes to the manager at `address`, until a timeout there or stop.
  void set_standby_address(std::string address) { standby_address_ = std::move(address); }
  ProofReply create_reply(const ProofRequest& request);
  // Does nothing until a server has answered, which Observer::claim_data_losses follows.
  void send_claim(const DataLossClaim& claim);

 private:
  void open_connection();
  void close_connection();
  // Always false without a group.
  bool exceeds_descriptor_usage(DescriptorUsage max_usage) const;
  void send_heartbeat(Duration timeout);
  bool handle_message(const WitnessHeartbeat& heartbeat);
  bool handle_message(const SubscriptionProbe& /*probe*/) { return true; }
  bool handle_message(const ProofRequest& request);
  void try_next_server();

  const ClusterId cluster_id_;
  const Membership& membership_;
  const FailureLog& failure_log_;
  Scheduler& scheduler_;
  Network& network_;
  Observer& observer_;
  const std::string own_address_;
  std::optional<WitnessGroup> group_;
  Task on_leader_contact_;
  std::string standby_address_;
  TimePoint attempt_time_;
  // Until this time the link stays with a server that does not reach the leader.
  TimePoint leaderless_deadline_;
  MessageChannel channel_;
  bool is_standby_attempt_ = false;
  bool has_answer_ = false;
  uint64_t replica_cursor_ = 0;
  uint32_t failure_count_ = 0;
  uint32_t timeout_count_ = 0;
  // The backoff, the next heartbeat, or its timeout. Pending from start until stop.
  Timer timer_;
};

}  // namespace minitx

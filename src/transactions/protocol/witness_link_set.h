// The witness links of a client. It starts with one that tries the replicas in turn. Once it has
// had no contact with the leading manager for kMaxWitnessAttemptTime, directly or through a server,
// it also tries all groups of replicas in parallel, so that silent servers delay it no further.
#pragma once

#include <list>

#include "protocol/witness_link.h"

namespace minitx {

class WitnessLinkSet {
 public:
  // As in WitnessLink.
  WitnessLinkSet(ClusterId cluster_id, const Membership& membership, const FailureLog& failure_log,
                 Scheduler& scheduler, Network& network, WitnessLink::Observer& observer);

  void start();
  void stop();
  // Call at each answer of the leading manager.
  void record_manager_answer() { stop(); }
  void set_standby_address(std::string address) { link_.set_standby_address(std::move(address)); }
  ProofReply create_reply(const ProofRequest& request) { return link_.create_reply(request); }
  void send_claim(const DataLossClaim& claim);

 private:
  // Closes every element of group_links_ except `kept_link`, which may be running its callback.
  void record_leader_contact(const WitnessLink* kept_link);
  void schedule_group_links();
  void start_group_links();

  const ClusterId cluster_id_;
  const Membership& membership_;
  const FailureLog& failure_log_;
  Scheduler& scheduler_;
  Network& network_;
  WitnessLink::Observer& observer_;
  WitnessLink link_;
  std::list<WitnessLink> group_links_;
  // The version of the membership, while group_links_ has a link for each of its groups.
  std::optional<uint64_t> membership_version_;
  Timer timer_;
};

}  // namespace minitx

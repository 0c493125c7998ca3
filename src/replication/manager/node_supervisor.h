// The leading manager's work for one node: collects the evidence from its replicas' reports, and
// carries out what plan_recovery decides.
#pragma once

#include <absl/functional/function_ref.h>

#include <bitset>
#include <optional>
#include <variant>
#include <vector>

#include "control/administration_messages.h"
#include "control/control_messages.h"
#include "manager/failback_policy.h"
#include "manager/old_disk_detector.h"
#include "manager/recovery_plan.h"
#include "manager/state_keeper.h"
#include "manager/witness_registry.h"
#include "protocol/message_channel.h"

namespace minitx {

class NodeSupervisor {
 public:
  class Host {
   public:
    virtual ~Host() = default;
    // Returns whether the replicas may still be connecting to a manager that has just started.
    virtual bool is_adopting_state() const = 0;
    virtual bool is_stopping() const = 0;
    virtual void handle_node_confirmation() = 0;
    // A replica has become a voter, or has started to serve.
    virtual void handle_service_gain() = 0;
    // Returns CurrentBallot::round.
    virtual uint64_t get_round() const = 0;
    // Returns the best proof among the nodes that satisfy `has_quorum`, which means that replicas
    // that intersect every majority know of no move.
    virtual ManagerListProof find_manager_proof(
        absl::FunctionRef<bool(const NodeSupervisor&)> has_quorum) const = 0;
    // Sends the round to the replicas of all nodes, which return it.
    virtual void announce_round() = 0;
    // For an attached replica without a generation. set_generation follows once that is stored.
    virtual void issue_awaited_generation(NodeId node_id, size_t replica_index,
                                          const Report& report) = 0;
  };

  // The node must be in the keeper's stored membership. The references must outlive the supervisor.
  // `is_inherited`: the node may have had a higher ballot than the stored one.
  NodeSupervisor(NodeId node_id, const ManagerOptions& options, Scheduler& scheduler,
                 StateKeeper& keeper, OldDiskDetector& detector, WitnessRegistry& witnesses,
                 Host& host, bool is_inherited);

  // Returns the index of the replica at `address` in the stored membership.
  std::optional<size_t> find_replica(const std::string& address) const;
  // `channel` must stay valid until detach_replica. A replica with an empty `generation` gets one
  // once may_supersede_directory holds.
  void attach_replica(size_t index, Generation generation, MessageChannel& channel);
  void set_generation(size_t index, Generation generation) {
    replicas_[index].generation = generation;
  }
  // Returns whether a new directory at `address` may get its generation. That ends the vote of the
  // previous directory, so it waits until enough replicas to confirm the new one have returned
  // `round`.
  bool may_supersede_directory(size_t index, const std::string& address, uint64_t round) const;
  // `is_member` is false if the replica has been replaced.
  void detach_replica(size_t index, bool is_member);
  void handle_report(size_t index, const Report& report);
  // Also for a replica that is not attached. Returns false if the report's LSNs are obsolete.
  bool record_persisted_lsn(const Report& report);
  // The attached replica has synced `version` of the membership.
  void handle_membership_sync(size_t index, uint64_t version);
  // Sends a CurrentBallot to every attached replica.
  void send_ballots();
  // Confirms the ballot to each restarted replica for which the evidence now suffices.
  void update_confirmations();
  // Returns whether voters that intersect every majority have returned `round` or a later one.
  // Every move of a manager before that round is then known to this manager.
  bool has_voters_since(uint64_t round) const;
  // Sends `probe` to the attached replicas if has_voters_since(0), and returns whether it did.
  bool send_probe(const SubscriptionProbe& probe);
  // Returns whether voters that intersect every majority have returned `probe_id` or a later one.
  bool record_probe_answer(size_t index, uint64_t probe_id);
  // Returns whether the attached replicas whose logs pass intersect every majority. One of them
  // would have stored a move of a manager.
  bool has_half_of_copies() const;
  // Returns whether a primary serves, and half of the replicas are voters.
  bool is_serving() const;
  // Marks the attached voters. Precondition: every node serves.
  void mark_trusted_voters();
  // Returns whether the marked voters that are still attached intersect every majority.
  bool has_half_of_trusted_voters() const;
  // Adds the missing host of each attached replica whose log shows a revert.
  void add_reverted_hosts(std::vector<std::string>& hosts) const;
  // Returns whether the replacement of the replica at `index`, which `reported` has and the leader
  // lacks, is known to be undecided. `sender_address` is that of the reporting replica, if any.
  bool is_replacement_obsolete(const Membership& reported, uint32_t index,
                               std::string_view sender_address) const;
  // Returns whether the old configuration is known to have synced the address of the replica.
  bool is_replacement_decided(size_t index) const;
  // This leader is storing a replacement of the replica, which has `old_membership` before it.
  void record_replacement(size_t index, Membership old_membership);
  // Restores the replaced replica if this leader's replacement has been undecided for
  // replica_timeout. Call it when that replica tries to register.
  void withdraw_expired_replacement(size_t index);
  // The replica counts as down in get_status until its next report.
  void mark_unresponsive(size_t index);
  // Asks every attached replica that is not stopping for a Report.
  void request_reports();
  // Polls the replicas, or starts an election if a quorum has answered that poll, and then returns
  // true. The primary serves until the ballot is stored. Repeat the call while the primary needs a
  // successor.
  bool request_hand_over();
  // Sends a newly stored ballot to the replicas, in a hand-over once the primary has resigned.
  void handle_stored_ballot();
  // Takes the next step, if there is one.
  void run_election_step();
  // Starts an election without the servers at `destroyed_addresses`, if the node waits for some of
  // them and the remaining copies suffice. Returns whether it did.
  bool resume_without(const AddressSet& destroyed_addresses);

  // Returns whether no absent replica can know more than the attached ones: they are all replicas,
  // or a majority of voters.
  bool has_reporting_quorum() const;
  // Returns whether the stored state has all that the node's replicas know.
  bool is_state_confirmed() const { return witnesses_.get_nodes()[node_id_].is_state_confirmed; }
  NodeStatus get_status() const;

 private:
  struct ReplicaView {
    MessageChannel* channel = nullptr;
    Report report;
    bool is_unresponsive = false;
    TimePoint report_time;
    // Of the last report in which the replica did not lag with a stalled or full disk.
    TimePoint syncing_time;
    TimePoint reconnect_deadline = TimePoint::min();
    Generation generation;
    uint64_t attach_round = 0;
    uint64_t returned_probe_id = 0;
    uint64_t synced_membership_version = 0;
    // It was fenced for an election that has promoted a replica.
    bool has_voted = false;
    bool is_confirmed = false;
    // This process was a voter while every node served, so no revert has taken a later move from
    // it.
    bool is_trusted_voter = false;
    // It has registered with another directory than the latest, after the node's first start.
    bool has_new_directory = false;

    bool awaits_confirmation() const { return report.awaits_confirmation && !is_confirmed; }
    bool awaits_generation() const { return channel != nullptr && generation.process == 0; }
    // See ReplicaEvidence.
    uint64_t get_new_directory_generation() const {
      if (awaits_generation()) return UINT64_MAX;
      return generation.directory == report.directory_generations.own ? 0 : generation.directory;
    }
  };

  struct UndecidedReplacement {
    size_t index = 0;
    Membership old_membership;
    TimePoint deadline;
  };

  // This manager has issued `ballot`, and has given it to no replica yet.
  struct OpenBallot {
    Ballot ballot = 0;
    std::optional<size_t> suspect_index;  // See ElectionEvidence.
    // The suspected primary resigns before the ballot is announced.
    bool is_hand_over = false;
    std::optional<TimePoint> grace_start_time;
  };
  // Lasts until a majority has reported contact with the promoted replica, or election_timer_
  // fires.
  struct Promotion {
    size_t index = 0;
  };
  using Election = std::variant<std::monostate, OpenBallot, Promotion>;

  enum class Confirmation : uint8_t { kMissing, kBeingStored, kStored };

  const NodeConfig& get_config() const;
  Ballot get_stored_ballot() const;
  const Exclusion& get_stored_exclusion() const;
  // Returns the highest ballot, which may not be stored yet.
  Ballot get_issued_ballot() const;
  // Returns nullptr unless the election is open, and no higher ballot has superseded it.
  const OpenBallot* find_open_ballot() const;

  // The evidence and the status, in node_supervisor_evidence.cc.
  RecoveryEvidence collect_evidence() const;
  // A replica that fails `is_present` counts as absent. Sets no ReplicaEvidence::is_unconfirmable.
  RecoveryEvidence collect_evidence(absl::FunctionRef<bool(const ReplicaView&)> is_present) const;
  RecoveryEvidence collect_responsive_evidence() const;
  RecoveryEvidence mark_unconfirmable_replicas(RecoveryEvidence evidence) const;
  void record_lsns(size_t index, const ReplicaStatus& old_status);
  void detect_reverted_memory(size_t index);
  // Returns Promote::positions.
  std::vector<LogPosition> list_required_positions() const;
  void detect_lag(ReplicaStatus& status);
  void record_testimony(size_t index, const RecoveryEvidence& evidence);

  // The confirmation of restarted and new replicas, in node_supervisor_confirmation.cc. These count
  // only the replicas that have returned `round`.
  bool may_confirm_replica(size_t index, uint64_t round) const;
  bool are_managers_current(size_t index, uint64_t round) const;
  bool is_copy_reverted(size_t index) const;
  // See ReplicaEvidence.
  bool has_former_directory(size_t index) const;
  // Updates BallotRecord::served_generations after a report of the replica.
  void record_served_generations(size_t index);
  // Updates ClusterState::reverted_hosts.
  void record_reverted_host(size_t index);
  // Returns the version of the membership that fences the replica's former addresses, or 0.
  uint64_t get_fencing_version(size_t index) const;
  bool is_predecessor_fenced(size_t index, uint64_t round, uint64_t membership_version,
                             uint64_t directory_generation = 0) const;
  // Asks the voters of the other nodes for the proof of are_managers_current if it stays missing.
  void schedule_round_announcement();
  void record_voter_majority();
  void record_exclusion();

  // Elections and hand-overs, in node_supervisor.cc.
  void confirm_state();
  void confirm_ballot();
  void announce_ballot();
  void send_ballot(size_t index);
  void start_election();
  void poll_witnesses(Ballot entry_ballot);
  TimePoint get_grace_deadline(TimePoint start_time) const;
  void await_grace_period();
  void promote_replica(size_t index);
  void append_failure_entry(size_t primary_index);
  // Starts the hand-over that the primary's disk, its image or the failback policy asks for.
  void consider_hand_over(std::optional<size_t> primary_index);
  bool is_hand_over_requested(std::optional<size_t> primary_index) const;
  bool allows_optional_hand_over(const Report& primary) const;
  bool has_successor_in_memory(const Report& primary) const;
  bool can_fail_back(const Report& primary) const;

  const NodeId node_id_;
  const ManagerOptions& options_;
  Scheduler& scheduler_;
  StateKeeper& keeper_;
  OldDiskDetector& detector_;
  WitnessRegistry& witnesses_;
  Host& host_;
  const bool is_inherited_;
  // Both are indexed like the node's replicas.
  std::vector<ReplicaView> replicas_;
  std::vector<uint32_t> failure_counts_;  // See ReplicaEvidence.

  Ballot announced_ballot_ = 0;
  Exclusion announced_exclusion_;
  bool is_confirming_state_ = false;
  // Whether no primary has had a higher ballot than the stored one.
  Confirmation ballot_confirmation_;
  // A majority of voters has reported to this leader. No replacement that the leader lacked at that
  // time, and has not made itself, can have been decided.
  bool has_had_voter_majority_ = false;
  // By replica index: the last election has counted it as destroyed, and its winner has not served.
  std::bitset<kMaxReplicaCount> destroyed_indexes_;
  std::vector<UndecidedReplacement> undecided_replacements_;
  // The node's persisted LSN at lag_sample_time_, and at the sample before that.
  Lsn lag_sample_lsn_ = 0;
  Lsn previous_lag_sample_lsn_ = 0;
  TimePoint lag_sample_time_;
  TimePoint last_attach_time_;
  // The primary of this ballot has reported its persisted LSN to this leader after it stopped
  // serving.
  Ballot finished_ballot_ = 0;
  // The highest persisted_lsn that a serving primary has reported, or an earlier leader has stored.
  Lsn primary_persisted_lsn_ = 0;

  Election election_;
  // The number of promotions since the last failure entry.
  uint32_t attempt_count_ = 0;
  TimePoint quorum_poll_time_;
  // Of the last hand-over to a successor in memory. Its winner keeps the role, whatever its image.
  Ballot image_hand_over_ballot_ = 0;
  FailbackPolicy failback_policy_;
  // Ends the present phase of election_: the resignation, the grace period or the promotion.
  Timer election_timer_;
  Timer quorum_poll_timer_;
  Timer round_timer_{scheduler_};
};

}  // namespace minitx

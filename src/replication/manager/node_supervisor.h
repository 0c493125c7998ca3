// The leading manager's work for one node: follows its replicas' reports, runs its elections and
// writes its failure entries.
#pragma once

#include <optional>
#include <vector>

#include "control/administration_messages.h"
#include "control/control_messages.h"
#include "manager/election.h"
#include "manager/old_disk_detector.h"
#include "manager/state_keeper.h"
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
    // Returns a node whose replicas may have failure entries or membership changes that this
    // manager has not heard of.
    virtual std::optional<NodeId> find_unconfirmed_node() const = 0;
    virtual void handle_node_confirmation() = 0;
  };

  // The node must be in the keeper's stored membership. The references must outlive the supervisor.
  // `may_be_old`: the node may have had a higher ballot than the stored one.
  NodeSupervisor(NodeId node_id, const ManagerOptions& options, Scheduler& scheduler,
                 StateKeeper& keeper, OldDiskDetector& detector, Host& host, bool may_be_old);

  // Returns the index of the replica at `address` in the stored membership.
  std::optional<size_t> find_replica(const std::string& address) const;
  // `channel` must stay valid until detach_replica.
  void attach_replica(size_t index, MessageChannel& channel);
  // `is_member` is false if the replica has been replaced.
  void detach_replica(size_t index, bool is_member);
  void handle_report(size_t index, const Report& report);
  // The replica counts as down in get_status until its next report.
  void mark_unresponsive(size_t index) { replicas_[index].is_unresponsive = true; }
  void record_answer(size_t index, uint64_t poll_id);
  // Asks every attached replica that is not stopping for a Report.
  void request_reports();
  // Polls the replicas, or starts an election if a quorum has answered that poll. The primary
  // serves until the ballot is stored. Repeat the call while the primary needs a successor.
  void request_hand_over();
  // Sends a newly stored ballot to the replicas, in a hand-over once the primary has resigned.
  void handle_stored_ballot();
  // Takes the next step, if there is one.
  void advance();

  // Returns whether no absent replica can know more than the attached ones: they are all replicas,
  // or a majority of voters.
  bool has_reporting_quorum() const;
  // Returns whether the stored state has all that the node's replicas know.
  bool is_state_confirmed() const { return is_state_confirmed_; }
  Status force_recovery(const ForceRecovery& request);
  NodeStatus get_status() const;

 private:
  struct ReplicaView {
    MessageChannel* channel = nullptr;
    Report report;
    bool is_unresponsive = false;
    TimePoint report_time;
    TimePoint reconnect_deadline = TimePoint::min();
    uint64_t answered_poll_id = 0;
  };

  // An operator's permission, until the next failure entry. It covers no log that ends before
  // `end_lsn`, the end of the best log at the time of the request.
  struct ForcedRecovery {
    Lsn end_lsn = 0;
    ForceRecovery request;
    // list_persisted_lsns before the acceptance, which lets the detector forget lost ones.
    std::vector<Lsn> persisted_lsns;
    WitnessSet witnesses = WitnessSet::kNone;
  };

  enum class ConsultationState : uint8_t { kNotStarted, kRunning, kFinished };

  const NodeConfig& get_config() const;
  Ballot get_stored_ballot() const;
  Ballot get_entry_ballot() const;
  template <typename Predicate>
  std::vector<ReplicaStatus> select_statuses(Predicate predicate) const;
  // As has_reporting_quorum, for the replicas that satisfy `predicate`.
  template <typename Predicate>
  bool has_quorum_among(Predicate predicate) const;
  std::optional<size_t> find_primary() const;
  std::vector<ReplicaStatus> get_fenced_statuses() const;
  QuorumKind find_attached_quorum() const;
  // Returns whether forced_recovery_ covers the best log of the attached replicas.
  bool is_forced() const;
  bool has_lost_primary() const;
  // Returns whether the primary of the stored ballot is in contact with a majority.
  bool has_primary_with_majority() const;
  // Returns whether the node may have a primary that lacks durable updates.
  bool has_old_primary() const;
  // Returns whether the replica's log is final for the ballots below the open one.
  bool is_fenced(const ReplicaView& replica) const;
  // Returns why the best log of a quorum of fenced replicas must not serve (S14).
  std::optional<std::string> find_missing_updates() const;
  std::optional<std::string> find_missing_updates(std::span<const ReplicaStatus> statuses,
                                                  QuorumKind quorum) const;
  std::string describe_missing_replicas(std::span<const ReplicaStatus> statuses) const;

  // Describes a server that may know that this node, whose copies are blank, has served before.
  std::optional<std::string> find_first_start_witness() const;

  // Returns the servers that must tell whether the fenced replicas have every persisted record.
  WitnessSet get_required_witnesses() const;

  // Returns a replica that delays the node's first failure entry, after which its blank copy would
  // count as a lost disk.
  std::optional<size_t> find_blank_replica() const;
  bool is_hand_over_requested() const;

  void record_persisted_lsn(const Report& report);
  void detect_lag(ReplicaStatus& status);
  void confirm_state();
  void confirm_ballot();
  void announce_ballot();
  void send_ballot(size_t index);
  void append_failure_entry();
  void start_election();
  void finish_election();
  // Returns whether a forced election may promote the replica at `index` now. Otherwise it starts
  // the step that must precede that.
  bool prepare_forced_promotion(size_t index);
  AcceptanceScope choose_acceptance_scope(const ForceRecovery& request,
                                          std::span<const ReplicaStatus> statuses) const;
  bool lacks_persisted_records(const Report& report) const;
  // Appends an acceptance for the stored ballot, unless there is one. Returns whether it is stored.
  bool accept_loss(AcceptanceScope scope);
  Status check_lost_node() const;
  std::vector<const Report*> list_reports() const;
  // Returns the records that there is evidence to have been persisted.
  std::vector<Lsn> list_persisted_lsns(const Report& best) const;
  // Fails if the replica at `index` cannot drop its data records after `surviving_lsn`.
  Status check_truncation(size_t index, Lsn surviving_lsn) const;
  // Starts to ask the other nodes for this node's persisted LSN, unless that has begun. Returns
  // whether they have answered.
  bool consult_peers();
  void reset_consultation();
  void schedule_failback();
  void update_failback_count(const ReplicaStatus& preferred_replica);
  bool can_fail_back() const;

  const NodeId node_id_;
  const ManagerOptions& options_;
  Scheduler& scheduler_;
  StateKeeper& keeper_;
  OldDiskDetector& detector_;
  Host& host_;
  std::vector<ReplicaView> replicas_;
  Ballot announced_ballot_ = 0;
  const bool may_be_old_;
  bool is_state_confirmed_ = !may_be_old_;
  bool is_confirming_state_ = false;
  // No primary has had a higher ballot than the stored one.
  bool is_ballot_confirmed_ = !may_be_old_;
  bool is_confirming_ballot_ = false;
  // The node's persisted LSN at lag_sample_time_, and at the sample before that.
  Lsn lag_sample_lsn_ = 0;
  Lsn previous_lag_sample_lsn_ = 0;
  TimePoint lag_sample_time_;
  TimePoint last_attach_time_;
  // The primary of this ballot has reported its persisted LSN after it stopped serving. This is not
  // stored, because a reverted store would present it as proof.
  Ballot finished_ballot_ = 0;
  // The highest that a serving primary has reported itself.
  Lsn primary_persisted_lsn_ = 0;
  // By replica index: CurrentBallot::heartbeat_lsn. It outlasts the replica's connection.
  std::vector<Lsn> heartbeat_lsns_ = std::vector<Lsn>(replicas_.size());
  // The same for CurrentBallot::reported_lsn.
  std::vector<Lsn> reported_lsns_ = std::vector<Lsn>(replicas_.size());
  std::optional<ForcedRecovery> forced_recovery_;

  // The ballot that this manager issued and has given to no replica yet, or 0.
  Ballot open_ballot_ = 0;
  ConsultationState consultation_state_ = ConsultationState::kNotStarted;
  uint64_t consultation_id_ = 0;
  // The primary that the followers reported while it still claimed the role.
  std::optional<size_t> suspect_index_;
  std::optional<TimePoint> grace_start_time_;
  // The promoted replica, until a majority has reported contact with it or the timer expires.
  std::optional<size_t> promoted_index_;
  // Elections since the last failure entry.
  uint32_t attempt_count_ = 0;
  // By replica index: how often those elections have promoted or suspected it.
  std::vector<uint32_t> failure_counts_ = std::vector<uint32_t>(replicas_.size());
  // The ballot of the last election that request_hand_over started.
  Ballot hand_over_ballot_ = 0;
  TimePoint quorum_poll_time_;
  // The ballot of the election that the last failback caused, and how many came in a row.
  Ballot failback_ballot_ = 0;
  uint32_t failback_count_ = 0;
  TimePoint failback_time_;
  bool is_failback_due_ = false;
  Timer election_timer_;
  Timer failback_timer_;
  Timer quorum_poll_timer_{scheduler_};
  Timer resignation_timer_{scheduler_};
};

}  // namespace minitx

// The part of NodeSupervisor that turns reports into evidence, and evidence into a NodeStatus.
#include <algorithm>

#include "base/safety_rules.h"
#include "manager/election.h"
#include "manager/exclusion_rule.h"
#include "manager/node_supervisor.h"

namespace minitx {
namespace {

// A follower that has not synced a record this long after a majority is not current. It is below
// the interval of the primary's reports, so that each of them gives a sample.
constexpr Duration kMaxFollowerLag = 950ms;

const Report kAbsentReport;

// Adds what only the manager knows of the replica's copy.
void apply_copy_state(CopyState copy, Ballot entry_ballot, ReplicaStatus& status) {
  status.is_intact = copy == CopyState::kIntact;
  status.is_blank = status.is_blank && entry_ballot == 0;
  if (copy != CopyState::kDiverged) return;
  status.role = ReplicaRole::kRecovering;
  status.is_serving = status.has_primary = false;
  status.problem = "may hold a diverged history";
}

}  // namespace

bool NodeSupervisor::record_persisted_lsn(const Report& report) {
  const FailureLog& failure_log = keeper_.get_state().failure_log;
  const Lsn lsn = report.status.persisted_lsn;
  // A replica keeps the persisted LSN of a log that a forced recovery of 0.4.0 has replaced.
  if (failure_log.get_reused_ballot(node_id_) != 0 && failure_log.is_ambiguous(node_id_, lsn) &&
      is_loss_accepted(failure_log, node_id_, lsn) && lsn > report.end_lsn) {
    return false;
  }
  detector_.raise_persisted_lsn(node_id_, lsn);
  return true;
}

void NodeSupervisor::record_lsns(size_t index, const ReplicaStatus& old_status) {
  const Report& report = replicas_[index].report;
  const Lsn lsn = report.status.persisted_lsn;
  if (!record_persisted_lsn(report)) return;
  detector_.raise_watermark(node_id_, index, report.watermark_lsn);
  detector_.record_reported_position(node_id_, index, report);
  if (!old_status.is_serving || report.status.is_serving) return;
  // The witnesses may have seen later records since their last answer.
  witnesses_.stop_polling(node_id_);
  // A primary whose copy is lost, or whose memory is reverted, does not know its last persisted
  // LSN.
  if (!report.status.is_intact || report.conflict_lsn != 0 || lsn < primary_persisted_lsn_) return;
  finished_ballot_ = old_status.ballot;
  detector_.record_finished_ballot(node_id_, finished_ballot_);
}

void NodeSupervisor::detect_reverted_memory(size_t index) {
  const Report& report = replicas_[index].report;
  // Both branches of the fork may then have durable updates.
  if (report.conflict_lsn != 0 && report.conflict_lsn <= report.status.persisted_lsn) {
    detector_.record_reverted_ballot(node_id_, get_lsn_ballot(report.conflict_lsn));
  }
  if (!report.status.is_serving || report.status.ballot != get_issued_ballot()) return;
  // `last_lsn < primary_persisted_lsn_` means that the process was restored from a memory snapshot.
  // The election then checks every copy.
  if (report.status.last_lsn < primary_persisted_lsn_) start_election();
  primary_persisted_lsn_ = std::max(primary_persisted_lsn_, report.status.persisted_lsn);
}

std::vector<LogPosition> NodeSupervisor::list_required_positions() const {
  std::vector<LogPosition> positions;
  for (const PersistedPosition& persisted : detector_.get_persisted_positions(node_id_)) {
    positions.push_back(persisted.position);
  }
  for (size_t index = 0; index < replicas_.size(); ++index) {
    const LogPosition& last = replicas_[index].report.last_position;
    if (!is_author(keeper_.get_state().failure_log, node_id_, get_config().replicas[index].address,
                   last.lsn)) {
      positions.push_back(last);
    }
  }
  return positions;
}

// A follower behind a slow link cannot know what it lacks.
void NodeSupervisor::detect_lag(ReplicaStatus& status) {
  if (status.is_serving && scheduler_.get_time() - lag_sample_time_ >= kMaxFollowerLag) {
    previous_lag_sample_lsn_ = std::exchange(lag_sample_lsn_, status.persisted_lsn);
    lag_sample_time_ = scheduler_.get_time();
  }
  if (!is_following(status) || status.synced_lsn >= previous_lag_sample_lsn_) return;
  status.is_catching_up = true;
  if (status.problem.empty()) status.problem = "lagging behind the primary";
}

void NodeSupervisor::record_testimony(size_t index, const RecoveryEvidence& evidence) {
  const ReplicaStatus& status = replicas_[index].report.status;
  Testimony testimony = Testimony::kEmptyCopy;
  const CopyState copy = classify_copies(evidence)[index];
  if (is_voter(status) && copy != CopyState::kReverted) {
    testimony = Testimony::kVoter;
  } else if (status.last_lsn != 0 && copy == CopyState::kIntact) {
    testimony = Testimony::kIntactCopy;
  }
  witnesses_.record_testimony(node_id_, index, testimony);
}

RecoveryEvidence NodeSupervisor::collect_evidence() const {
  return mark_unconfirmable_replicas(collect_evidence([](const ReplicaView&) { return true; }));
}

RecoveryEvidence NodeSupervisor::collect_responsive_evidence() const {
  return mark_unconfirmable_replicas(
      collect_evidence([](const ReplicaView& replica) { return !replica.is_unresponsive; }));
}

RecoveryEvidence NodeSupervisor::mark_unconfirmable_replicas(RecoveryEvidence evidence) const {
  for (size_t index = 0; index < replicas_.size(); ++index) {
    evidence.replicas[index].is_unconfirmable = evidence.is_ballot_confirmed &&
                                                replicas_[index].awaits_confirmation() &&
                                                !may_confirm_replica(index, /*round=*/0);
  }
  return evidence;
}

RecoveryEvidence NodeSupervisor::collect_evidence(
    absl::FunctionRef<bool(const ReplicaView&)> is_present) const {
  RecoveryEvidence evidence{.node_id = node_id_,
                            .unknown_address = witnesses_.find_unknown_address(node_id_),
                            .ballot = get_stored_ballot(),
                            .is_ballot_confirmed = ballot_confirmation_ != Confirmation::kMissing,
                            .persisted_lsn = detector_.get_persisted_lsn(node_id_),
                            .data_loss = detector_.describe_data_loss(node_id_),
                            .witness_nodes = witnesses_.get_nodes(),
                            .unmerged_managers = witnesses_.list_unmerged_managers(),
                            .is_inherited = is_inherited_,
                            .is_adopting_state = host_.is_adopting_state(),
                            .destroyed_addresses = witnesses_.get_waiver(node_id_)};
  evidence.replicas.reserve(replicas_.size());
  for (size_t index = 0; index < replicas_.size(); ++index) {
    const ReplicaView& replica = replicas_[index];
    evidence.replicas.push_back({get_config().replicas[index].address,
                                 is_present(replica) ? &replica.report : &kAbsentReport,
                                 detector_.get_watermark(node_id_, index), failure_counts_[index]});
    evidence.replicas.back().new_directory_generation = replica.get_new_directory_generation();
    evidence.replicas.back().has_former_directory =
        is_present(replica) && has_former_directory(index);
  }
  if (const FailureEntry* entry = keeper_.get_state().failure_log.find_latest_entry(node_id_)) {
    const BallotRecord& record = keeper_.get_state().ballots[node_id_];
    evidence.entry_ballot = entry->ballot;
    evidence.entry_primary_address = entry->primary_address;
    evidence.has_issued_latest_ballots = record.own_ballot == record.ballot;
    if (!witnesses_.uses_etcd() && !has_half_of_copies()) {
      evidence.manager_proof = host_.find_manager_proof(&NodeSupervisor::has_half_of_copies);
    }
    evidence.excluded_index = find_excluded_index(node_id_, keeper_);
    evidence.is_persisted_lsn_final = detector_.get_finished_ballot(node_id_) == entry->ballot;
    evidence.has_received_final_report = finished_ballot_ == entry->ballot;
  }
  if (const OpenBallot* open = find_open_ballot(); open && open->ballot == evidence.ballot) {
    const uint64_t poll_id = witnesses_.get_first_poll_id(node_id_);
    evidence.election = {open->suspect_index, poll_id, witnesses_.has_poll_ended(poll_id),
                         open->grace_start_time &&
                             scheduler_.get_time() >= get_grace_deadline(*open->grace_start_time),
                         witnesses_.get_client_poller().get_state(node_id_)};
  }
  return evidence;
}

NodeStatus NodeSupervisor::get_status() const {
  const RecoveryEvidence evidence = collect_responsive_evidence();
  const CopyStates copies = classify_copies(evidence);
  const OpenBallot* open = find_open_ballot();
  const bool has_elected_primary = open == nullptr && find_primary_index(evidence);
  NodeStatus node{.config = get_config(), .ballot = evidence.ballot};
  node.claimed_lost_lsn = detector_.get_claimed_lsn(node_id_);
  for (size_t index = 0; index < replicas_.size(); ++index) {
    ReplicaStatus& status = node.replicas.emplace_back(evidence.replicas[index].report->status);
    apply_copy_state(copies[index], evidence.entry_ballot, status);
    status.is_declared_destroyed = copies[index] == CopyState::kDestroyed && has_elected_primary;
    status.is_excluded = evidence.excluded_index == index;
    status.may_reconnect = scheduler_.get_time() < replicas_[index].reconnect_deadline;
    status.is_handing_over = open != nullptr && open->is_hand_over &&
                             open->ballot > announced_ballot_ && open->suspect_index == index;
    if (!replicas_[index].is_unresponsive) continue;
    status.pid = replicas_[index].report.status.pid;
    status.problem = "connected to the manager, but not answering";
  }
  RecoveryPlan plan = plan_recovery(evidence);
  node.is_available = std::holds_alternative<Serve>(plan);
  if (node.is_available) return node;
  Wait* wait = std::get_if<Wait>(&plan);
  node.wait_kind = wait != nullptr ? wait->kind : WaitKind::kElection;
  node.wait_reason = wait != nullptr ? std::move(wait->reason) : "a replica is being promoted";
  const bool may_witness_restart =
      node.wait_kind == WaitKind::kAbsentWitness && evidence.entry_ballot != 0 &&
      scheduler_.get_time() - last_attach_time_ < options_.absent_peer_timeout;
  node.needs_operator = !is_transient(node.wait_kind) && !may_witness_restart;
  const AddressSet addresses = find_resume_addresses(evidence);
  node.resume_addresses.assign(addresses.begin(), addresses.end());
  const auto witness = std::ranges::find_if(
      addresses, [this](const std::string& address) { return !find_replica(address); });
  if (witness != addresses.end() && node.wait_kind != WaitKind::kAbsentWitness) {
    node.wait_reason +=
        "; the restart also waits for " + *witness + ", which may know of later updates";
  }
  return node;
}

}  // namespace minitx

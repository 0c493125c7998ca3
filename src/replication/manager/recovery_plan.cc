#include "manager/recovery_plan.h"

#include <absl/strings/str_join.h>
#include <fmt/core.h>

#include <algorithm>

#include "base/safety_rules.h"
#include "control/administration_messages.h"
#include "control/quorum.h"
#include "manager/election.h"
#include "manager/witness_rule.h"

namespace minitx {
namespace {

Wait await_election(RecoveryStep step = RecoveryStep::kNone) {
  return {WaitKind::kElection, "an election is in progress", step};
}

std::string describe_condition(const ReplicaEvidence& replica, CopyState copy) {
  const ReplicaStatus& status = replica.report->status;
  if (status.role == ReplicaRole::kDown) return "is down";
  if (copy == CopyState::kDiverged) return "may hold a diverged history";
  if (const Lsn lsn = replica.report->conflict_lsn; lsn != 0) {
    return fmt::format("lacks records that another process has seen (conflict_lsn={:#x})", lsn);
  }
  if (replica.has_former_directory) {
    return "has a former directory, whose successor has served";
  }
  if (copy == CopyState::kReverted) {
    return fmt::format("lacks records that it has synced (last_lsn={:#x} watermark_lsn={:#x})",
                       status.last_lsn, replica.watermark_lsn);
  }
  if (status.is_disk_full) return "has a full disk";
  if (replica.is_unconfirmable && copy == CopyState::kIntact) {
    return "has restarted, and follows no primary until a quorum confirms its ballot";
  }
  return copy == CopyState::kIntact ? "has not caught up" : "has no intact copy";
}

std::string describe_missing_replicas(const RecoveryEvidence& evidence, const CopyStates& copies) {
  std::vector<std::string> descriptions;
  for (size_t index = 0; index < copies.size(); ++index) {
    const ReplicaEvidence& replica = evidence.replicas[index];
    if (is_current(replica.report->status) && copies[index] != CopyState::kDiverged) continue;
    descriptions.push_back(
        fmt::format("replica {} {}", replica.address, describe_condition(replica, copies[index])));
  }
  return absl::StrJoin(descriptions, ", ");
}

Wait explain_missing_quorum(const RecoveryEvidence& evidence, const CopyStates& copies) {
  const auto count_copies = [&](CopyState copy) -> size_t {
    return std::ranges::count(copies, copy);
  };
  if (awaits_unknown_replica(evidence)) {
    return {WaitKind::kAbsentReplica,
            fmt::format("no quorum: replica {} is down; only the manager's cluster.toml lists it, "
                        "so it may have replaced another",
                        evidence.unknown_address)};
  }
  const std::string details = describe_missing_replicas(evidence, copies);
  const size_t absent_count = count_copies(CopyState::kAbsent);
  if (absent_count > 0 &&
      intersects_every_majority(absent_count + count_copies(CopyState::kIntact), copies.size())) {
    return {WaitKind::kAbsentReplica, "no quorum: " + details};
  }
  if (count_copies(CopyState::kDiverged) > 0) {
    return {WaitKind::kDivergedCopies, "no quorum: " + details};
  }
  if (count_copies(CopyState::kReverted) > 0) {
    return {WaitKind::kOldCopies, "the data directory is old: " + details};
  }
  return {WaitKind::kLostCopies, "no quorum: " + details};
}

// Returns why the log of `report` must not serve (S14).
std::optional<Wait> check_log(const RecoveryEvidence& evidence, const Report& report) {
  const bool starts_ballot = get_lsn_index(evidence.persisted_lsn) == 0;
  if ((starts_ballot ? report.status.last_lsn : report.end_lsn) < evidence.persisted_lsn) {
    return Wait{WaitKind::kOldCopies,
                fmt::format("the data directory is old and lacks durable updates: end_lsn={:#x} "
                            "persisted_lsn={:#x}",
                            report.end_lsn, evidence.persisted_lsn)};
  }
  // A log from before the latest failure entry may hold records that the entry has lost (I4).
  const Lsn ballot_start_lsn = make_lsn(evidence.entry_ballot, 0);
  if (report.status.last_lsn >= ballot_start_lsn) return std::nullopt;
  return Wait{WaitKind::kOldCopies,
              fmt::format("the data directory is old: last_lsn={:#x} persisted_lsn={:#x}",
                          report.status.last_lsn, ballot_start_lsn)};
}

std::optional<Wait> check_witnesses(const RecoveryEvidence& evidence, const CopyStates& copies,
                                    QuorumKind quorum) {
  const std::vector<AbsentWitness> witnesses =
      list_absent_witnesses(evidence, copies, quorum, /*max_count=*/1);
  if (witnesses.empty()) return std::nullopt;
  const std::string& name = witnesses.front().name;
  return Wait{
      WaitKind::kAbsentWitness,
      evidence.entry_ballot == 0
          ? fmt::format(
                "the first start waits for {}, which may know that this node has served before",
                name)
          : fmt::format(
                "the restart waits for {}, which may know of durable updates that this node lacks",
                name)};
}

// A majority of voters holds the node's highest ballot and all its failure entries, so it need not
// wait until the manager has the state of the other nodes.
std::optional<Wait> check_adoption(const RecoveryEvidence& evidence, QuorumKind quorum) {
  if (!evidence.is_adopting_state || quorum == QuorumKind::kVoters) return std::nullopt;
  return Wait{WaitKind::kElection, "the manager is collecting the replicas' state"};
}

// Returns a replica that delays the node's first failure entry, after which its blank copy would
// count as a lost disk.
const ReplicaEvidence* find_blank_replica(const RecoveryEvidence& evidence,
                                          const CopyStates& copies) {
  const auto has_data = [](const ReplicaEvidence& replica) { return replica.report->end_lsn != 0; };
  if (evidence.entry_ballot != 0 || std::ranges::any_of(evidence.replicas, has_data)) {
    return nullptr;
  }
  for (size_t index = 0; index < copies.size(); ++index) {
    if (evidence.replicas[index].report->status.synced_lsn == 0 &&
        (copies[index] == CopyState::kIntact || copies[index] == CopyState::kAbsent)) {
      return &evidence.replicas[index];
    }
  }
  return nullptr;
}

bool needs_failure_entry(const RecoveryEvidence& evidence, const Report& primary) {
  return primary.awaits_failure_entry && evidence.entry_ballot < evidence.ballot;
}

// Returns whether a majority follows `primary`, or can start to without an election.
bool can_gain_majority(const RecoveryEvidence& evidence, const Report& primary) {
  const size_t replica_count = evidence.replicas.size();
  const size_t running_count =
      std::ranges::count_if(evidence.replicas, [](const ReplicaEvidence& replica) {
        return replica.report->status.role != ReplicaRole::kDown && !replica.is_unconfirmable;
      });
  return has_primary_with_majority(evidence) ||
         is_majority(primary.status.connected_follower_count + 1, replica_count) ||
         (evidence.is_ballot_confirmed && is_majority(running_count, replica_count));
}

RecoveryPlan plan_with_primary(const RecoveryEvidence& evidence, const CopyStates& copies,
                               QuorumKind quorum, const Report& primary) {
  size_t current_count = 0;
  for (size_t index = 0; index < copies.size(); ++index) {
    const ReplicaStatus& status = evidence.replicas[index].report->status;
    current_count += copies[index] != CopyState::kDiverged &&
                     (&status == &primary.status || is_following(status));
  }
  if (primary.status.is_serving) {
    if (!is_current(primary.status) || !is_majority(current_count, copies.size())) {
      return Wait{WaitKind::kNoFollowers,
                  "the primary has no quorum: " + describe_missing_replicas(evidence, copies)};
    }
    if (primary.status.is_commit_stalled) return Wait{WaitKind::kCommitStall, kCommitStallReason};
    return Serve{};
  }
  if (const ReplicaEvidence* blank = find_blank_replica(evidence, copies)) {
    return Wait{WaitKind::kNoFollowers,
                fmt::format("the first start waits until replica {} has synced the primary's log; "
                            "repair its disk or its link to the primary, or replace it",
                            blank->address)};
  }
  if (std::optional<Wait> wait = check_adoption(evidence, quorum)) return *std::move(wait);
  return Wait{WaitKind::kNoFollowers, "a new primary is waiting for a majority to have its log",
              needs_failure_entry(evidence, primary) ? RecoveryStep::kAppendFailureEntry
                                                     : RecoveryStep::kNone};
}

RecoveryPlan forecast_election(const RecoveryEvidence& evidence, const CopyStates& copies,
                               QuorumKind quorum) {
  const size_t index = choose_primary(evidence, copies, quorum);
  std::optional<Wait> wait = check_log(evidence, *evidence.replicas[index].report);
  if (!wait) wait = check_witnesses(evidence, copies, quorum);
  if (wait) return *std::move(wait);
  return PromoteReplica{index};
}

RecoveryPlan continue_election(const RecoveryEvidence& evidence, const ElectionEvidence& election,
                               CopyStates copies) {
  bool is_answer_expected = false;
  for (size_t index = 0; index < copies.size(); ++index) {
    const ReplicaStatus& status = evidence.replicas[index].report->status;
    if (status.role == ReplicaRole::kDown || is_fenced_for(status, evidence.ballot)) continue;
    copies[index] = CopyState::kUnfenced;
    is_answer_expected |= index != election.suspect_index;
  }
  const QuorumKind quorum = find_quorum(evidence, copies);
  if (quorum == QuorumKind::kNone) return await_election();
  const size_t index = choose_primary(evidence, copies, quorum);
  if (auto wait = check_log(evidence, *evidence.replicas[index].report)) return *std::move(wait);
  // Voters have run since they caught up, so an ordinary failover needs no other node (S14).
  if (quorum != QuorumKind::kVoters && evidence.entry_ballot != 0 &&
      is_rule_enabled(SafetyRule::kPeerConsultation)) {
    if (!election.has_first_poll_ended) {
      return Wait{WaitKind::kElection,
                  "the manager is asking the other nodes whether the data directory is old",
                  election.first_poll_id == 0 ? RecoveryStep::kPollWitnesses : RecoveryStep::kNone};
    }
    if (auto wait = check_witnesses(evidence, copies, quorum)) return *std::move(wait);
  }
  if (election.client_poll_state != PollState::kEnded &&
      needs_client_poll(evidence, copies, quorum)) {
    return Wait{WaitKind::kElection,
                "the manager is asking the clients whether the data directory is old",
                election.client_poll_state == PollState::kNotRequested ? RecoveryStep::kPollClients
                                                                       : RecoveryStep::kNone};
  }
  if (!is_directory_generation_synced(evidence, copies, index)) {
    return Wait{WaitKind::kElection,
                fmt::format("the other replicas are storing that replica {} has a new directory",
                            evidence.replicas[index].address)};
  }
  const bool awaits_sync = !are_promises_synced(evidence, copies, index);
  if ((is_answer_expected || awaits_sync) && !election.has_grace_period_ended) {
    return await_election(RecoveryStep::kAwaitGracePeriod);
  }
  if (awaits_sync) return Wait{WaitKind::kElection, "the replicas are syncing the new ballot"};
  return PromoteReplica{index};
}

}  // namespace

RecoveryPlan plan_recovery(const RecoveryEvidence& evidence) {
  if (evidence.data_loss) {
    return Wait{WaitKind::kDataLoss, *evidence.data_loss,
                evidence.election ? RecoveryStep::kNone : RecoveryStep::kFencePrimary};
  }
  const CopyStates copies = classify_copies(evidence);
  const QuorumKind quorum = find_quorum(evidence, copies);
  const bool is_primary_lost = has_lost_primary(evidence);
  if (const std::optional<size_t> index = find_primary_index(evidence);
      index && !evidence.election && !evidence.is_forecast) {
    const Report& primary = *evidence.replicas[*index].report;
    // The answer of a witness can arrive after the promotion.
    if (auto wait =
            needs_failure_entry(evidence, primary) ? check_log(evidence, primary) : std::nullopt) {
      wait->step = RecoveryStep::kFencePrimary;
      return *std::move(wait);
    }
    // An election that cannot succeed would only fence a primary that may still be alive.
    if (quorum == QuorumKind::kNone || (quorum == QuorumKind::kExclusion && !is_primary_lost)
            ? copies[*index] != CopyState::kDiverged && can_gain_majority(evidence, primary)
            : !is_primary_lost) {
      return plan_with_primary(evidence, copies, quorum, primary);
    }
    // The primary may be deposed, and only an election can confirm a ballot with this quorum.
    if (quorum == QuorumKind::kExclusion && !is_primary_lost) {
      if (auto wait = check_adoption(evidence, quorum)) return *std::move(wait);
      RecoveryPlan forecast = forecast_election(evidence, copies, quorum);
      if (std::holds_alternative<Wait>(forecast)) return forecast;
      return await_election(RecoveryStep::kStartElection);
    }
  }
  if (quorum == QuorumKind::kNone) return explain_missing_quorum(evidence, copies);
  if (evidence.ballot == kMaxBallot && !evidence.election && is_primary_lost) {
    return Wait{WaitKind::kNoBallots,
                fmt::format("the node has used all its ballots: ballot={}", evidence.ballot)};
  }
  if (evidence.is_forecast) return forecast_election(evidence, copies, quorum);
  std::optional<Wait> wait = check_adoption(evidence, quorum);
  if (!wait && evidence.entry_ballot == 0) wait = check_witnesses(evidence, copies, quorum);
  if (wait) return *std::move(wait);
  if (evidence.election) return continue_election(evidence, *evidence.election, copies);
  return await_election(is_primary_lost ? RecoveryStep::kStartElection : RecoveryStep::kNone);
}

AddressSet find_resume_addresses(RecoveryEvidence evidence, const AddressSet* declared_addresses) {
  const RecoveryPlan plan = plan_recovery(evidence);
  if (const Wait* wait = std::get_if<Wait>(&plan); wait == nullptr || is_transient(wait->kind)) {
    return {};
  }
  const auto declare_destroyed = [&](std::string_view address) {
    if (declared_addresses == nullptr || declared_addresses->contains(address)) {
      evidence.destroyed_addresses.emplace(address);
    }
  };
  evidence.is_forecast = true;
  evidence.destroyed_addresses.clear();
  if (awaits_unknown_replica(evidence)) declare_destroyed(evidence.unknown_address);
  CopyStates copies = classify_copies(evidence);
  // The running replicas without a copy matter only to a sole survivor.
  for (const bool is_absent : {true, false}) {
    if (find_quorum(evidence, copies) != QuorumKind::kNone) break;
    for (size_t index = 0; index < copies.size(); ++index) {
      if (is_absent ? copies[index] == CopyState::kAbsent : copies[index] != CopyState::kIntact) {
        declare_destroyed(evidence.replicas[index].address);
      }
    }
    copies = classify_copies(evidence);
  }
  if (evidence.manager_proof == ManagerListProof::kProvisional &&
      find_quorum(evidence, copies) == QuorumKind::kNone) {
    std::ranges::for_each(list_absent_replicas(evidence.witness_nodes), declare_destroyed);
  }
  const QuorumKind quorum = find_quorum(evidence, copies);
  if (quorum == QuorumKind::kNone) return {};
  for (const AbsentWitness& witness : list_absent_witnesses(evidence, copies, quorum, SIZE_MAX)) {
    std::ranges::for_each(witness.addresses, declare_destroyed);
  }
  if (!std::holds_alternative<PromoteReplica>(plan_recovery(evidence))) return {};
  return std::move(evidence.destroyed_addresses);
}

}  // namespace minitx

#include "manager/election.h"

#include <algorithm>
#include <tuple>

#include "base/safety_rules.h"
#include "control/quorum.h"
#include "manager/diverged_logs.h"

namespace minitx {
namespace {

template <typename Predicate>
size_t count_replicas(const RecoveryEvidence& evidence, Predicate predicate) {
  return std::ranges::count_if(evidence.replicas, [&](const ReplicaEvidence& replica) {
    return predicate(replica.report->status);
  });
}

const ReplicaStatus& get_status(const RecoveryEvidence& evidence, size_t index) {
  return evidence.replicas[index].report->status;
}

// A voter that truncates its log is not intact meanwhile.
bool is_counted_voter(const ReplicaStatus& status, CopyState copy) {
  return is_voter(status) && (copy == CopyState::kIntact || copy == CopyState::kEmpty);
}

bool is_candidate(const ReplicaStatus& status, CopyState copy) {
  return copy == CopyState::kIntact && has_usable_copy(status);
}

// Returns the primary that served last, if it has not restarted or has caught up since. Every
// persisted record has passed through its log.
std::optional<size_t> find_last_primary(const RecoveryEvidence& evidence) {
  for (size_t index = 0; index < evidence.replicas.size(); ++index) {
    const ReplicaStatus& status = get_status(evidence, index);
    if (evidence.replicas[index].address == evidence.entry_primary_address && is_voter(status) &&
        has_usable_copy(status)) {
      return index;
    }
  }
  return std::nullopt;
}

bool are_managers_unreplaced(const RecoveryEvidence& evidence) {
  if (evidence.manager_proof != ManagerListProof::kProvisional) {
    return evidence.manager_proof == ManagerListProof::kComplete;
  }
  return std::ranges::all_of(list_absent_replicas(evidence.witness_nodes), [&](auto address) {
    return evidence.destroyed_addresses.contains(address);
  });
}

// Returns whether a best log that reaches evidence.persisted_lsn has every persisted record,
// whatever the other copies have lost.
bool is_completeness_provable(const RecoveryEvidence& evidence, const CopyStates& copies) {
  const std::optional<size_t> index = find_last_primary(evidence);
  return evidence.has_issued_latest_ballots &&
         (evidence.is_persisted_lsn_final || (index && copies[*index] == CopyState::kIntact)) &&
         are_managers_unreplaced(evidence);
}

CopyState classify_copy(const RecoveryEvidence& evidence, const ReplicaEvidence& replica,
                        std::span<const Report* const> reports) {
  const ReplicaStatus& status = replica.report->status;
  if (status.role == ReplicaRole::kDown) return CopyState::kAbsent;
  if (is_history_in_doubt(*replica.report, reports)) return CopyState::kDiverged;
  if (!status.is_intact) return CopyState::kEmpty;
  if (replica.report->conflict_lsn != 0 || replica.has_former_directory)
    return CopyState::kReverted;
  // A voter keeps its old copy during an import. Otherwise only a revert of its memory takes it
  // below its watermark.
  if (is_voter(status) && status.last_lsn == 0) return CopyState::kIntact;
  // A formatted directory of a node that has served may replace a lost disk.
  if (status.is_blank && evidence.entry_ballot != 0) return CopyState::kEmpty;
  // A replica reports the log of its old copy again once an election has ended its import.
  const bool is_importing = status.last_lsn == 0 && !status.is_fenced;
  const bool is_reverted = status.last_lsn < replica.watermark_lsn && !is_importing;
  return is_reverted && is_rule_enabled(SafetyRule::kReplicaWatermarks) ? CopyState::kReverted
                                                                        : CopyState::kIntact;
}

bool has_best_log(const RecoveryEvidence& evidence, const CopyStates& copies, QuorumKind quorum,
                  size_t candidate_index) {
  if (!is_rule_enabled(SafetyRule::kBestLogElection)) return true;
  const ReplicaStatus& candidate = get_status(evidence, candidate_index);
  size_t covered_voter_count = 0;
  bool covers_all_copies = true;
  for (size_t index = 0; index < copies.size(); ++index) {
    const ReplicaStatus& other = get_status(evidence, index);
    const bool is_covered = other.last_lsn <= candidate.last_lsn;
    covered_voter_count += is_covered && is_counted_voter(other, copies[index]);
    covers_all_copies &= is_covered || copies[index] != CopyState::kIntact;
  }
  if (quorum != QuorumKind::kVoters) return covers_all_copies;
  return is_voter(candidate) && is_majority(covered_voter_count, copies.size());
}

bool has_restart_quorum(const RecoveryEvidence& evidence, const CopyStates& copies) {
  const size_t replica_count = copies.size();
  const size_t present_count = replica_count - std::ranges::count(copies, CopyState::kAbsent) -
                               std::ranges::count(copies, CopyState::kUnfenced);
  size_t copy_count = std::ranges::count(copies, CopyState::kIntact);
  // Without a failure entry, only an absent replica may know that the node has served.
  if (evidence.entry_ballot == 0) {
    return present_count == replica_count && (is_majority(copy_count, replica_count) ||
                                              !is_rule_enabled(SafetyRule::kIntactMajority));
  }
  // An absent disk may be the only one with a record that an empty and a reverted one have lost.
  if (present_count < replica_count) {
    return is_rule_enabled(SafetyRule::kRestartQuorum)
               ? is_restart_quorum(copy_count, replica_count)
               : is_majority(copy_count, replica_count);
  }
  if (is_completeness_provable(evidence, copies)) {
    copy_count += std::ranges::count(copies, CopyState::kReverted);
  }
  return intersects_every_majority(copy_count, replica_count) ||
         !is_rule_enabled(SafetyRule::kIntactMajority);
}

bool has_exclusion_quorum(const RecoveryEvidence& evidence, const CopyStates& copies) {
  if (!evidence.excluded_index) return false;
  for (size_t index = 0; index < copies.size(); ++index) {
    const bool is_intact = copies[index] == CopyState::kIntact;
    // The excluded replica may not know that a new directory has superseded its predecessor.
    const bool is_counted = is_intact && evidence.replicas[index].new_directory_generation == 0;
    if (index == evidence.excluded_index ? is_intact : !is_counted) return false;
  }
  return true;
}

bool has_complete_survivor(const RecoveryEvidence& evidence, const CopyStates& copies) {
  const bool are_others_destroyed = std::ranges::all_of(copies, [](CopyState copy) {
    return copy == CopyState::kIntact || copy == CopyState::kDestroyed;
  });
  return are_others_destroyed && (is_completeness_provable(evidence, copies) ||
                                  !is_rule_enabled(SafetyRule::kCompleteSurvivor));
}

}  // namespace

CopyStates classify_copies(const RecoveryEvidence& evidence) {
  std::vector<const Report*> reports;
  reports.reserve(evidence.replicas.size());
  for (const ReplicaEvidence& replica : evidence.replicas) reports.push_back(replica.report);
  CopyStates copies;
  copies.reserve(evidence.replicas.size());
  for (const ReplicaEvidence& replica : evidence.replicas) {
    const CopyState copy = classify_copy(evidence, replica, reports);
    const bool is_destroyed = copy != CopyState::kIntact && copy != CopyState::kDiverged &&
                              evidence.destroyed_addresses.contains(replica.address);
    copies.push_back(is_destroyed ? CopyState::kDestroyed : copy);
  }
  return copies;
}

size_t count_voters(const RecoveryEvidence& evidence, const CopyStates& copies) {
  size_t voter_count = 0;
  for (size_t index = 0; index < copies.size(); ++index) {
    voter_count += is_counted_voter(get_status(evidence, index), copies[index]);
  }
  return voter_count;
}

bool awaits_unknown_replica(const RecoveryEvidence& evidence) {
  return !evidence.unknown_address.empty() &&
         !evidence.destroyed_addresses.contains(evidence.unknown_address) &&
         is_rule_enabled(SafetyRule::kListedReplicas);
}

std::vector<std::string_view> list_absent_replicas(std::span<const WitnessNode> nodes) {
  std::vector<std::string_view> addresses;
  for (const WitnessNode& node : nodes) {
    if (!node.may_have_served) continue;
    for (const WitnessReplica& replica : node.replicas) {
      if (replica.current_testimony == Testimony::kAbsent) addresses.emplace_back(replica.address);
    }
  }
  return addresses;
}

QuorumKind find_quorum(const RecoveryEvidence& evidence, const CopyStates& copies) {
  bool has_candidate = false;
  bool has_voting_candidate = false;
  for (size_t index = 0; index < copies.size(); ++index) {
    if (!is_candidate(get_status(evidence, index), copies[index])) continue;
    has_candidate = true;
    has_voting_candidate |= is_voter(get_status(evidence, index));
  }
  if (!has_candidate) return QuorumKind::kNone;
  if (has_voting_candidate && is_majority(count_voters(evidence, copies), copies.size())) {
    return QuorumKind::kVoters;
  }
  if (awaits_unknown_replica(evidence)) return QuorumKind::kNone;
  if (has_restart_quorum(evidence, copies)) return QuorumKind::kRestart;
  if (has_exclusion_quorum(evidence, copies)) return QuorumKind::kExclusion;
  return has_complete_survivor(evidence, copies) ? QuorumKind::kSurvivor : QuorumKind::kNone;
}

size_t choose_primary(const RecoveryEvidence& evidence, const CopyStates& copies,
                      QuorumKind quorum) {
  const auto get_rank = [&](size_t index) {
    const ReplicaStatus& status = get_status(evidence, index);
    const Lsn log_rank = is_rule_enabled(SafetyRule::kBestLogElection) ? status.last_lsn : 0;
    const int64_t failure_count = evidence.replicas[index].failure_count;
    const bool is_suspect = evidence.election && evidence.election->suspect_index == index;
    const bool awaits_stalled_disk = evidence.election &&
                                     evidence.election->has_grace_period_ended &&
                                     !are_promises_synced(evidence, copies, index);
    return std::tuple(is_candidate(status, copies[index]),
                      has_best_log(evidence, copies, quorum, index), !awaits_stalled_disk,
                      !status.is_stopping, !status.declines_promotion, -failure_count, !is_suspect,
                      !evidence.replicas[index].report->lacks_image, log_rank);
  };
  size_t best_index = 0;
  for (size_t index = 1; index < copies.size(); ++index) {
    if (get_rank(index) > get_rank(best_index)) best_index = index;
  }
  return best_index;
}

bool are_promises_synced(const RecoveryEvidence& evidence, const CopyStates& copies, size_t index) {
  size_t synced_count = 0;
  for (size_t other = 0; other < copies.size(); ++other) {
    const Report& report = *evidence.replicas[other].report;
    const bool is_covered = copies[other] != CopyState::kIntact ||
                            report.status.last_lsn <= get_status(evidence, index).last_lsn;
    synced_count +=
        copies[other] == CopyState::kDestroyed || (is_fenced_for(report.status, evidence.ballot) &&
                                                   !report.has_unsynced_promise && is_covered);
  }
  return intersects_every_majority(synced_count, copies.size()) ||
         !is_rule_enabled(SafetyRule::kBestLogElection);
}

bool is_directory_generation_synced(const RecoveryEvidence& evidence, const CopyStates& copies,
                                    size_t index) {
  const uint64_t generation = evidence.replicas[index].new_directory_generation;
  size_t remaining_count = 0;
  size_t synced_count = 0;
  for (size_t other = 0; other < copies.size(); ++other) {
    if (other == index || copies[other] == CopyState::kDestroyed) continue;
    ++remaining_count;
    synced_count +=
        evidence.replicas[other].report->directory_generations.get_highest(index) >= generation;
  }
  return synced_count >= std::min(remaining_count, get_blocking_count(copies.size()));
}

bool has_election_quorum(const RecoveryEvidence& evidence) {
  const QuorumKind quorum = find_quorum(evidence, classify_copies(evidence));
  return quorum != QuorumKind::kNone && quorum != QuorumKind::kExclusion;
}

std::optional<size_t> find_primary_index(const RecoveryEvidence& evidence) {
  for (size_t index = 0; index < evidence.replicas.size(); ++index) {
    const ReplicaStatus& status = get_status(evidence, index);
    if (status.role == ReplicaRole::kPrimary && status.ballot == evidence.ballot) return index;
  }
  return std::nullopt;
}

bool has_lost_primary(const RecoveryEvidence& evidence) {
  const size_t count = count_replicas(evidence, [](const ReplicaStatus& status) {
    return status.role != ReplicaRole::kDown && !status.has_primary;
  });
  return is_majority(count, evidence.replicas.size());
}

bool has_primary_with_majority(const RecoveryEvidence& evidence) {
  const size_t count = count_replicas(evidence, [&](const ReplicaStatus& status) {
    return status.has_primary && status.ballot == evidence.ballot;
  });
  return is_majority(count, evidence.replicas.size());
}

}  // namespace minitx

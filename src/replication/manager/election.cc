#include "manager/election.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "base/safety_rules.h"
#include "control/quorum.h"

namespace minitx {
namespace {

bool is_present(const ReplicaStatus& replica) { return replica.role != ReplicaRole::kDown; }

bool has_copy(const ReplicaStatus& replica) { return is_present(replica) && replica.is_intact; }

template <typename Predicate>
size_t count_replicas(std::span<const ReplicaStatus> replicas, Predicate predicate) {
  return std::count_if(replicas.begin(), replicas.end(), predicate);
}

bool has_best_log(std::span<const ReplicaStatus> replicas, QuorumKind quorum,
                  const ReplicaStatus& candidate) {
  if (!is_rule_enabled(SafetyRule::kBestLogElection)) return true;
  if (quorum == QuorumKind::kVoters) {
    return is_voter(candidate) && count_replicas(replicas, [&](const ReplicaStatus& other) {
                                    return is_voter(other) && other.last_lsn <= candidate.last_lsn;
                                  }) >= get_majority_count(replicas.size());
  }
  return std::none_of(replicas.begin(), replicas.end(), [&](const ReplicaStatus& other) {
    return has_copy(other) && other.last_lsn > candidate.last_lsn;
  });
}

}  // namespace

QuorumKind find_quorum(std::span<const ReplicaStatus> replicas, bool is_forced) {
  const size_t majority_count = get_majority_count(replicas.size());
  const size_t present_count = count_replicas(replicas, is_present);
  const size_t copy_count = count_replicas(replicas, has_copy);
  const size_t usable_voter_count = count_replicas(replicas, [](const ReplicaStatus& replica) {
    return is_voter(replica) && has_usable_copy(replica);
  });
  if (usable_voter_count > 0 && count_replicas(replicas, is_voter) >= majority_count) {
    return QuorumKind::kVoters;
  }
  const bool has_record = std::ranges::any_of(replicas, [](const ReplicaStatus& replica) {
    return has_copy(replica) && replica.last_lsn != 0;
  });
  if (is_forced && has_record && present_count >= majority_count) return QuorumKind::kForced;
  if (present_count == replicas.size() && std::ranges::any_of(replicas, has_usable_copy) &&
      (copy_count >= majority_count || usable_voter_count >= get_blocking_count(replicas.size()) ||
       !is_rule_enabled(SafetyRule::kIntactMajority))) {
    return QuorumKind::kAllPresent;
  }
  return QuorumKind::kNone;
}

void discount_blank_copy(ReplicaStatus& replica) {
  if (std::exchange(replica.is_blank, false) && !is_voter(replica)) replica.is_intact = false;
}

size_t choose_primary(std::span<const ReplicaStatus> replicas, QuorumKind quorum,
                      std::optional<size_t> suspect_index,
                      std::span<const uint32_t> failure_counts) {
  const auto get_rank = [&](size_t index) {
    const ReplicaStatus& replica = replicas[index];
    const Lsn log_rank = is_rule_enabled(SafetyRule::kBestLogElection) ? replica.last_lsn : 0;
    const int64_t failure_count = failure_counts.empty() ? 0 : failure_counts[index];
    return std::tuple(has_usable_copy(replica), has_best_log(replicas, quorum, replica),
                      !replica.is_stopping, !replica.declines_promotion, -failure_count,
                      index != suspect_index, log_rank);
  };
  size_t best_index = 0;
  for (size_t index = 1; index < replicas.size(); ++index) {
    if (get_rank(index) > get_rank(best_index)) best_index = index;
  }
  return best_index;
}

}  // namespace minitx

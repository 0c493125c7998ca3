#include "manager/leader_election.h"

#include <algorithm>
#include <tuple>

#include "base/safety_rules.h"
#include "control/quorum.h"

namespace minitx {

bool has_current_generation(const PeerStatus& manager, const PeerStatus& latest) {
  const auto get_generation = [&](const PeerStatus& source) -> ManagerGeneration {
    return manager.index < source.generations.size() ? source.generations[manager.index] : 0;
  };
  if (get_generation(latest) == 0 || !is_rule_enabled(SafetyRule::kManagerGenerations)) return true;
  return manager.accepted_position.version != 0 &&
         std::max(get_generation(manager), kFirstManagerGeneration) == get_generation(latest);
}

bool is_election_quorum(std::span<const PeerStatus> electors, size_t manager_count) {
  const auto latest = std::ranges::max_element(electors, {}, &PeerStatus::accepted_position);
  const size_t eligible_count = std::ranges::count_if(electors, [&](const PeerStatus& elector) {
    return (elector.is_voter || elector.is_settled) && has_current_generation(elector, *latest);
  });
  const bool has_state = std::ranges::any_of(
      electors, [](const PeerStatus& elector) { return elector.accepted_position.version != 0; });
  return electors.size() == manager_count ||
         (has_state && is_majority(eligible_count, manager_count));
}

std::optional<Incarnation> choose_candidate(std::span<const PeerStatus> electors) {
  const auto best = std::ranges::max_element(electors, {}, [](const PeerStatus& elector) {
    return std::tuple(elector.has_quorum, elector.accepted_position, !elector.is_stopping,
                      elector.is_settled);
  });
  if (best == electors.end() || !best->has_quorum) return std::nullopt;
  return best->incarnation;
}

}  // namespace minitx

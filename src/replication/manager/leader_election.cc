#include "manager/leader_election.h"

#include <algorithm>
#include <tuple>

#include "control/quorum.h"

namespace minitx {

bool is_election_quorum(std::span<const PeerStatus> electors, size_t manager_count) {
  const size_t eligible_count = std::ranges::count_if(
      electors, [](const PeerStatus& elector) { return elector.is_voter || elector.is_settled; });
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

#include "manager/generation_rule.h"

#include "base/safety_rules.h"

namespace minitx {
namespace {

// The low bits are random, because managers that have lost their state can repeat a count.
constexpr int kRandomBitCount = 24;
constexpr Generation kRandomMask = (Generation{1} << kRandomBitCount) - 1;

}  // namespace

Generation get_generation(NodeId node_id, size_t replica_index, const StateKeeper& keeper) {
  const std::vector<Generation>& generations = keeper.get_state().ballots[node_id].generations;
  return replica_index < generations.size() ? generations[replica_index] : 0;
}

bool adopt_generations(NodeId node_id, const Report& report, StateKeeper& keeper) {
  std::vector<Generation> generations = keeper.get_state().ballots[node_id].generations;
  if (!merge_generations(report.generations, generations)) return false;
  keeper.modify_state().ballots[node_id].generations = std::move(generations);
  return true;
}

Generation assign_generation(NodeId node_id, size_t replica_index, const Report& report,
                             bool is_attached, Scheduler& scheduler, StateKeeper& keeper) {
  const Generation latest = get_generation(node_id, replica_index, keeper);
  if (latest != 0 &&
      (report.generation == latest || !is_rule_enabled(SafetyRule::kReplicaGenerations))) {
    return latest;
  }
  const bool has_restarted = report.awaits_confirmation && !is_voter(report.status);
  if (report.generation != 0 && (is_attached || !has_restarted)) return 0;
  std::vector<Generation>& generations = keeper.modify_state().ballots[node_id].generations;
  generations.resize(std::max(generations.size(), replica_index + 1));
  return generations[replica_index] =
             (latest | kRandomMask) + 1 + (scheduler.generate_random() & kRandomMask);
}

}  // namespace minitx

#include "manager/generation_rule.h"

#include "base/safety_rules.h"

namespace minitx {
namespace {

// The low bits are random, because managers that have lost their state can repeat a count.
constexpr int kRandomBitCount = 24;
constexpr uint64_t kRandomMask = (uint64_t{1} << kRandomBitCount) - 1;

uint64_t make_higher_number(uint64_t number, uint64_t random_bits) {
  return (number | kRandomMask) + 1 + (random_bits & kRandomMask);
}

}  // namespace

Generation get_generation(NodeId node_id, size_t replica_index, const StateKeeper& keeper) {
  const std::vector<Generation>& generations = keeper.get_state().ballots[node_id].generations;
  return replica_index < generations.size() ? generations[replica_index] : Generation{};
}

bool adopt_generations(NodeId node_id, const Report& report, StateKeeper& keeper) {
  std::vector<Generation> generations = keeper.get_state().ballots[node_id].generations;
  if (!merge_generations(report.generations, generations)) return false;
  keeper.modify_state().ballots[node_id].generations = std::move(generations);
  return true;
}

Generation assign_generation(NodeId node_id, size_t replica_index, const Report& report,
                             bool is_attached, StateKeeper& keeper) {
  const Generation latest = get_generation(node_id, replica_index, keeper);
  // A process may have registered on several connections before it got its generation.
  const bool is_early_report = report.generation.process == 0 &&
                               (latest.process & kRandomMask) == (report.process_id & kRandomMask);
  if (latest.process != 0 && (report.generation == latest || is_early_report ||
                              !is_rule_enabled(SafetyRule::kReplicaGenerations))) {
    return latest;
  }
  const bool has_restarted = report.awaits_confirmation && !is_voter(report.status);
  if (report.generation.process != 0 && (is_attached || !has_restarted)) return {};
  // The lock of a directory proves that its earlier processes have ended.
  const bool has_latest_directory = report.directory_generations.own == latest.directory &&
                                    (latest.directory != 0 || report.status.last_lsn != 0);
  const bool keeps_directory =
      has_latest_directory || !is_rule_enabled(SafetyRule::kDirectoryGenerations);
  std::vector<Generation>& generations = keeper.modify_state().ballots[node_id].generations;
  generations.resize(std::max(generations.size(), replica_index + 1));
  return generations[replica_index] = {
             keeps_directory
                 ? latest.directory
                 : make_higher_number(latest.directory, report.process_id >> kRandomBitCount),
             make_higher_number(latest.process, report.process_id)};
}

}  // namespace minitx

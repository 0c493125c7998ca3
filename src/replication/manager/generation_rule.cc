#include "manager/generation_rule.h"

#include "base/safety_rules.h"

namespace minitx {
namespace {

// The lock of a directory proves that its earlier processes have ended.
bool has_latest_directory(const Report& report, Generation latest, Lsn watermark_lsn) {
  const Lsn last_lsn = report.status.last_lsn;
  return (report.directory_generations.own == latest.directory &&
          (last_lsn == 0 ? latest.directory != 0 : last_lsn >= watermark_lsn)) ||
         !is_rule_enabled(SafetyRule::kDirectoryGenerations);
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

ReplicaAdmission choose_admission(Generation latest, const Report& report, bool is_attached,
                                  Lsn watermark_lsn) {
  // A process may have registered on several connections before it got its generation.
  const bool is_early_report =
      report.generation.process == 0 &&
      (latest.process & kGenerationRandomMask) == report.process_id % kGenerationRandomMask;
  if (latest.process != 0 && (report.generation == latest || is_early_report ||
                              !is_rule_enabled(SafetyRule::kReplicaGenerations))) {
    return ReplicaAdmission::kLatestProcess;
  }
  const bool has_restarted = report.awaits_confirmation && !is_voter(report.status);
  if (report.generation.process != 0 && (is_attached || !has_restarted)) {
    return ReplicaAdmission::kSuperseded;
  }
  return has_latest_directory(report, latest, watermark_lsn) ? ReplicaAdmission::kNewProcess
                                                             : ReplicaAdmission::kNewDirectory;
}

Generation issue_generation(NodeId node_id, size_t replica_index, const Report& report,
                            bool is_new_directory, StateKeeper& keeper) {
  Generation generation = get_generation(node_id, replica_index, keeper);
  // The random bits matter because managers that have lost their state can repeat a count.
  if (is_new_directory) {
    generation.directory = make_next_generation_number(
        generation.directory, report.process_id >> kGenerationRandomBitCount);
  }
  generation.process = make_next_generation_number(generation.process, report.process_id);
  raise_generation(replica_index, generation, keeper.modify_state().ballots[node_id].generations);
  return generation;
}

}  // namespace minitx

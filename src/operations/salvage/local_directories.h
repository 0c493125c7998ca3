// Runs the steps of a salvage on the directories of this machine, several at a time. Every function
// blocks, and runs its callbacks one at a time.
#pragma once

#include "backup/parallel_jobs.h"
#include "salvage/plan.h"

namespace minitx {

// A missing directory is no error.
StatusOr<std::vector<SourceSummary>> summarize_directories(
    const ClusterConfig& config, std::span<const ClusterProcess> processes,
    bool verifies_checkpoints, const ProgressCallbacks& progress);

// Returns the nodes whose source is one of `processes`, and the nodes without a source.
std::vector<const NodePlan*> list_local_nodes(const SalvagePlan& plan,
                                              std::span<const ClusterProcess> processes);

// Writes the JSON report, the local repairs of other hosts' nodes and the local nodes, but not the
// catalog. `output_directory` is new, empty or from an export of the same cluster, whose finished
// nodes are kept. Fails before the first node if the free space does not suffice.
Status export_local_nodes(const SalvagePlan& plan, std::span<const ClusterProcess> processes,
                          const std::string& output_directory, const ProgressCallbacks& progress);

// Fails if the log or the state of one of `processes` is not what the plan has seen, or is missing.
Status check_sources_unchanged(const SalvagePlan& plan, std::span<const ClusterProcess> processes);
// Fails if `path` is in the data directory of one of `processes`, or contains that directory.
Status check_outside_sources(const std::string& path, std::span<const ClusterProcess> processes);

}  // namespace minitx

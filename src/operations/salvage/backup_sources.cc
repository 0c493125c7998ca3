#include "salvage/backup_sources.h"

#include <mutex>

#include "backup/parallel_jobs.h"
#include "backup/restore_plan.h"
#include "base/errors.h"
#include "base/node_ids.h"
#include "salvage/stored_copy.h"

namespace minitx {
namespace {

// Fails if the copy has records beyond the cut, since it then belongs to another backup.
StatusOr<NodeReport> inspect_backup_node(const std::string& backup_directory,
                                         const Catalog& catalog, NodeId node_id) {
  MINITX_ASSIGN_OR_RETURN(NodeReport report,
                          inspect_node_directory(get_node_directory(backup_directory, node_id),
                                                 InspectionDepth::kWithoutExtents));
  const Status status = check_cut(catalog, node_id, report);
  if (status.ok()) return report;
  if (report.storage.last_lsn <= catalog.nodes[node_id].last_lsn) return status;
  return make_error(StatusCode::kFailedPrecondition,
                    "{}; replace its directory, or remove it and pass --zero-node {}",
                    status.message(), node_id);
}

// Adds each node either to `reports` or to `problems`.
Status inspect_backup_nodes(const std::string& backup_directory, const Catalog& catalog,
                            NodeReports& reports, std::map<NodeId, std::string>& problems) {
  std::mutex mutex;
  return run_parallel_jobs(catalog.nodes.size(), [&](size_t index) -> Status {
    const auto node_id = static_cast<NodeId>(index);
    StatusOr<NodeReport> report = inspect_backup_node(backup_directory, catalog, node_id);
    const std::scoped_lock lock(mutex);
    if (report.ok()) {
      reports.emplace(node_id, *std::move(report));
    } else if (is_missing_copy(convert_read_error(report.status()))) {
      problems.emplace(node_id, report.status().message());
    } else {
      return report.status();
    }
    return {};
  });
}

}  // namespace

StatusOr<SalvageSources> load_backup_sources(const std::string& backup_directory) {
  MINITX_ASSIGN_OR_RETURN(const Catalog catalog, load_catalog(backup_directory));
  NodeReports reports;
  std::map<NodeId, std::string> problems;
  MINITX_RETURN_IF_ERROR(inspect_backup_nodes(backup_directory, catalog, reports, problems));
  const RestorePlan restore_plan = plan_restore(catalog, reports);
  SalvageSources sources{.config = {catalog.cluster_id},
                         .choices = {.revocable_attempts = restore_plan.undecided_attempts,
                                     .backup_problems = problems},
                         .backup_time = catalog.time};
  for (const NodeId node_id : list_node_ids(catalog.nodes.size())) {
    const std::string directory = get_node_directory(backup_directory, node_id);
    sources.config.nodes.push_back(
        {catalog.nodes[node_id].size_bytes, {{fmt::format("node-{}", node_id), directory}}});
    for (const AttemptId& attempt_id : restore_plan.aborted_attempts[node_id]) {
      if (restore_plan.undecided_attempts.contains(attempt_id)) continue;
      // The abort is only presumed, and a damaged node may have had the commit.
      const bool is_doubtful = !catalog.has_vote_outcomes && !problems.empty();
      (is_doubtful ? sources.choices.revocable_attempts : sources.choices.aborted_attempts)
          .insert(attempt_id);
    }
    if (!problems.contains(node_id)) continue;
    for (const CatalogVote& vote : catalog.nodes[node_id].open_votes) {
      if (!vote.is_committed) sources.choices.aborted_attempts.insert(vote.attempt_id);
    }
  }
  sources.processes = list_processes(sources.config);
  return sources;
}

}  // namespace minitx

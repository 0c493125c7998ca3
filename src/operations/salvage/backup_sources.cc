#include "salvage/backup_sources.h"

#include "backup/restore_plan.h"
#include "base/errors.h"
#include "base/node_ids.h"

namespace minitx {

StatusOr<SalvageSources> load_backup_sources(const std::string& backup_directory) {
  MINITX_ASSIGN_OR_RETURN(const Catalog catalog, load_catalog(backup_directory));
  NodeReports reports;
  MINITX_RETURN_IF_ERROR(verify_backup(
      backup_directory, catalog, list_node_ids(catalog.nodes.size()),
      InspectionDepth::kWithoutExtents,
      [&](NodeId node_id, const NodeReport& report) { reports.emplace(node_id, report); }));
  const RestorePlan restore_plan = plan_restore(catalog, reports);
  SalvageSources sources{.config = {catalog.cluster_id},
                         .choices = {.revocable_attempts = restore_plan.undecided_attempts},
                         .backup_time = catalog.time};
  for (const NodeId node_id : list_node_ids(catalog.nodes.size())) {
    const std::string directory = get_node_directory(backup_directory, node_id);
    sources.config.nodes.push_back(
        {catalog.nodes[node_id].size_bytes, {{fmt::format("node-{}", node_id), directory}}});
    for (const AttemptId& attempt_id : restore_plan.aborted_attempts[node_id]) {
      if (restore_plan.undecided_attempts.contains(attempt_id)) continue;
      sources.choices.aborted_attempts.insert(attempt_id);
    }
  }
  sources.processes = list_processes(sources.config);
  return sources;
}

}  // namespace minitx

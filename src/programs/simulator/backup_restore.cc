#include "simulator/backup_restore.h"

#include "backup/replica_initializer.h"
#include "backup/restore_plan.h"
#include "base/errors.h"
#include "simulator/clients.h"
#include "simulator/cluster.h"

namespace minitx::simulator {
namespace {

constexpr Duration kRestoreTimeout = 15s;

StatusOr<RestorePlan> plan_backup_restore(SimulationState& state, const Backup& backup) {
  NodeReports reports;
  for (NodeId node_id = 0; node_id < backup.directories.size(); ++node_id) {
    SimulatedDisk disk(state.world, get_node_directory("/backup", node_id));
    disk.restore_snapshot(backup.directories[node_id]);
    SimulatedProcess process(state.world, "restore");
    const StatusOr<NodeReport> report = inspect_node_disk(*disk.mount(process));
    const Status status =
        report.ok() ? check_cut(backup.catalog, node_id, *report) : report.status();
    if (!status.ok()) return make_violation("backup_damaged", status.message());
    reports.emplace(node_id, *report);
  }
  return plan_restore(backup.catalog, reports);
}

Status restore_replica(SimulationState& state, const Backup& backup, const RestorePlan& plan,
                       ReplicaHost& host) {
  const NodeId node_id = host.get_node_id();
  host.get_disk().restore_snapshot(backup.directories[node_id]);
  std::optional<Status> result;
  {
    SimulatedProcess process(state.world, host.get_name());
    const std::unique_ptr<Disk> mount = host.get_disk().mount(process);
    const ReplicaInitializer initializer(process, *mount, {state.config.cluster_id, node_id},
                                         plan.aborted_attempts[node_id],
                                         [&](const Status& status) { result = status; });
    state.world.run_until([&] { return result.has_value(); }, kRestoreTimeout);
    process.kill();
  }
  host.get_disk().lose_power();
  return result.value_or(make_violation("no_progress", "restoring"));
}

}  // namespace

StatusOr<TransactionResult> read_restored_cluster(SimulationState& original, const Backup& backup) {
  SimulationState state(original.random.draw_bits(), original);
  MINITX_ASSIGN_OR_RETURN(const RestorePlan plan, plan_backup_restore(state, backup));
  const SimulatedCluster cluster(state, [&](ReplicaHost& host) {
    state.report_violation(restore_replica(state, backup, plan, host));
  });
  // The final read covers the receipts of the operations before it.
  state.history.operations.resize(original.history.operations.size() - 1);
  SimulatedClients clients(state);
  clients.declare_healed();
  clients.start_final_read();
  const auto has_result = [&] {
    return !state.history.operations.empty() && state.history.get_final_read().is_committed();
  };
  state.world.run_until([&] { return has_result() || !state.violation.ok(); }, kRestoreTimeout);
  MINITX_RETURN_IF_ERROR(state.violation);
  if (has_result()) return *state.history.get_final_read().result;
  return make_violation("no_progress", "reading a restored cluster" + cluster.describe_replicas());
}

}  // namespace minitx::simulator

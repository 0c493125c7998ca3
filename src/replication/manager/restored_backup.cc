#include "manager/restored_backup.h"

#include "protocol/restore_marker.h"

namespace minitx {
namespace {

std::vector<uint64_t> list_recorded_ids(ClusterId cluster_id, const StateKeeper& keeper) {
  return list_backup_ids(cluster_id, keeper.get_state().failure_log.get_entries_after(0));
}

}  // namespace

Status check_restored_backup(ClusterId cluster_id, uint64_t backup_id, const StateKeeper& keeper) {
  if (backup_id == 0) return {};
  for (const uint64_t expected_id : list_recorded_ids(cluster_id, keeper)) {
    if (expected_id == backup_id) continue;
    return make_error(StatusCode::kInvalidArgument,
                      "other replicas were restored from another backup: backup_id={:016x} "
                      "expected_backup_id={:016x}; create a new cluster with `minitx init "
                      "--for-restore`, and restore one backup on every host",
                      backup_id, expected_id);
  }
  return {};
}

void record_restored_backup(ClusterId cluster_id, uint64_t backup_id, StateKeeper& keeper,
                            Scheduler& scheduler) {
  if (backup_id == 0 || !list_recorded_ids(cluster_id, keeper).empty()) return;
  keeper.modify_state().failure_log.append_entry(
      make_restore_marker(cluster_id, backup_id, scheduler.generate_random()));
}

}  // namespace minitx

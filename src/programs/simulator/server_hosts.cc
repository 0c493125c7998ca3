#include "simulator/server_hosts.h"

#include <spdlog/spdlog.h>

#include "manager/file_state_store.h"
#include "manager/state_copy.h"

namespace minitx::simulator {

void ServerHost::stop_gracefully(Task on_exit) {
  if (!is_running() || get_process().is_paused() || is_stopping()) return;
  spdlog::debug("stop {}", get_name());
  stopping_start_count_ = get_start_count();
  stop_program([this, on_exit = std::move(on_exit)]() mutable {
    schedule_after_pass([this, on_exit = std::move(on_exit)]() mutable {
      // Not a crash for the checkers: a graceful stop may roll nothing back.
      Host::crash(CrashKind::kKill);
      on_exit();
    });
  });
}

void ServerHost::restart_gracefully(Duration downtime) {
  stop_gracefully([this, downtime] { state_.world.schedule_task(downtime, [this] { start(); }); });
}

void ReplicaHost::format_directory() {
  SimulatedProcess process(state_.world, get_name());
  const std::unique_ptr<Disk> mount = get_disk().mount(process);
  std::optional<Status> result;
  format_replica_directory(state_.config.cluster_id, node_id_, process, *mount,
                           [&](Status status) { result = std::move(status); });
  state_.world.run_until([&] { return result.has_value(); }, 10s);
  state_.report_violation(result.value_or(make_violation("no_progress", "formatting")));
}

void ReplicaHost::crash(CrashKind kind) {
  Host::crash(kind);
  on_crash_();
}

bool ReplicaHost::is_healthy() const {
  if (!replica_ || is_stopping() || active_fault_count > 0) return false;
  const ReplicaStatus status = replica_->get_status();
  return status.problem.empty() && (status.is_serving || status.role == ReplicaRole::kFollower);
}

void ReplicaHost::start_program() {
  replica_ =
      std::make_unique<Replica>(state_.config, node_id_, get_address(), get_start_count(),
                                get_process(), get_network(), get_mount(), state_.scenario.replica);
  const Status status = replica_->start([this](const Status& error) { handle_fatal_error(error); });
  if (!status.ok()) handle_fatal_error(status);
}

void ReplicaHost::destroy_program() { replica_.reset(); }

bool ManagerHost::has_stored_state() {
  // A separate world leaves the schedule of the seed unchanged.
  SimulatedWorld world(1);
  SimulatedDisk disk(world, "/copy");
  disk.restore_snapshot(get_disk().take_snapshot());
  SimulatedProcess process(world, "copy");
  const std::unique_ptr<Disk> mount = disk.mount(process);
  const std::unique_ptr<StateStore> store = create_file_state_store(process, *mount);
  StateCopy copy(process, *store, [] {});
  bool is_loaded = false;
  copy.load_state([&](const Status&) { is_loaded = true; });
  world.run_until([&] { return is_loaded; }, 10s);
  return copy.get_position().version != 0;
}

void ManagerHost::start_program() {
  store_ = state_.scenario.uses_shared_store
               ? connect_shared_store(state_.world, get_process(), shared_store_)
               : create_file_state_store(get_process(), get_mount());
  ClusterConfig config = state_.config;
  if (has_initial_cluster_file) config.nodes = state_.initial_nodes;
  manager_ = std::make_unique<Manager>(config, get_address(), get_start_count(), get_process(),
                                       get_network(), *store_, state_.scenario.manager);
  const Status status = manager_->start([this](const Status& error) { handle_fatal_error(error); });
  if (!status.ok()) handle_fatal_error(status);
}

void ManagerHost::destroy_program() {
  manager_.reset();
  store_.reset();
}

}  // namespace minitx::simulator

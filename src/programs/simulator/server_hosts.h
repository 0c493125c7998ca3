// The hosts that run the production Replica and Manager.
#pragma once

#include <memory>
#include <optional>

#include "manager/manager.h"
#include "replica/replica.h"
#include "simulator/host.h"
#include "simulator/shared_state_store.h"

namespace minitx::simulator {

class ServerHost : public Host {
 public:
  using Host::Host;

  // Starts a graceful stop, unless the program is down, paused or stopping. `on_exit` runs after
  // the exit, but not after a crash.
  void stop_gracefully(Task on_exit);
  // The program starts again `downtime` after its exit.
  void restart_gracefully(Duration downtime);
  bool is_stopping() const { return is_running() && stopping_start_count_ == get_start_count(); }

 private:
  virtual void stop_program(Task on_stopped) = 0;

  uint32_t stopping_start_count_ = 0;
};

class ReplicaHost final : public ServerHost {
 public:
  // `on_crash` runs after each crash.
  ReplicaHost(SimulationState& state, std::string name, NodeId node_id, Task on_crash)
      : ServerHost(state, std::move(name)), node_id_(node_id), on_crash_(std::move(on_crash)) {}

  // Runs the world until the directory is formatted. Precondition: !is_running().
  void format_directory();
  void crash(CrashKind kind) override;

  NodeId get_node_id() const { return node_id_; }
  // Returns nullptr unless is_running().
  Replica* get_replica() { return replica_.get(); }
  bool is_serving() const { return replica_ && replica_->get_participant() != nullptr; }
  // Returns whether it has no fault and counts toward the quorum of a primary.
  bool is_healthy() const;

  // Its disk may lack data that it had synced. At most one replica of a node may.
  bool has_replaced_disk = false;
  bool has_flipped_bit = false;
  std::optional<SimulatedDisk::Snapshot> old_disk;

 private:
  void start_program() override;
  void destroy_program() override;
  void stop_program(Task on_stopped) override { replica_->stop(std::move(on_stopped)); }

  const NodeId node_id_;
  Task on_crash_;
  std::unique_ptr<Replica> replica_;
};

class ManagerHost final : public ServerHost {
 public:
  // Uses `shared_store` if the scenario says so, and otherwise its disk.
  ManagerHost(SimulationState& state, std::string name, SharedStore& shared_store)
      : ServerHost(state, std::move(name)), shared_store_(shared_store) {}

  // Returns nullptr unless the manager runs and leads.
  const Manager* get_leader() const {
    return manager_ && manager_->is_leader() ? manager_.get() : nullptr;
  }
  // Returns whether its disk holds a version of the replicated state.
  bool has_stored_state();

  SimulatedDisk::Snapshot old_disk;
  // Its cluster.toml lacks every membership change.
  bool has_initial_cluster_file = true;

 private:
  void start_program() override;
  void destroy_program() override;
  void stop_program(Task on_stopped) override { manager_->stop(std::move(on_stopped)); }

  SharedStore& shared_store_;
  std::unique_ptr<StateStore> store_;
  std::unique_ptr<Manager> manager_;
};

}  // namespace minitx::simulator

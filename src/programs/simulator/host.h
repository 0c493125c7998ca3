// Runs one program: a replica, a manager, a client or a proxy. It is the unit of partitions and of
// power loss. In a scenario with proxies, the hosts of one machine share a proxy. Call its methods
// outside every pass.
#pragma once

#include <memory>
#include <string>

#include "simulated_env/disk.h"
#include "simulator/simulation_state.h"

namespace minitx::simulator {

enum class CrashKind : uint8_t { kKill, kPowerLoss };

class Host {
 public:
  Host(SimulationState& state, std::string name);
  virtual ~Host() = default;

  // Call before the first start. The servers of a machine need distinct `first_port` ranges.
  void assign_machine(std::string machine, uint32_t first_port = 1);
  // Does nothing if the program is running.
  void start();
  // Stops the program, if it is running. A power loss also affects the disk if it is not.
  virtual void crash(CrashKind kind);
  void pause();
  // Like pause, and stops the clocks.
  void freeze();
  void resume();

  bool is_running() const { return process_ != nullptr; }
  const std::string& get_name() const { return name_; }
  const std::string& get_machine() const { return machine_; }
  std::string get_address(uint32_t port_offset = 0) const {
    return machine_ + ":" + std::to_string(port + port_offset);
  }
  WorldTime get_last_resume_time() const { return last_resume_time_; }
  SimulatedDisk& get_disk() { return disk_; }
  // Precondition: is_running().
  SimulatedProcess& get_process() { return *process_; }

  // The injected faults that affect this host now.
  uint32_t active_fault_count = 0;
  uint32_t port = 1;
  // It is being replaced: start does nothing, and the program may be refused as a non-member.
  bool is_out_of_service = false;
  // While set, start does nothing.
  bool is_held = false;

 protected:
  virtual void start_program() = 0;
  virtual void destroy_program() = 0;

  // For callbacks of the program: runs `task` after this pass, unless the program stops first.
  void schedule_after_pass(Task task);
  // Restarts the program after an injected sync failure; any other error is a violation.
  void handle_fatal_error(const Status& error);
  // Returns the network of the current start.
  Network& get_network(TrafficClass traffic_class = TrafficClass::kServer,
                       Credential credential = Credential::kCluster);
  Disk& get_mount() { return *mount_; }
  uint32_t get_start_count() const { return start_count_; }

  SimulationState& state_;

 private:
  const std::string name_;
  std::string machine_ = name_;
  SimulatedDisk disk_;
  std::unique_ptr<SimulatedProcess> process_;
  std::unique_ptr<Network> routed_network_;
  std::unique_ptr<Disk> mount_;
  uint32_t start_count_ = 0;
  WorldTime last_resume_time_{0};
};

}  // namespace minitx::simulator

// A deterministic, single-threaded stand-in for a set of machines: the same seed and the same calls
// give the same run.
//
//   SimulatedWorld world(seed);
//   SimulatedDisk disk(world, "/data");             // Outlives the processes that mount it.
//   SimulatedProcess process(world, "host0");       // A Scheduler and a Network.
//   std::unique_ptr<Disk> mount = disk.mount(process);
//   Server server(process, process, *mount);
//   world.run_until([&] { return server.is_ready(); }, 1s);
//
// Objects are destroyed in the reverse of that order. To crash a process, call kill or lose_power,
// destroy its objects, call SimulatedDisk::lose_power if it lost power, and start a new process.
#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "simulated_env/event_queue.h"
#include "simulated_env/network.h"
#include "simulated_env/random.h"

namespace minitx {

class FileContent;
class SimulatedProcess;

class SimulatedWorld {
 public:
  explicit SimulatedWorld(uint64_t seed) : random_(seed), network_(*this) {}
  SimulatedWorld(const SimulatedWorld&) = delete;
  SimulatedWorld& operator=(const SimulatedWorld&) = delete;

  WorldTime get_time() const { return time_; }
  Random& get_random() { return random_; }
  SimulatedNetwork& get_network() { return network_; }
  // The files of every SharedFileFactory, by path.
  std::map<std::string, std::weak_ptr<FileContent>>& get_shared_files() { return shared_files_; }
  // Returns the process whose pass is running, or nullptr.
  SimulatedProcess* get_running_process() const { return running_process_; }

  // Runs `task` outside every process, where it may create and destroy processes.
  void schedule_task(Duration delay, Task task);
  void run_for(Duration duration);
  // Tests `condition` after every pass and task. Returns false if `timeout` passes first.
  bool run_until(absl::FunctionRef<bool()> condition, Duration timeout);

  // The digest covers the time and content of every delivered message, so it identifies a run.
  void add_to_digest(ByteView data);
  uint64_t get_digest() const { return digest_; }

 private:
  friend class SimulatedProcess;

  // Runs the next pass or task. If there is none until `limit`, advances to it and returns false.
  bool run_step(WorldTime limit);

  WorldTime time_{0};
  Random random_;
  SimulatedNetwork network_;
  EventQueue tasks_;
  std::map<std::string, std::weak_ptr<FileContent>> shared_files_;
  std::vector<SimulatedProcess*> processes_;
  SimulatedProcess* running_process_ = nullptr;
  uint64_t digest_ = 0;
};

}  // namespace minitx

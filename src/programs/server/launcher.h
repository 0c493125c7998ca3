// Starts and stops the server processes of this machine in the background.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "config/cluster_process.h"
#include "minitx/status.h"

namespace minitx {

// Runs this executable as `minitx manager`, `minitx node` and `minitx proxy`, detached from the
// terminal. A server's output is appended to "<data_directory>.log", and the proxy's to "proxy.log"
// beside the first of those files.
class ProcessLauncher {
 public:
  // `config` must outlive the launcher. Precondition: !processes.empty().
  ProcessLauncher(std::string cluster_file, const ClusterConfig& config,
                  std::span<const ClusterProcess> processes);

  // Starts the proxy and then each process that is not running, at most once. Call it repeatedly: a
  // process that was just killed still looks running for a moment.
  void start_stopped_processes();
  // Returns an error that names the processes that did not start or have exited, with the causes.
  Status check_started_processes();

  // Does not count the proxy.
  size_t get_started_count() const;
  // The processes that have not exited since their start.
  std::vector<ClusterProcess> get_remaining_processes() const;

 private:
  struct Child {
    std::string name;
    std::string log_path;
    std::vector<std::string> arguments;
    pid_t pid = 0;  // 0 unless this object started it.
    uint64_t log_offset = 0;
    std::string failure;
  };

  void start_proxy();
  void start_child(Child& child) const;
  Status spawn_child(Child& child) const;
  static void check_child(Child& child);

  std::string cluster_file_;
  const ClusterConfig& config_;
  std::vector<ClusterProcess> processes_;
  std::vector<Child> children_;  // One for each of processes_.
  Child proxy_;
};

// Sends `signal_number` to those of `processes` that run, and waits for their exit. Sends SIGKILL
// after `timeout`, and then fails, but waits for a replica as long as it reports a repair of its
// files. Returns the number of processes that ran.
StatusOr<size_t> stop_processes(const ClusterConfig& config,
                                std::span<const ClusterProcess> processes, int signal_number,
                                Duration timeout);
// Likewise for the proxy of this machine.
Status stop_proxy(const ClusterConfig& config, int signal_number, Duration timeout);

}  // namespace minitx

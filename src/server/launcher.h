// Starts and stops the server processes of this machine in the background.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "config/cluster_process.h"
#include "minitx/status.h"

namespace minitx {

// Runs this executable as `minitx manager` or `minitx node`, detached from the terminal, with its
// output appended to "<data_directory>.log".
class ProcessLauncher {
 public:
  ProcessLauncher(std::string cluster_file, std::span<const ClusterProcess> processes);

  // Starts each process that is not running, at most once. Call it repeatedly: a process that was
  // just killed still looks running for a moment.
  Status start_stopped_processes();
  // Collects the started processes that have exited, and returns an error that quotes their logs.
  Status check_started_processes();

  size_t get_started_count() const;
  // The processes that have not exited since their start.
  std::vector<ClusterProcess> get_remaining_processes() const;

 private:
  struct Child {
    ClusterProcess process;
    pid_t pid = 0;  // 0 unless this object started it.
    uint64_t log_offset = 0;
    std::string failure;
  };

  Status spawn_child(Child& child) const;

  std::string cluster_file_;
  std::vector<Child> children_;
};

// Sends `signal_number` to those of `processes` that run, and waits for their exit. Sends SIGKILL
// after `timeout`, and then fails. Returns the number of processes that ran.
StatusOr<size_t> stop_processes(std::span<const ClusterProcess> processes, int signal_number,
                                Duration timeout);

}  // namespace minitx

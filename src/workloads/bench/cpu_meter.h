// CPU time of other processes on this host.
#pragma once

#include <sys/types.h>

#include <map>
#include <span>

#include "minitx/types.h"

namespace minitx::bench {

// Sums the user and system time that processes use between construction and the last sample.
class CpuMeter {
 public:
  explicit CpuMeter(std::span<const pid_t> pids);

  // Includes processes that started after construction, from their start.
  void add_processes(std::span<const pid_t> pids);
  // A process that has exited keeps its previous sample.
  void take_sample();
  double get_cpu_seconds() const;

 private:
  struct Usage {
    Duration initial_time{};
    Duration latest_time{};
  };

  std::map<pid_t, Usage> usages_;
};

}  // namespace minitx::bench

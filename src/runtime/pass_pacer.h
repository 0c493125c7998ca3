// Lengthens a server's batches while the machine's CPUs are oversubscribed.
//
// The kernel prefers a server that has slept to the processes that wait for a CPU, so the server
// handles each message with its own wake-up and sync, and overload never makes it more efficient.
// The pacer keeps passes apart in proportion to the length of the run queues, and adds no delay
// while they are short. See journal/one-machine-scale.md.
#pragma once

#include <cstddef>

#include "env/scheduler.h"
#include "runtime/file_descriptor.h"

namespace minitx {

inline constexpr Duration kMaxPassInterval = 25ms;

// Returns the minimum time between the starts of two passes.
Duration compute_pass_interval(double runnable_thread_count, size_t cpu_count,
                               Duration max_interval);

class PassPacer {
 public:
  // `load_path` has the format of /proc/loadavg.
  PassPacer(Duration max_interval, const char* load_path);
  // Sleeps until the next pass may start. The previous one started at `pass_time`.
  void delay_next_pass(TimePoint pass_time);

 private:
  void sample_run_queues();

  Duration max_interval_;
  FileDescriptor load_file_;
  size_t cpu_count_;
  TimePoint next_sample_time_;
  double mean_runnable_count_ = 0;
};

}  // namespace minitx

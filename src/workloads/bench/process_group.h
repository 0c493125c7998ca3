// Child processes that never outlive their parent.
#pragma once

#include <absl/functional/function_ref.h>
#include <sys/types.h>

#include <optional>
#include <vector>

#include "minitx/status.h"

namespace minitx::bench {

// The destructor kills and reaps the children; the kernel kills them if the parent dies first.
// Precondition: the calling process has a single thread.
class ProcessGroup {
 public:
  struct Exit {
    size_t child_index;
    int wait_status;
  };

  ProcessGroup() = default;
  ProcessGroup(const ProcessGroup&) = delete;
  ProcessGroup& operator=(const ProcessGroup&) = delete;
  ~ProcessGroup();

  // Forks a child that exits with the result of `body`. Children are indexed in call order.
  Status start_child(absl::FunctionRef<int()> body);
  // Does nothing if the child has been reaped.
  void send_signal(size_t child_index, int signal_number);
  // Returns a child that has exited, without waiting.
  std::optional<Exit> reap_child();
  // Waits until the child has stopped or exited. Returns true if it has stopped.
  bool wait_until_stopped(size_t child_index);

  bool is_running(size_t child_index) const { return pids_[child_index] != 0; }
  size_t get_running_count() const { return running_count_; }
  // Returns the pids of the children that have not been reaped.
  std::vector<pid_t> get_running_pids() const;

 private:
  std::vector<pid_t> pids_;  // 0 once reaped.
  size_t running_count_ = 0;
};

}  // namespace minitx::bench

#include "bench/process_group.h"

#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <cstring>

#include "base/errors.h"

namespace minitx::bench {
namespace {

// Returns 0 if there is none. Does not reap the child, which may belong to another owner.
pid_t find_exited_child(idtype_t id_type, pid_t id) {
  siginfo_t information{};
  waitid(id_type, id, &information, WEXITED | WNOHANG | WNOWAIT);
  return information.si_pid;
}

}  // namespace

ProcessGroup::~ProcessGroup() {
  const std::vector<pid_t> pids = get_running_pids();
  for (const pid_t pid : pids) kill(pid, SIGKILL);
  for (const pid_t pid : pids) waitpid(pid, nullptr, 0);
}

Status ProcessGroup::start_child(absl::FunctionRef<int()> body) {
  const pid_t parent_pid = getpid();
  const pid_t pid = fork();
  if (pid < 0) {
    return make_error(StatusCode::kResourceExhausted, "fork failed: child_count={}: {}",
                      pids_.size(), std::strerror(errno));
  }
  if (pid == 0) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    // The parent may have died before the request took effect.
    _exit(getppid() == parent_pid ? body() : EXIT_FAILURE);
  }
  pids_.push_back(pid);
  ++running_count_;
  return {};
}

void ProcessGroup::send_signal(size_t child_index, int signal_number) {
  if (is_running(child_index)) kill(pids_[child_index], signal_number);
}

std::optional<ProcessGroup::Exit> ProcessGroup::reap_child() {
  const pid_t exited_pid = find_exited_child(P_ALL, 0);
  if (exited_pid == 0) return std::nullopt;
  auto entry = std::find(pids_.begin(), pids_.end(), exited_pid);
  if (entry == pids_.end()) {
    entry = std::find_if(pids_.begin(), pids_.end(),
                         [](pid_t pid) { return pid != 0 && find_exited_child(P_PID, pid) != 0; });
  }
  if (entry == pids_.end()) return std::nullopt;
  Exit exit{.child_index = static_cast<size_t>(entry - pids_.begin())};
  waitpid(std::exchange(*entry, 0), &exit.wait_status, 0);
  --running_count_;
  return exit;
}

bool ProcessGroup::wait_until_stopped(size_t child_index) {
  siginfo_t information{};
  return waitid(P_PID, pids_[child_index], &information, WSTOPPED | WEXITED | WNOWAIT) == 0 &&
         information.si_code == CLD_STOPPED;
}

std::vector<pid_t> ProcessGroup::get_running_pids() const {
  std::vector<pid_t> pids = pids_;
  std::erase(pids, 0);
  return pids;
}

}  // namespace minitx::bench

#include "runtime/process_state.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <fstream>
#include <string>
#include <vector>

namespace minitx {
namespace {

// PF_EXITING of linux/sched.h. The kernel sets it before it frees the memory, and closes the
// sockets only afterwards.
constexpr uint64_t kExitingFlag = 4;
// Counted from the state, which follows the command's name; see proc_pid_stat(5).
constexpr size_t kFlagsIndex = 6;

}  // namespace

PeerState read_process_state(pid_t process_id) {
  std::string line;
  std::getline(std::ifstream(fmt::format("/proc/{0}/task/{0}/stat", process_id)), line);
  const std::vector<std::string> fields =
      absl::StrSplit(line.substr(line.rfind(')') + 1), ' ', absl::SkipEmpty());
  uint64_t flags = 0;
  if (fields.size() <= kFlagsIndex || !absl::SimpleAtoi(fields[kFlagsIndex], &flags)) {
    return PeerState::kAlive;
  }
  if ((flags & kExitingFlag) != 0) return PeerState::kExiting;
  // A sleep is no failure: its timer is late whenever the hypervisor withholds that CPU.
  return fields[0] == "T" || fields[0] == "t" ? PeerState::kStopped : PeerState::kAlive;
}

}  // namespace minitx

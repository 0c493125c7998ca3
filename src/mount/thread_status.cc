#include "mount/thread_status.h"

#include <fmt/core.h>

#include <csignal>
#include <cstdint>
#include <cstdlib>
#include <fstream>
#include <string>

namespace minitx::mount {
namespace {

// Returns an empty string if the thread does not exist.
std::string read_status(pid_t thread_id) {
  std::string status;
  std::getline(std::ifstream(fmt::format("/proc/{}/status", thread_id)), status, '\0');
  return status;
}

// Returns 0 if `status` has no field `name`.
uint64_t parse_field(const std::string& status, std::string_view name, int base) {
  const std::string prefix = fmt::format("\n{}:", name);
  const size_t position = status.find(prefix);
  if (position == std::string::npos) return 0;
  return std::strtoull(status.c_str() + position + prefix.size(), nullptr, base);
}

}  // namespace

bool has_fatal_signal(pid_t thread_id) {
  const std::string status = read_status(thread_id);
  const auto parse_mask = [&](std::string_view name) { return parse_field(status, name, 16); };
  uint64_t signal_mask = (parse_mask("SigPnd") | parse_mask("ShdPnd")) &
                         ~(parse_mask("SigBlk") | parse_mask("SigIgn") | parse_mask("SigCgt"));
  // The default action of these does not end the process.
  for (const int number :
       {SIGCHLD, SIGCONT, SIGSTOP, SIGTSTP, SIGTTIN, SIGTTOU, SIGURG, SIGWINCH}) {
    signal_mask &= ~(uint64_t{1} << (number - 1));
  }
  return signal_mask != 0;
}

}  // namespace minitx::mount

#include "proxy/process_state_reader.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/socket.h>

#include <array>
#include <cerrno>
#include <charconv>
#include <filesystem>

namespace minitx {
namespace {

// PF_EXITING and PF_SIGNALED of the kernel. The second one is set before a core dump.
constexpr uint32_t kExitFlags = 0x4 | 0x400;
// The state is the first field after the command name.
constexpr int kFlagsFieldIndex = 6;

bool has_own_proc_mount() {
  std::error_code error;
  return std::filesystem::read_symlink("/proc/self", error) == std::to_string(getpid());
}

}  // namespace

ProcessState parse_process_state(std::string_view text) {
  // The command name may contain any character.
  const size_t name_end = text.rfind(") ");
  if (name_end == std::string_view::npos) return ProcessState::kBlocked;
  text.remove_prefix(name_end + 2);
  const bool is_runnable = text.starts_with('R');
  for (int index = 0; index < kFlagsFieldIndex; ++index) {
    const size_t separator = text.find(' ');
    if (separator == std::string_view::npos) return ProcessState::kBlocked;
    text.remove_prefix(separator + 1);
  }
  uint32_t flags = 0;
  std::from_chars(text.begin(), text.end(), flags);
  if ((flags & kExitFlags) != 0) return ProcessState::kExiting;
  return is_runnable ? ProcessState::kRunnable : ProcessState::kBlocked;
}

ProcessStateReader create_process_state_reader(pid_t process_id) {
  static const bool may_read_proc = has_own_proc_mount();
  if (process_id == 0 || !may_read_proc) return nullptr;
  return [process_id, file = FileDescriptor()]() mutable {
    if (!file.is_open()) {
      const std::string path = fmt::format("/proc/{0}/task/{0}/stat", process_id);
      file = FileDescriptor(open(path.c_str(), O_RDONLY | O_CLOEXEC));
    }
    std::array<char, 256> buffer;
    const ssize_t size = pread(file.get(), buffer.data(), buffer.size(), 0);
    if (size < 0) return errno == ESRCH ? ProcessState::kExiting : ProcessState::kBlocked;
    return parse_process_state({buffer.data(), static_cast<size_t>(size)});
  };
}

ProcessStateReader create_process_state_reader(const FileDescriptor& socket) {
  ucred peer{};
  socklen_t size = sizeof(peer);
  getsockopt(socket.get(), SOL_SOCKET, SO_PEERCRED, &peer, &size);
  return create_process_state_reader(peer.pid);
}

}  // namespace minitx

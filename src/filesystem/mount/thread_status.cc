#include "mount/thread_status.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <fmt/core.h>
#include <sys/sysmacros.h>

#include <algorithm>
#include <charconv>
#include <csignal>
#include <filesystem>
#include <string>
#include <string_view>

#include "config/files.h"

namespace minitx::mount {
namespace {

constexpr uint64_t make_signal_mask(std::initializer_list<int> numbers) {
  uint64_t mask = 0;
  for (const int number : numbers) mask |= uint64_t{1} << (number - 1);
  return mask;
}

// The default action of each other signal ends the process.
constexpr uint64_t kNonfatalSignals =
    make_signal_mask({SIGCHLD, SIGCONT, SIGSTOP, SIGTSTP, SIGTTIN, SIGTTOU, SIGURG, SIGWINCH});

// Returns "" on an error.
std::string read_proc_file(const std::string& relative_path) {
  StatusOr<std::string> contents = read_file("/proc/" + relative_path);
  return contents.ok() ? *std::move(contents) : std::string();
}

// The kernel escapes a newline in the thread's name, so that name cannot imitate a field.
std::string_view find_field(std::string_view status, std::string_view name) {
  const std::string prefix = fmt::format("\n{}:\t", name);
  const size_t offset = status.find(prefix);
  if (offset == std::string_view::npos) return {};
  status.remove_prefix(offset + prefix.size());
  return status.substr(0, status.find('\n'));
}

uint64_t parse_mask(std::string_view status, std::string_view name) {
  uint64_t mask = 0;
  const std::string_view digits = find_field(status, name);
  std::from_chars(digits.begin(), digits.end(), mask, 16);
  return mask;
}

// Returns "" if /proc does not show the thread.
std::string read_thread_status(ThreadId thread_id) {
  // `thread_id` is of the mount's PID namespace. NSpid has several ids if /proc is of an outer one.
  static const bool has_same_namespace = [] {
    const std::string status = read_proc_file("self/status");
    return !status.empty() && find_field(status, "NSpid").find('\t') == std::string_view::npos;
  }();
  if (thread_id == kUnknownThreadId || !has_same_namespace) return {};
  return read_proc_file(fmt::format("{}/status", thread_id));
}

// SQLite names a rollback journal DATABASE-journal, and a super-journal DATABASE-mjXXXXXXXXX.
bool is_sqlite_journal(std::string_view path) {
  constexpr size_t kMinDigitCount = 8;
  const std::string_view suffix = path.substr(std::min(path.rfind('-'), path.size()));
  return suffix == "-journal" ||
         (suffix.starts_with("-mj") && suffix.size() >= 3 + kMinDigitCount &&
          std::ranges::all_of(suffix.substr(3), absl::ascii_isxdigit));
}

// Unlike stat, this waits for no file system.
bool is_on_device(ThreadId thread_id, const std::string& descriptor, dev_t device_number) {
  const std::string fields = read_proc_file(fmt::format("{}/fdinfo/{}", thread_id, descriptor));
  const std::string mounts = "\n" + read_proc_file(fmt::format("{}/mountinfo", thread_id));
  const size_t offset = mounts.find(fmt::format("\n{} ", find_field(fields, "mnt_id")));
  if (offset == std::string::npos) return false;
  // A line starts with the ids of the mount and of its parent, and the device.
  const size_t device_offset = mounts.find(' ', mounts.find(' ', offset) + 1);
  return device_offset != std::string::npos &&
         std::string_view(mounts)
             .substr(device_offset)
             .starts_with(fmt::format(" {}:{} ", major(device_number), minor(device_number)));
}

}  // namespace

std::optional<uint32_t> find_process_id(ThreadId thread_id) {
  const std::string status = read_thread_status(thread_id);
  uint32_t process_id = 0;
  if (!absl::SimpleAtoi(std::string(find_field(status, "Tgid")), &process_id)) return std::nullopt;
  return process_id;
}

std::optional<bool> find_fatal_signal(ThreadId thread_id) {
  const std::string status = read_thread_status(thread_id);
  if (find_field(status, "SigPnd").empty()) return std::nullopt;
  const uint64_t pending_mask = parse_mask(status, "SigPnd") | parse_mask(status, "ShdPnd");
  // A tracer can suppress each other signal.
  if (find_field(status, "TracerPid") != "0") {
    return (pending_mask & make_signal_mask({SIGKILL})) != 0;
  }
  return (pending_mask & ~(kNonfatalSignals | parse_mask(status, "SigBlk") |
                           parse_mask(status, "SigIgn") | parse_mask(status, "SigCgt"))) != 0;
}

std::optional<uint64_t> find_capabilities(ThreadId thread_id) {
  const std::string status = read_thread_status(thread_id);
  if (status.empty()) return std::nullopt;
  const uint64_t mask = parse_mask(status, "CapEff");
  // Unlike the link ns/user, this file needs no permission to trace the thread.
  static const std::string own_id_map = read_proc_file("self/uid_map");
  return mask != 0 && read_proc_file(fmt::format("{}/uid_map", thread_id)) == own_id_map ? mask : 0;
}

JournalUse find_journal_use(ThreadId thread_id, dev_t device_number) {
  JournalUse use = JournalUse::kNone;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(fmt::format("/proc/{}/fd", thread_id), error);
       !error && entry != std::filesystem::directory_iterator(); entry.increment(error)) {
    std::error_code link_error;
    if (!is_sqlite_journal(std::filesystem::read_symlink(entry->path(), link_error).native()))
      continue;
    if (!is_on_device(thread_id, entry->path().filename(), device_number))
      return JournalUse::kOtherFileSystem;
    use = JournalUse::kOnlyThisMount;
  }
  return use;
}

}  // namespace minitx::mount

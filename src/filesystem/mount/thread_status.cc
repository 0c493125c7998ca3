#include "mount/thread_status.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <cstdint>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <iterator>
#include <sstream>
#include <string>

namespace minitx::mount {
namespace {

bool is_any_of(long number, std::initializer_list<long> numbers) {
  return std::ranges::count(numbers, number) > 0;
}

// Returns an empty string if the thread does not exist.
std::string read_thread_file(pid_t thread_id, std::string_view name) {
  std::string text;
  std::getline(std::ifstream(fmt::format("/proc/{}/{}", thread_id, name)), text, '\0');
  return text;
}

// Returns an empty string if `status` has no field `name`.
std::string find_field(const std::string& status, std::string_view name) {
  const std::string prefix = fmt::format("\n{}:", name);
  const size_t position = status.find(prefix);
  if (position == std::string::npos) return {};
  const size_t begin = position + prefix.size();
  return status.substr(begin, status.find('\n', begin) - begin);
}

uint64_t parse_mask_field(const std::string& status, std::string_view name) {
  return std::strtoull(find_field(status, name).c_str(), nullptr, 16);
}

std::vector<uint32_t> parse_ids(const std::string& text) {
  std::istringstream stream(text);
  return {std::istream_iterator<uint32_t>(stream), std::istream_iterator<uint32_t>()};
}

// The capabilities of another user namespace apply only to the files of the users that it maps.
bool is_user_mapped(pid_t thread_id, uid_t user_id) {
  const std::string text = read_thread_file(thread_id, "uid_map");
  if (text == read_thread_file(getpid(), "uid_map")) return true;
  const std::vector<uint32_t> ids = parse_ids(text);
  // Each line has the first id inside, the first id outside, and a count.
  for (size_t index = 0; index + 2 < ids.size(); index += 3) {
    if (user_id - ids[index + 1] < ids[index + 2]) return true;
  }
  return false;
}

}  // namespace

SystemCall read_system_call(pid_t thread_id) {
  const std::string text = read_thread_file(thread_id, "syscall");
  SystemCall call = {.is_running = text.starts_with("running")};
  if (text.empty() || call.is_running) return call;
  std::istringstream fields(text);
  fields >> call.number >> std::hex;
  for (uint64_t& argument : call.arguments) fields >> argument;
  // A worker of io_uring has the registers of its creator's last call, but no stack pointer.
  uint64_t stack_pointer = 0;
  fields >> stack_pointer;
  return stack_pointer != 0 ? call : SystemCall();
}

bool SystemCall::is_read() const {
  return is_any_of(number, {SYS_read, SYS_pread64, SYS_readv, SYS_preadv, SYS_preadv2});
}

bool SystemCall::is_write() const {
  return is_any_of(number, {SYS_write, SYS_pwrite64, SYS_writev, SYS_pwritev, SYS_pwritev2});
}

bool SystemCall::has_buffer_array() const {
  return is_any_of(number,
                   {SYS_readv, SYS_preadv, SYS_preadv2, SYS_writev, SYS_pwritev, SYS_pwritev2});
}

bool is_same_file(const std::string& path, FileId file) {
  struct statx values = {};
  return statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC, STATX_INO, &values) == 0 &&
         makedev(values.stx_dev_major, values.stx_dev_minor) == file.device_number &&
         values.stx_ino == file.inode_number;
}

std::optional<std::string> find_descriptor_path(pid_t thread_id, FileId file) {
  std::error_code error;
  std::filesystem::directory_iterator entry(fmt::format("/proc/{}/fd", thread_id), error);
  for (; !error && entry != end(entry); entry.increment(error)) {
    if (is_same_file(entry->path(), file)) return entry->path();
  }
  return std::nullopt;
}

uint64_t read_descriptor_offset(pid_t thread_id, int descriptor) {
  const std::string text = "\n" + read_thread_file(thread_id, fmt::format("fdinfo/{}", descriptor));
  return std::strtoull(find_field(text, "pos").c_str(), nullptr, 10);
}

std::optional<uint64_t> read_file_size_limit(pid_t thread_id) {
  constexpr std::string_view kName = "Max file size";
  const std::string text = read_thread_file(thread_id, "limits");
  const size_t position = text.find(kName);
  if (position == std::string::npos) return std::nullopt;
  std::string value;
  std::istringstream(text.substr(position + kName.size())) >> value;
  return value == "unlimited" ? UINT64_MAX : std::strtoull(value.c_str(), nullptr, 10);
}

std::vector<AddressRange> list_shared_mappings(pid_t thread_id, dev_t device_number) {
  const std::string device =
      fmt::format("{:02x}:{:02x}", major(device_number), minor(device_number));
  std::istringstream lines(read_thread_file(thread_id, "maps"));
  std::vector<AddressRange> ranges;
  for (std::string line; std::getline(lines, line);) {
    if (line.find(device) == std::string::npos) continue;
    AddressRange range;
    char dash = 0;
    std::array<std::string, 3> fields;  // The permissions, the offset and the device.
    std::istringstream(line) >> std::hex >> range.begin >> dash >> range.end >> fields[0] >>
        fields[1] >> fields[2];
    if (fields[2] == device && fields[0][1] == 'w' && fields[0].ends_with('s'))
      ranges.push_back(range);
  }
  return ranges;
}

bool is_own_thread(pid_t thread_id) { return tgkill(getpid(), thread_id, 0) == 0; }

std::optional<Credentials> find_credentials(pid_t thread_id, uid_t user_id, uid_t owner_id) {
  const std::string status = read_thread_file(thread_id, "status");
  const std::vector<uint32_t> user_ids = parse_ids(find_field(status, "Uid"));
  if (user_ids.empty() || user_ids.back() != user_id) return std::nullopt;
  Credentials credentials = {parse_ids(find_field(status, "Groups"))};
  if (is_user_mapped(thread_id, owner_id)) {
    credentials.capability_mask = parse_mask_field(status, "CapEff");
  }
  return credentials;
}

bool has_fatal_signal(pid_t thread_id) {
  const std::string status = read_thread_file(thread_id, "status");
  const auto parse_mask = [&](std::string_view name) { return parse_mask_field(status, name); };
  uint64_t signal_mask = (parse_mask("SigPnd") | parse_mask("ShdPnd")) &
                         ~(parse_mask("SigBlk") | parse_mask("SigIgn") | parse_mask("SigCgt"));
  // The default action of these does not end the process.
  for (const int number :
       {SIGCHLD, SIGCONT, SIGSTOP, SIGTSTP, SIGTTIN, SIGTTOU, SIGURG, SIGWINCH}) {
    signal_mask &= ~(uint64_t{1} << (number - 1));
  }
  // A debugger can suppress any other signal.
  if (parse_mask("TracerPid") != 0) signal_mask &= uint64_t{1} << (SIGKILL - 1);
  return signal_mask != 0;
}

}  // namespace minitx::mount

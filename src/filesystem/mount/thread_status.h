// Facts about the thread that sent a FUSE request, from /proc. A thread outside the PID namespace
// of the mount has thread_id 0, and nothing is known about it.
#pragma once

#include <sys/types.h>

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

namespace minitx::mount {

struct Credentials {
  std::vector<gid_t> group_ids;  // The supplementary ones.
  uint64_t capability_mask = 0;
};

struct FileId {
  dev_t device_number = 0;
  uint64_t inode_number = 0;
};

struct AddressRange {
  uint64_t begin = 0;
  uint64_t end = 0;
};

struct SystemCall {
  // These do not include the asynchronous calls.
  bool is_read() const;
  bool is_write() const;
  bool has_buffer_array() const;
  // Returns whether it is a write that may have more than `byte_count` bytes.
  bool may_write_more(size_t byte_count) const {
    return is_write() && (has_buffer_array() || arguments[2] > byte_count);
  }
  bool operator==(const SystemCall&) const = default;

  // The thread does not wait, so its call is not visible.
  bool is_running = false;
  // -1 without the permission to trace the thread.
  long number = -1;
  std::array<uint64_t, 6> arguments = {};
};

// Precondition: the thread has a request without a reply. Otherwise this can wait for an execve,
// which can wait for the mount.
SystemCall read_system_call(pid_t thread_id);
// Returns whether `path` names the file. Sends no request to its file system.
bool is_same_file(const std::string& path, FileId file);
// Returns the path in /proc of a descriptor that the thread has for the file. A call with that path
// needs no lookup in the mount, and so no lock of a directory.
std::optional<std::string> find_descriptor_path(pid_t thread_id, FileId file);
uint64_t read_descriptor_offset(pid_t thread_id, int descriptor);
// Returns the soft RLIMIT_FSIZE. For another user's thread, prlimit would need CAP_SYS_RESOURCE.
std::optional<uint64_t> read_file_size_limit(pid_t thread_id);
// Returns the thread's writable shared mappings of files on a device. Can wait for a page fault.
std::vector<AddressRange> list_shared_mappings(pid_t thread_id, dev_t device_number);
// Returns whether the thread belongs to the mount's own process.
bool is_own_thread(pid_t thread_id);
// Returns the credentials that apply to a file of `owner_id`. Returns std::nullopt unless the
// thread exists and accesses files as `user_id`.
std::optional<Credentials> find_credentials(pid_t thread_id, uid_t user_id, uid_t owner_id);
// Returns whether a pending signal ends the thread's process when the system call returns.
bool has_fatal_signal(pid_t thread_id);

}  // namespace minitx::mount

// Identifies running servers without pid files. A server holds a POSIX record lock on
// "<data_directory>.lock". The kernel names the holder and releases the lock at its exit, so a
// stale or reused pid is never reported.
#pragma once

#include <sys/types.h>

#include <optional>

#include "config/cluster_process.h"
#include "minitx/status.h"
#include "runtime/file_descriptor.h"

namespace minitx {

struct ProcessLockOwner {
  ProcessLockOwner(std::string name, std::string path_prefix)
      : name(std::move(name)), path_prefix(std::move(path_prefix)) {}
  ProcessLockOwner(const ClusterProcess& process)  // NOLINT(google-explicit-constructor)
      : ProcessLockOwner(process.get_name(), process.data_directory) {}

  std::string name;
  std::string path_prefix;  // The path of the lock file without ".lock".
};

// The calling process holds the lock until the descriptor is closed.
StatusOr<FileDescriptor> acquire_process_lock(const ProcessLockOwner& process);

// Returns std::nullopt if `process` is not running. The holder itself must not call this, because
// closing any descriptor of the file releases its lock.
std::optional<pid_t> find_process_id(const ProcessLockOwner& process);

// Returns a pidfd, which keeps referring to this very process, or a closed descriptor if `process`
// is not running.
StatusOr<FileDescriptor> open_process(const ProcessLockOwner& process);

}  // namespace minitx

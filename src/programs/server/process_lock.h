// Identifies running servers without pid files. A server holds a POSIX record lock on
// "<data_directory>.lock". The kernel names the holder and releases the lock at its exit, so a
// stale or reused pid is never reported.
#pragma once

#include <sys/types.h>

#include <optional>

#include "base/file_descriptor.h"
#include "config/cluster_process.h"
#include "minitx/status.h"

namespace minitx {

// Keeps other users from locking a directory that release 0.3.0 or earlier has created.
void protect_data_directory(const ClusterProcess& process);

// Makes concurrent `up` and `down` commands run one after the other. Waits for the lock. Only their
// order depends on it, so they run without it if the data root is not writable.
FileDescriptor acquire_command_lock(const std::string& data_root);

std::string get_lock_path(const ClusterProcess& process);

// The calling process holds the lock until the descriptor is closed.
StatusOr<FileDescriptor> acquire_process_lock(const ClusterProcess& process);

// Returns std::nullopt if `process` is not running. The holder itself must not call this, because
// closing any descriptor of the file releases its lock.
std::optional<pid_t> find_process_id(const ClusterProcess& process);

// A stopping server holds a second lock, which needs neither a connection nor disk space. Its
// length is the stop count: at least 1, and growing while a replica verifies or repairs its files.
void publish_stop_count(const FileDescriptor& process_lock, off_t stop_count);
// Returns 0 if the process is not stopping.
off_t find_stop_count(const ClusterProcess& process);

// The lock file has a size of 1 from a server's start until its stop has succeeded, since only a
// parent learns an exit code. That needs no disk space, and a failure needs no write.
void set_stop_incomplete(const FileDescriptor& process_lock, bool is_incomplete);
bool is_stop_incomplete(const ClusterProcess& process);

// Returns a pidfd, which keeps referring to this very process, or a closed descriptor if `process`
// is not running. Fails if the owner of `config` could make root signal another user's process.
StatusOr<FileDescriptor> open_process(const ClusterConfig& config, const ClusterProcess& process);

}  // namespace minitx

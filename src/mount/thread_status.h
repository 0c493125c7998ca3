// Facts about the thread that sent a FUSE request, from /proc. A thread outside the PID namespace
// of the mount has thread_id 0, and nothing is known about it.
#pragma once

#include <sys/types.h>

#include <optional>

namespace minitx::mount {

// Returns std::nullopt if the thread does not exist.
std::optional<pid_t> find_process_id(pid_t thread_id);
// Returns whether a pending signal ends the thread's process when the system call returns.
bool has_fatal_signal(pid_t thread_id);
// Returns whether the thread waits in pwritev2 with RWF_APPEND. That is visible only with the
// permission to trace the thread. Precondition: it waits for this mount's reply.
bool is_in_appending_write(pid_t thread_id);

}  // namespace minitx::mount

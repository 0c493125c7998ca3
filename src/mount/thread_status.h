// Facts about the thread that sent a FUSE request, from /proc. A thread outside the PID namespace
// of the mount has thread_id 0, and nothing is known about it.
#pragma once

#include <sys/types.h>

namespace minitx::mount {

// Returns whether a pending signal ends the thread's process when the system call returns.
bool has_fatal_signal(pid_t thread_id);

}  // namespace minitx::mount

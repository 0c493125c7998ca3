// The signal handlers of the mount's process.
#pragma once

#include <sys/types.h>

namespace minitx::mount {

// Handles SIGHUP, SIGINT and SIGTERM. libfuse's handlers would end the session at once, while a
// helper still needs replies.
void install_stop_handlers();
bool is_stop_requested();
// Ends the current interruptible system call of a thread of this process with EINTR. Precondition:
// install_stop_handlers has run.
void interrupt_thread(pid_t thread_id);

// Closes the descriptor of /dev/fuse before a core dump. The dump waits for all threads, and a
// helper waits for its reply until that descriptor is closed.
void install_core_dump_handlers(int fuse_descriptor);

}  // namespace minitx::mount

// The signal handlers of the mount's process.
#pragma once

namespace minitx::mount {

// Handles SIGHUP, SIGINT and SIGTERM. libfuse's handlers would end the session at once, while a
// helper still needs replies.
void install_stop_handlers();
bool is_stop_requested();

// Closes the descriptor of /dev/fuse before a core dump. The dump waits for all threads, and a
// helper waits for its reply until that descriptor is closed.
void install_core_dump_handlers(int fuse_descriptor);

}  // namespace minitx::mount

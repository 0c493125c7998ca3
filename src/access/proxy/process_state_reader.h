// Reads the state of a process's main thread from /proc.
#pragma once

#include <sys/types.h>

#include <string_view>

#include "base/file_descriptor.h"
#include "links/process_state.h"

namespace minitx {

// `text` is the content of a `stat` file; see proc(5). Returns kBlocked if it is malformed.
ProcessState parse_process_state(std::string_view text);

// The reader holds a descriptor from its first call on. It returns kBlocked while /proc hides the
// process. Returns null if `process_id` is 0, or if /proc belongs to another pid namespace.
ProcessStateReader create_process_state_reader(pid_t process_id);
// Likewise for the peer of a connected Unix socket.
ProcessStateReader create_process_state_reader(const FileDescriptor& socket);

}  // namespace minitx

// The scheduling state of another process of this host.
#pragma once

#include <sys/types.h>

#include "env/network.h"

namespace minitx {

// Describes the main thread. Returns PeerState::kAlive if /proc does not show the process.
PeerState read_process_state(pid_t process_id);

}  // namespace minitx

#pragma once

#include "protocol/witness_link.h"
#include "simulated_env/process.h"

namespace minitx {

// Pauses `client` for longer than a restart waits for it, so that its proof arrives only after the
// node has served. Both arguments must outlive the pause.
inline void pause_beyond_client_poll(SimulatedWorld& world, SimulatedProcess& client) {
  client.pause();
  world.schedule_task(kMaxWitnessAttemptTime + 2s, [&client] { client.resume(); });
}

}  // namespace minitx

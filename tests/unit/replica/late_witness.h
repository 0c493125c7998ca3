#pragma once

#include "protocol/witness_link.h"
#include "simulated_env/process.h"

namespace minitx {

// From a poll that a client has missed until the next one, in docs/recovery.md.
inline constexpr Duration kSecondPollDelay = 4900ms;
inline constexpr Duration kLateWitnessDelay = kMaxWitnessAttemptTime + kSecondPollDelay + 2s;

// Pauses `client` for longer than a restart waits for it, so that its proof arrives only after the
// node has served. Both arguments must outlive the pause.
inline void pause_beyond_client_poll(SimulatedWorld& world, SimulatedProcess& client) {
  client.pause();
  world.schedule_task(kLateWitnessDelay, [&client] { client.resume(); });
}

}  // namespace minitx

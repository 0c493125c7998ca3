// The load generator inside one client process.
#pragma once

#include "bench/client_channel.h"
#include "bench/workload.h"

namespace minitx::bench {

// Connects, waits for RunState::start_ticks, and runs the workload's operations to the end.
Status run_client_process(Workload& workload, const BenchOptions& options, ClientChannel& channel,
                          uint32_t local_index);

// Returns how long after the measured duration a client waits for its unfinished operations.
Duration get_drain_timeout(const BenchOptions& options);

}  // namespace minitx::bench

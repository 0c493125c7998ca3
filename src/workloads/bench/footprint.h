// The bytes that the kv and hot workloads overwrite.
#pragma once

#include "bench/workload.h"

namespace minitx::bench {

// Checks that a run may write the first `size_bytes` of the first `node_count` nodes. That needs
// options.overwrites_data, because no contents prove that an application does not own those bytes.
// The space of a file system is always refused.
Status check_footprint(Client& client, const BenchOptions& options, uint32_t node_count,
                       uint64_t size_bytes);

}  // namespace minitx::bench

// Keeps the kv and hot workloads from overwriting data that no benchmark wrote.
#pragma once

#include "bench/workload.h"

namespace minitx::bench {

// The bytes that one host's run may write: `range_count` ranges, `stride_bytes` apart, on each of
// the nodes [first_node_id, node_count). Offsets and lengths are multiples of kWordBytes.
struct Footprint {
  NodeId first_node_id = 0;
  uint32_t node_count = 0;
  uint64_t offset = 0;
  uint64_t range_bytes = 0;
  uint64_t range_count = 1;
  uint64_t stride_bytes = 0;

  uint64_t get_end() const { return offset + (range_count - 1) * stride_bytes + range_bytes; }
};

// Fails, changing nothing, if the footprints exceed the cluster or, without
// options.overwrites_data, overlap a file system or data that no benchmark wrote. Otherwise it
// erases the bitmap of an earlier allocate run, which this run would make unrecognizable, unless
// `keeps_bitmap`.
Status claim_footprints(Client& client, const BenchOptions& options,
                        std::initializer_list<Footprint> footprints, bool keeps_bitmap = false);

}  // namespace minitx::bench

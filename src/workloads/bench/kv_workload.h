// `minitx bench kv`: updates that compare two values of 128 bytes and write two new ones.
//
// Each client owns its keys, so it knows every value: a failed compare is a wrong answer, and so is
// a difference in the final read of all keys.
#pragma once

#include "bench/slot.h"

namespace minitx::bench {

struct KvOptions {
  uint32_t node_count = 0;  // Uses the first nodes; 0 means all.
  uint32_t nodes_per_update = 1;
  // Per client, over all nodes. Raised to what the depth needs, and lowered to what fits.
  uint32_t key_count = 256;
  double zipf_exponent = 0.8;
  uint64_t region_bytes = kScratchBytes;
  // Spaces the keys evenly over the region, instead of packing them at its start.
  bool spreads_keys = false;
};

std::unique_ptr<Workload> create_kv_workload(const KvOptions& options);

}  // namespace minitx::bench

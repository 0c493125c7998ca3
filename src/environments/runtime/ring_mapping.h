// The shared memory of a ring connection: one ring for each direction.
#pragma once

#include <memory>

#include "minitx/status.h"
#include "runtime/published_tag.h"
#include "runtime/shared_ring.h"

namespace minitx {

struct RingPair {
  PublishedTag ballot_tag;  // Only the creator reads it.
  // A PublishedReceipt, which only the creator writes. It resets the LSN before it changes the id.
  alignas(64) std::atomic<uint64_t> receipt_grant_id;
  std::atomic<uint64_t> receipt_lsn;
  SharedRing from_creator;
  SharedRing to_creator;
};

struct RingUnmapper {
  void operator()(RingPair* rings) const;
};
// The child of a fork does not inherit the mapping.
using RingMapping = std::unique_ptr<RingPair, RingUnmapper>;

// Creates the memory, which the peer cannot resize, and passes it over the Unix socket `socket`.
StatusOr<RingMapping> send_ring_memory(int socket);
// Returns a null mapping if nothing has arrived yet.
StatusOr<RingMapping> receive_ring_memory(int socket);

}  // namespace minitx

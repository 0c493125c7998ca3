// Identifies a membership. Its version cannot, since managers that have lost their state reuse it.
#pragma once

#include <xxhash.h>

#include "protocol/handshake.h"

namespace minitx {

inline uint64_t compute_membership_digest(const Membership& membership) {
  const Bytes encoded = encode(membership);
  return XXH3_64bits(encoded.data(), encoded.size());
}

}  // namespace minitx

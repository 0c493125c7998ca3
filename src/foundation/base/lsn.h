// Log sequence numbers.
#pragma once

#include <cstdint>

namespace minitx {

// Numbers the primaries of one node. The manager issues each ballot once, starting at 1.
using Ballot = uint32_t;

// The ballot in which a record was written (high 20 bits) and its index in that ballot (low 44
// bits). LSN order is log order, and no LSN is reused. Index 0 is the record that starts a ballot;
// LSN 0 precedes every record.
using Lsn = uint64_t;

inline constexpr int kLsnIndexBits = 44;
inline constexpr Ballot kMaxBallot = (Ballot{1} << (64 - kLsnIndexBits)) - 1;
inline constexpr uint64_t kMaxLsnIndex = (uint64_t{1} << kLsnIndexBits) - 1;

constexpr Lsn make_lsn(Ballot ballot, uint64_t index) {
  return (Lsn{ballot} << kLsnIndexBits) | index;
}
constexpr Ballot get_lsn_ballot(Lsn lsn) { return static_cast<Ballot>(lsn >> kLsnIndexBits); }
constexpr uint64_t get_lsn_index(Lsn lsn) { return lsn & kMaxLsnIndex; }

}  // namespace minitx

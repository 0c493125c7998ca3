// Vocabulary types and limits of the public API.
#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>

namespace minitx {

// Binary data. Neither type implies an encoding or a terminator.
using Bytes = std::string;
using ByteView = std::string_view;

using Duration = std::chrono::nanoseconds;
using NodeId = uint32_t;
// Identifies a minitransaction among all those of one client.
using TransactionId = uint64_t;
// Number of entries in the cluster's failure log.
using FailureEpoch = uint32_t;

inline constexpr uint32_t kMaxNodeCount = 4096;
inline constexpr uint64_t kMaxNodeBytes = uint64_t{1} << 40;
inline constexpr size_t kMaxItemCount = 65536;
// Limit on the sum of the lengths of a minitransaction's items.
inline constexpr size_t kMaxTransactionBytes = size_t{32} << 20;
// Limit on the sum of `count` over a minitransaction's allocate items.
inline constexpr size_t kMaxAllocatedBitCount = 65536;
// Limits on a minitransaction's indirect read items, and on the pointers of each.
inline constexpr size_t kMaxIndirectReadCount = 64;
inline constexpr size_t kMaxReadPointerCount = 16;

}  // namespace minitx

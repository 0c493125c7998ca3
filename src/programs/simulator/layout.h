// How the workload divides each node's address space, so that every byte that a client reads names
// the operations that produced it.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "minitx/types.h"
#include "simulated_env/random.h"

namespace minitx::simulator {

// Numbers the operations of a run from 1. It is also the value that an operation writes.
using OperationId = uint32_t;
// The writer of the initial zeros.
inline constexpr OperationId kInitialOperationId = 0;
inline constexpr OperationId kMaxOperationId = 2000;
// Written only by items that a later item of the same minitransaction overwrites.
inline constexpr uint32_t kOverwrittenValue = 0xfff;

enum class RegionKind : uint8_t {
  kNarrowRegisters,  // 12 bits each, so neighbors share a byte.
  kWideRegisters,    // A 12-bit value, repeated over many sectors.
  // An integer, then the last operation that reset it to zero.
  kCounters,  // Each add has its own power of two, so a sum names its adds.
  kMaxima,    // Likewise; each maximize has its own value.
  kBitmap,
  kReceipts,  // One per operation: 1 if it was applied here, then its allocation results.
};
inline constexpr size_t kRegionKindCount = 6;

inline constexpr uint32_t kAddsPerCounter = 64;
inline constexpr uint32_t kReceiptMarkerBytes = 8;
inline constexpr uint32_t kReceiptResultBytes = 2;
inline constexpr uint32_t kReceiptResultCount = 4;
// A receipt stores an allocated bit as kReceiptResultBase + bit_index * kReceiptResultScale.
inline constexpr uint64_t kReceiptResultBase = 7;
inline constexpr uint64_t kReceiptResultScale = 3;

struct CellRange {
  NodeId node_id = 0;
  RegionKind region = RegionKind::kNarrowRegisters;
  uint32_t first_cell = 0;
  uint32_t cell_count = 1;
};

struct MaskedBytes {
  Bytes data;
  // Empty if every bit is selected.
  Bytes mask;
};

// All nodes have the same layout.
class Layout {
 public:
  // Each node has `register_count` narrow registers.
  Layout(uint32_t register_count, Random& random);

  uint64_t get_node_bytes() const { return node_bytes_; }
  uint32_t get_cell_count(RegionKind region) const { return get_region(region).cell_count; }
  // These functions describe the whole bytes that hold `range`.
  uint64_t get_offset(const CellRange& range) const;
  uint64_t get_length(const CellRange& range) const;

  MaskedBytes encode_registers(const CellRange& range, std::span<const uint32_t> values) const;
  // Returns std::nullopt if a wide register mixes several values.
  std::optional<std::vector<uint32_t>> decode_registers(const CellRange& range,
                                                        ByteView data) const;

 private:
  struct Region {
    uint64_t offset;
    uint32_t cell_bits;
    uint32_t cell_count;
  };

  const Region& get_region(RegionKind region) const {
    return regions_[static_cast<size_t>(region)];
  }

  std::vector<Region> regions_;
  uint64_t node_bytes_ = 0;
};

// Returns the little-endian integer in `data`, which has at most 8 bytes.
uint64_t decode_integer(ByteView data);

}  // namespace minitx::simulator

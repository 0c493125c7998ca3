// The limits on items, checked by the client library and again by each participant.
#pragma once

#include <absl/container/inlined_vector.h>

#include "minitx/minitransaction.h"

namespace minitx {

constexpr bool is_read(ItemKind kind) {
  return kind == ItemKind::kRead || kind == ItemKind::kIndirectRead;
}
constexpr bool is_modification(ItemKind kind) {
  return kind != ItemKind::kCompare && !is_read(kind);
}

// Precondition: `mask` is empty, or as long as the other two.
inline bool is_compare_satisfied(ByteView expected, ByteView mask, ByteView actual) {
  if (mask.empty()) return actual == expected;
  char difference = 0;
  for (size_t index = 0; index < actual.size(); ++index) {
    difference |= (actual[index] ^ expected[index]) & mask[index];
  }
  return difference == 0;
}

// Validates the items of one minitransaction in turn. Every error is kInvalidArgument.
class ItemValidator {
 public:
  // Reads `kind`, `node_id`, `offset`, `length`, `operand` and `mask_length` of `item`.
  Status validate_item(const Minitransaction::Item& item, uint64_t node_bytes);

 private:
  size_t item_count_ = 0;
  uint64_t total_bytes_ = 0;
  uint64_t allocated_bit_count_ = 0;
};

// Checks the further rules for a minitransaction that has an indirect read item. It gets every item
// in turn, after an ItemValidator has accepted all.
class IndirectReadValidator {
 public:
  // Reads `kind`, `node_id`, `offset`, `length` and `operand` of `item`.
  Status validate_item(const Minitransaction::Item& item, ByteView data);

 private:
  size_t item_count_ = 0;
  size_t indirect_read_count_ = 0;
  NodeId node_id_ = 0;
  absl::InlinedVector<uint32_t, 16> read_lengths_;
};

}  // namespace minitx

// The limits on items, checked by the client library and again by each participant.
#pragma once

#include "minitx/minitransaction.h"

namespace minitx {

constexpr bool is_modification(ItemKind kind) {
  return kind != ItemKind::kCompare && kind != ItemKind::kRead;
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

}  // namespace minitx

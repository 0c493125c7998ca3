// The limits on items, checked by the client library and again by each participant.
#pragma once

#include <absl/container/inlined_vector.h>

#include <cstring>

#include "base/data_map.h"
#include "minitx/minitransaction.h"

namespace minitx {

constexpr bool is_read(ItemKind kind) {
  return kind == ItemKind::kRead || kind == ItemKind::kIndirectRead;
}
constexpr bool is_modification(ItemKind kind) {
  return kind != ItemKind::kCompare && !is_read(kind);
}

inline uint64_t load_item_word(const char* source) {
  uint64_t value = 0;
  std::memcpy(&value, source, sizeof(value));
  return value;
}

// Precondition: `mask` is empty, or as long as the other two.
inline bool is_compare_satisfied(ByteView expected, ByteView mask, ByteView actual) {
  if (actual.size() == sizeof(uint64_t)) {
    const uint64_t difference = load_item_word(actual.data()) ^ load_item_word(expected.data());
    return (mask.empty() ? difference : difference & load_item_word(mask.data())) == 0;
  }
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
  Status validate_item(const Minitransaction::Item& item, uint64_t node_bytes) {
    return accept_item(item, item.mask_length, node_bytes) ? Status()
                                                           : describe_rejection(item, node_bytes);
  }

  // The two halves of validate_item. `Item` is Minitransaction::Item or PrepareItem.
  template <typename Item>
  bool accept_item(const Item& item, uint64_t mask_length, uint64_t node_bytes) {
    ++item_count_;
    if (item.kind > ItemKind::kIndirectRead) return reject_item(Violation::kKind);
    if (item_count_ > kMaxItemCount) return reject_item(Violation::kItemCount);
    if (item.length == 0) return reject_item(Violation::kEmpty);
    if ((item.offset > node_bytes || item.length > node_bytes - item.offset) &&
        !is_data_map_read(item)) {
      return reject_item(Violation::kRange);
    }
    if (mask_length != 0 && mask_length != item.length) return reject_item(Violation::kMask);
    total_bytes_ += item.length;
    if (total_bytes_ > kMaxTransactionBytes) return reject_item(Violation::kTotalBytes);
    if (item.kind == ItemKind::kAllocate) {
      if (item.operand == 0 || item.operand > get_max_bit_count(item.length)) {
        return reject_item(Violation::kBitCount);
      }
      allocated_bit_count_ += item.operand;
    }
    return true;
  }
  Status describe_rejection(const Minitransaction::Item& item, uint64_t node_bytes) const;

 private:
  enum class Violation : uint8_t {
    kKind,
    kItemCount,
    kEmpty,
    kRange,
    kMask,
    kTotalBytes,
    kBitCount
  };

  bool reject_item(Violation violation) {
    violation_ = violation;
    return false;
  }
  uint64_t get_max_bit_count(uint64_t length) const {
    return std::min(length * 8, kMaxAllocatedBitCount - allocated_bit_count_);
  }

  Violation violation_ = Violation::kKind;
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

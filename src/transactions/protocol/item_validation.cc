#include "protocol/item_validation.h"

#include <array>

#include "base/data_map.h"
#include "base/errors.h"
#include "base/read_pointers.h"

namespace minitx {
namespace {

constexpr auto kItemKindNames = std::to_array<std::string_view>(
    {"compare", "read", "write", "add", "maximize", "allocate", "indirect read"});

}  // namespace

Status ItemValidator::describe_rejection(const Minitransaction::Item& item,
                                         uint64_t node_bytes) const {
  const size_t item_index = item_count_ - 1;
  const auto kind_index = static_cast<size_t>(item.kind);
  const auto reject = [&](std::string_view problem, const std::string& limit) {
    return make_error(StatusCode::kInvalidArgument,
                      "{} item {}: item_index={} node_id={} offset={} length={} {}",
                      kItemKindNames[kind_index], problem, item_index, item.node_id, item.offset,
                      item.length, limit);
  };
  switch (violation_) {
    case Violation::kKind:
      break;
    case Violation::kItemCount:
      return reject("exceeds the item limit", fmt::format("max_item_count={}", kMaxItemCount));
    case Violation::kEmpty:
      return reject("is empty", "min_length=1");
    case Violation::kRange:
      return reject("out of range", fmt::format("address_space_bytes={}", node_bytes));
    case Violation::kMask:
      return reject("has a mask of another length",
                    fmt::format("mask_length={}", item.mask_length));
    case Violation::kTotalBytes:
      return reject("exceeds the size limit", fmt::format("total_bytes={} max_transaction_bytes={}",
                                                          total_bytes_, kMaxTransactionBytes));
    case Violation::kBitCount:
      return reject("has an invalid count",
                    fmt::format("count={} min_count=1 max_count={}", item.operand,
                                get_max_bit_count(item.length)));
  }
  return make_error(StatusCode::kInvalidArgument, "unknown item kind: item_index={} kind={}",
                    item_index, kind_index);
}

Status IndirectReadValidator::validate_item(const Minitransaction::Item& item, ByteView data) {
  const size_t item_index = item_count_++;
  const auto reject = [&](std::string_view problem, const std::string& values) {
    return make_error(StatusCode::kInvalidArgument, "{}: item_index={} {}", problem, item_index,
                      values);
  };
  if (item_index == 0) node_id_ = item.node_id;
  if (item.node_id != node_id_) {
    return reject("a minitransaction with an indirect read item must have one node",
                  fmt::format("node_id={} first_node_id={}", item.node_id, node_id_));
  }
  if (is_modification(item.kind) || is_data_map_read(item)) {
    return reject("a minitransaction with an indirect read item may only read and compare bytes",
                  fmt::format("kind={}", kItemKindNames[static_cast<size_t>(item.kind)]));
  }
  if (item.kind == ItemKind::kIndirectRead) {
    if (++indirect_read_count_ > kMaxIndirectReadCount) {
      return reject("too many indirect read items",
                    fmt::format("max_indirect_read_count={}", kMaxIndirectReadCount));
    }
    if (item.operand == 0 || item.operand > kMaxReadPointerCount ||
        data.size() != item.operand * sizeof(ReadPointer)) {
      return reject("indirect read item has an invalid pointer count",
                    fmt::format("pointer_count={} min_pointer_count=1 max_pointer_count={}",
                                item.operand, kMaxReadPointerCount));
    }
    for (size_t index = 0; index < item.operand; ++index) {
      const ReadPointer pointer = get_read_pointer(data, index);
      const auto reject_pointer = [&](const std::string& values) {
        return reject("indirect read item has an invalid pointer",
                      fmt::format("pointer_index={} {}", index, values));
      };
      if (pointer.read_index >= read_lengths_.size()) {
        return reject_pointer(fmt::format("read_index={} earlier_read_count={}", pointer.read_index,
                                          read_lengths_.size()));
      }
      if (pointer.mask == 0) return reject_pointer("mask=0 min_mask=1");
      if (pointer.data_offset + get_pointer_width(pointer) > read_lengths_[pointer.read_index]) {
        return reject_pointer(fmt::format("data_offset={} width={} read_length={}",
                                          pointer.data_offset, get_pointer_width(pointer),
                                          read_lengths_[pointer.read_index]));
      }
    }
  }
  if (is_read(item.kind)) read_lengths_.push_back(static_cast<uint32_t>(item.length));
  return {};
}

}  // namespace minitx

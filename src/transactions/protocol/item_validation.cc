#include "protocol/item_validation.h"

#include <array>

#include "base/data_map.h"
#include "base/errors.h"

namespace minitx {
namespace {

constexpr auto kItemKindNames =
    std::to_array<std::string_view>({"compare", "read", "write", "add", "maximize", "allocate"});

}  // namespace

Status ItemValidator::validate_item(const Minitransaction::Item& item, uint64_t node_bytes) {
  const size_t item_index = item_count_++;
  const auto kind_index = static_cast<size_t>(item.kind);
  if (kind_index >= kItemKindNames.size()) {
    return make_error(StatusCode::kInvalidArgument, "unknown item kind: item_index={} kind={}",
                      item_index, kind_index);
  }
  const auto reject = [&](std::string_view problem, const std::string& limit) {
    return make_error(StatusCode::kInvalidArgument,
                      "{} item {}: item_index={} node_id={} offset={} length={} {}",
                      kItemKindNames[kind_index], problem, item_index, item.node_id, item.offset,
                      item.length, limit);
  };
  if (item_count_ > kMaxItemCount) {
    return reject("exceeds the item limit", fmt::format("max_item_count={}", kMaxItemCount));
  }
  if (item.length == 0) return reject("is empty", "min_length=1");
  if ((item.offset > node_bytes || item.length > node_bytes - item.offset) &&
      !is_data_map_read(item)) {
    return reject("out of range", fmt::format("address_space_bytes={}", node_bytes));
  }
  if (item.mask_length != 0 && item.mask_length != item.length) {
    return reject("has a mask of another length", fmt::format("mask_length={}", item.mask_length));
  }
  total_bytes_ += item.length;
  if (total_bytes_ > kMaxTransactionBytes) {
    return reject("exceeds the size limit", fmt::format("total_bytes={} max_transaction_bytes={}",
                                                        total_bytes_, kMaxTransactionBytes));
  }
  if (item.kind == ItemKind::kAllocate) {
    const uint64_t max_count =
        std::min(item.length * 8, kMaxAllocatedBitCount - allocated_bit_count_);
    if (item.operand == 0 || item.operand > max_count) {
      return reject("has an invalid count",
                    fmt::format("count={} min_count=1 max_count={}", item.operand, max_count));
    }
    allocated_bit_count_ += item.operand;
  }
  return {};
}

}  // namespace minitx

#include "coordinator/transaction_plan.h"

#include <algorithm>
#include <array>
#include <numeric>
#include <utility>

#include "base/errors.h"
#include "base/zero_runs.h"
#include "protocol/item_validation.h"

namespace minitx {
namespace {

// Returns the number of bytes that a successful reply has for `item`. Consumes the bit of an
// indirect read in `skipped_reads`.
uint64_t get_result_length(const Minitransaction::Item& item, uint64_t& skipped_reads) {
  if (item.kind != ItemKind::kIndirectRead) return item.kind == ItemKind::kRead ? item.length : 0;
  return std::exchange(skipped_reads, skipped_reads >> 1) % 2 == 0 ? item.length : 0;
}

}  // namespace

Status TransactionPlan::assign_transaction(const Minitransaction& transaction,
                                           std::span<const NodeConfig> nodes) {
  const std::vector<Minitransaction::Item>& items = transaction.get_items();
  ItemValidator validator;
  size_t reference_count = 0;
  for (size_t index = 0; index < items.size(); ++index) {
    if (items[index].node_id >= nodes.size()) {
      return make_error(StatusCode::kInvalidArgument,
                        "item names an unknown node: item_index={} node_id={} node_count={}", index,
                        items[index].node_id, nodes.size());
    }
    MINITX_RETURN_IF_ERROR(
        validator.validate_item(items[index], nodes[items[index].node_id].size_bytes));
    reference_count += items[index].reference_count;
  }
  if (reference_count > kMaxAllocatedBitCount) {
    return make_error(StatusCode::kInvalidArgument,
                      "too many allocation references: reference_count={} max_reference_count={}",
                      reference_count, kMaxAllocatedBitCount);
  }
  transaction_ = transaction;
  assign_shares();
  for (size_t index = 0; reference_count > 0 && index < items.size(); ++index) {
    MINITX_RETURN_IF_ERROR(validate_references(index));
  }
  if (!has_indirect_read_) return {};
  IndirectReadValidator indirect_read_validator;
  for (const Minitransaction::Item& item : items) {
    MINITX_RETURN_IF_ERROR(indirect_read_validator.validate_item(item, transaction.get_data(item)));
  }
  return {};
}

TransactionPlan TransactionPlan::create_empty_plan(NodeId node_id) {
  TransactionPlan plan;
  plan.shares_.push_back({.node_id = node_id});
  return plan;
}

TransactionPlan TransactionPlan::convert_compares(ItemKind kind) const {
  TransactionPlan plan;
  for (const Minitransaction::Item& item : transaction_.get_items()) {
    if (item.kind != ItemKind::kCompare) continue;
    if (kind == ItemKind::kRead) {
      plan.transaction_.read(item.node_id, item.offset, item.length);
    } else {
      plan.transaction_.compare(item.node_id, item.offset, transaction_.get_data(item),
                                transaction_.get_mask(item));
    }
  }
  plan.assign_shares();
  return plan;
}

TransactionPlan TransactionPlan::create_failure_check(const FailedCompare& failure) const {
  const Minitransaction::Item& failed_item = get_compare(failure.index);
  const ByteView expected = transaction_.get_data(failed_item);
  const ByteView mask = transaction_.get_mask(failed_item);
  size_t byte_index = 0;
  while (byte_index < expected.size() && ((expected[byte_index] ^ failure.actual[byte_index]) &
                                          (mask.empty() ? '\xff' : mask[byte_index])) == 0) {
    ++byte_index;
  }
  // Only a malformed reply reports a failure with matching bytes.
  if (byte_index == expected.size()) return create_empty_plan(failed_item.node_id);
  TransactionPlan plan;
  for (const Minitransaction::Item& item : transaction_.get_items()) {
    if (item.node_id != failed_item.node_id) continue;
    if (item.kind == ItemKind::kAllocate) {
      plan.transaction_.allocate(item.node_id, item.offset, item.length, item.operand);
    } else if (item.kind == ItemKind::kCompare) {
      plan.transaction_.compare(item.node_id, item.offset, transaction_.get_data(item),
                                transaction_.get_mask(item));
    }
  }
  plan.transaction_.compare(failed_item.node_id, failed_item.offset + byte_index,
                            ByteView(failure.actual).substr(byte_index, 1));
  plan.assign_shares();
  return plan;
}

const Minitransaction::Item& TransactionPlan::get_compare(uint32_t compare_index) const {
  const std::vector<Minitransaction::Item>& items = transaction_.get_items();
  size_t index = compare_index;
  while (items[index].kind != ItemKind::kCompare || kind_indexes_[index] != compare_index) ++index;
  return items[index];
}

void TransactionPlan::assign_shares() {
  const std::vector<Minitransaction::Item>& items = transaction_.get_items();
  std::array<uint32_t, static_cast<size_t>(ItemKind::kAllocate) + 1> kind_counts{};
  kind_indexes_.clear();
  total_bytes_ = 0;
  is_update_ = false;
  has_indirect_read_ = false;
  for (const Minitransaction::Item& item : items) {
    const ItemKind kind = is_read(item.kind) ? ItemKind::kRead : item.kind;
    kind_indexes_.push_back(kind_counts[static_cast<size_t>(kind)]++);
    has_indirect_read_ |= kind != item.kind;
    total_bytes_ += item.length;
    is_update_ = is_update_ || is_modification(item.kind);
  }
  read_count_ = kind_counts[static_cast<size_t>(ItemKind::kRead)];
  allocations_.resize(kind_counts[static_cast<size_t>(ItemKind::kAllocate)]);

  sorted_indexes_.resize(items.size());
  std::iota(sorted_indexes_.begin(), sorted_indexes_.end(), 0);
  std::sort(sorted_indexes_.begin(), sorted_indexes_.end(), [&](uint32_t left, uint32_t right) {
    return std::pair(items[left].node_id, left) < std::pair(items[right].node_id, right);
  });
  shares_.clear();
  for (uint32_t position = 0; position < items.size(); ++position) {
    const Minitransaction::Item& item = items[sorted_indexes_[position]];
    if (shares_.empty() || shares_.back().node_id != item.node_id) {
      shares_.push_back({.node_id = item.node_id, .begin = position});
    }
    Share& share = shares_.back();
    share.end = position + 1;
    if (is_read(item.kind)) share.read_bytes += item.length;
    if (item.kind == ItemKind::kAllocate) {
      const auto count = static_cast<uint32_t>(item.operand);
      allocations_[kind_indexes_[sorted_indexes_[position]]] = {
          static_cast<uint32_t>(shares_.size() - 1), share.allocated_bit_count, count};
      share.allocated_bit_count += count;
    }
  }
}

Status TransactionPlan::validate_references(size_t item_index) const {
  const Minitransaction::Item& item = transaction_.get_items()[item_index];
  const auto reject = [&](const std::string& values) {
    return make_error(StatusCode::kInvalidArgument,
                      "write item has an invalid allocation reference: item_index={} {}",
                      item_index, values);
  };
  for (const AllocationReference& reference : transaction_.get_references(item)) {
    if (reference.allocate_index >= allocations_.size()) {
      return reject(fmt::format("allocate_index={} allocate_item_count={}",
                                reference.allocate_index, allocations_.size()));
    }
    const uint32_t count = allocations_[reference.allocate_index].count;
    if (reference.result_index >= count) {
      return reject(fmt::format("result_index={} count={}", reference.result_index, count));
    }
    if (reference.width == 0 || reference.width > sizeof(uint64_t)) {
      return reject(fmt::format("width={} min_width=1 max_width=8", reference.width));
    }
    if (uint64_t{reference.data_offset} + reference.width > item.length) {
      return reject(fmt::format("data_offset={} width={} length={}", reference.data_offset,
                                reference.width, item.length));
    }
  }
  return {};
}

void TransactionPlan::fill_prepare(const Share& share, Prepare& prepare) const {
  prepare.items.clear();
  prepare.substitutions.clear();
  for (uint32_t position = share.begin; position < share.end; ++position) {
    const Minitransaction::Item& item = transaction_.get_items()[sorted_indexes_[position]];
    prepare.items.push_back({item.kind, item.offset, static_cast<uint32_t>(item.length),
                             item.operand, transaction_.get_data(item),
                             transaction_.get_mask(item)});
    for (const AllocationReference& reference : transaction_.get_references(item)) {
      const Allocation& allocation = allocations_[reference.allocate_index];
      prepare.substitutions.push_back(
          {position - share.begin, reference.data_offset, reference.width, allocation.share_index,
           allocation.position + reference.result_index, reference.base, reference.scale});
    }
  }
}

bool TransactionPlan::fill_success(std::span<Bytes> read_data, uint64_t skipped_reads,
                                   std::span<const VoteSummary> votes,
                                   TransactionResult& result) const {
  result.committed = true;
  if (skipped_reads != 0 && !has_indirect_read_) return false;
  result.reads.resize(read_count_);
  for (size_t share_index = 0; share_index < shares_.size(); ++share_index) {
    const Share& share = shares_[share_index];
    if (votes[share_index].allocations.size() != share.allocated_bit_count) return false;
    uint64_t read_bytes = share.read_bytes;
    if (uint64_t remaining_bits = skipped_reads; remaining_bits != 0) {
      read_bytes = 0;
      for (const Minitransaction::Item& item : transaction_.get_items()) {
        read_bytes += get_result_length(item, remaining_bits);
      }
    }
    const bool is_packed = read_data[share_index].size() != read_bytes;
    Bytes unpacked;
    if (is_packed && !unpack_zero_runs(read_data[share_index], read_bytes, unpacked)) return false;
    Bytes& data = is_packed ? unpacked : read_data[share_index];
    size_t data_position = 0;
    for (uint32_t position = share.begin; data_position < read_bytes; ++position) {
      const Minitransaction::Item& item = transaction_.get_items()[sorted_indexes_[position]];
      const uint64_t length = get_result_length(item, skipped_reads);
      if (length == 0) continue;
      Bytes& read = result.reads[kind_indexes_[sorted_indexes_[position]]];
      if (length == read_bytes) {
        read.swap(data);
      } else {
        read.assign(data, data_position, length);
      }
      data_position += length;
    }
  }
  for (const Allocation& allocation : allocations_) {
    const auto first = votes[allocation.share_index].allocations.begin() + allocation.position;
    result.allocations.emplace_back(first, first + allocation.count);
  }
  return true;
}

bool TransactionPlan::fill_failure(const Share& share, const Reply& reply,
                                   TransactionResult& result) const {
  const auto get_item = [&](uint32_t position) -> const Minitransaction::Item& {
    return transaction_.get_items()[sorted_indexes_[share.begin + position]];
  };
  uint64_t compare_bytes = 0;
  for (const uint32_t position : reply.failed_positions) {
    if (position >= share.end - share.begin) return false;
    if (get_item(position).kind == ItemKind::kCompare) {
      compare_bytes += get_item(position).length;
    } else if (get_item(position).kind != ItemKind::kAllocate) {
      return false;
    }
  }
  Bytes unpacked;
  ByteView data = reply.data;
  if (data.size() != compare_bytes) {
    if (!unpack_zero_runs(data, compare_bytes, unpacked)) return false;
    data = unpacked;
  }
  for (const uint32_t position : reply.failed_positions) {
    const uint32_t kind_index = kind_indexes_[sorted_indexes_[share.begin + position]];
    const Minitransaction::Item& item = get_item(position);
    if (item.kind == ItemKind::kAllocate) {
      result.failed_allocations.push_back(kind_index);
    } else {
      result.failed_compares.push_back({kind_index, Bytes(data.substr(0, item.length))});
      data.remove_prefix(item.length);
    }
  }
  return true;
}

}  // namespace minitx

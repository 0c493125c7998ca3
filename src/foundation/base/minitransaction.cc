#include "minitx/minitransaction.h"

#include <functional>

namespace minitx {
namespace {

// `data` and `mask` may point into `buffer`.
void append_data_and_mask(Bytes& buffer, ByteView data, ByteView mask) {
  const std::less<> is_before;
  if (is_before(mask.data(), buffer.data()) ||
      !is_before(mask.data(), buffer.data() + buffer.size())) {
    buffer.append(data).append(mask);
    return;
  }
  const size_t mask_position = mask.data() - buffer.data();
  buffer.append(data).append(buffer, mask_position, mask.size());
}

}  // namespace

Minitransaction& Minitransaction::append_item(ItemKind kind, NodeId node_id, uint64_t offset,
                                              uint64_t length, uint64_t operand) {
  items_.push_back({.kind = kind,
                    .node_id = node_id,
                    .offset = offset,
                    .length = length,
                    .operand = operand,
                    .data_position = data_.size(),
                    .mask_length = 0,
                    .reference_position = static_cast<uint32_t>(references_.size()),
                    .reference_count = 0});
  return *this;
}

Minitransaction& Minitransaction::compare(NodeId node_id, uint64_t offset, ByteView expected,
                                          ByteView mask) {
  append_item(ItemKind::kCompare, node_id, offset, expected.size(), 0);
  items_.back().mask_length = mask.size();
  append_data_and_mask(data_, expected, mask);
  return *this;
}

Minitransaction& Minitransaction::read(NodeId node_id, uint64_t offset, uint64_t length) {
  return append_item(ItemKind::kRead, node_id, offset, length, 0);
}

Minitransaction& Minitransaction::read_indirect(NodeId node_id,
                                                std::span<const ReadPointer> pointers,
                                                uint64_t length) {
  append_item(ItemKind::kIndirectRead, node_id, 0, length, pointers.size());
  data_.append(reinterpret_cast<const char*>(pointers.data()), pointers.size_bytes());
  return *this;
}

Minitransaction& Minitransaction::write(NodeId node_id, uint64_t offset, ByteView data,
                                        ByteView mask,
                                        std::span<const AllocationReference> references) {
  append_item(ItemKind::kWrite, node_id, offset, data.size(), 0);
  items_.back().mask_length = mask.size();
  items_.back().reference_count = static_cast<uint32_t>(references.size());
  append_data_and_mask(data_, data, mask);
  // `references` may point into references_.
  const std::vector<AllocationReference> copies(references.begin(), references.end());
  references_.insert(references_.end(), copies.begin(), copies.end());
  return *this;
}

Minitransaction& Minitransaction::add(NodeId node_id, uint64_t offset, int64_t delta) {
  return append_item(ItemKind::kAdd, node_id, offset, sizeof(delta), static_cast<uint64_t>(delta));
}

Minitransaction& Minitransaction::maximize(NodeId node_id, uint64_t offset, uint64_t value) {
  return append_item(ItemKind::kMaximize, node_id, offset, sizeof(value), value);
}

Minitransaction& Minitransaction::allocate(NodeId node_id, uint64_t offset, uint64_t length,
                                           uint64_t count) {
  return append_item(ItemKind::kAllocate, node_id, offset, length, count);
}

void Minitransaction::clear() {
  items_.clear();
  data_.clear();
  references_.clear();
}

ByteView Minitransaction::get_data(const Item& item) const {
  if (item.kind == ItemKind::kIndirectRead)
    return {data_.data() + item.data_position, item.operand * sizeof(ReadPointer)};
  if (item.kind != ItemKind::kCompare && item.kind != ItemKind::kWrite) return {};
  return {data_.data() + item.data_position, item.length};
}

ByteView Minitransaction::get_mask(const Item& item) const {
  if (item.mask_length == 0) return {};
  return {data_.data() + item.data_position + item.length, item.mask_length};
}

std::span<const AllocationReference> Minitransaction::get_references(const Item& item) const {
  return std::span(references_).subspan(item.reference_position, item.reference_count);
}

}  // namespace minitx

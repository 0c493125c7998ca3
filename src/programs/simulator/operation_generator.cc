#include "simulator/operation_generator.h"

#include <algorithm>

#include "base/codec.h"

namespace minitx::simulator {
namespace {

constexpr uint32_t kMaxAllocateAccessCount = 2;
constexpr uint32_t kMaxBitsPerAllocation = kReceiptResultCount / kMaxAllocateAccessCount;
constexpr uint32_t kMaxCellsPerAccess = 4;
constexpr uint64_t kNarrowRegisterPairBytes = 3;

}  // namespace

void OperationGenerator::generate_operation(Operation& operation, bool is_reader,
                                            std::vector<Access>& possible_frees) {
  const bool is_read_only = is_reader || random_.draw_chance(mix_.read_only_probability);
  const bool is_multi_node = random_.draw_chance(mix_.multi_node_probability);
  const NodeId first_node_id = draw_node_id();
  const size_t access_count = random_.draw_integer(is_multi_node ? 2 : 1, mix_.max_access_count);
  while (operation.accesses.size() < access_count) {
    AccessKind kind = random_.draw_element(mix_.access_kinds);
    if (is_read_only && kind != AccessKind::kCompare) kind = AccessKind::kRead;
    if (kind == AccessKind::kFree && !possible_frees.empty()) {
      operation.accesses.push_back(possible_frees.back());
      possible_frees.pop_back();
    } else {
      append_access(operation, kind, is_multi_node ? draw_node_id() : first_node_id);
      if (kind == AccessKind::kCompare && !is_read_only && random_.draw_chance(0.8)) {
        operation.accesses.push_back({AccessKind::kWrite, operation.accesses.back().range});
      }
    }
  }
  if (is_read_only && !is_multi_node && operation.id % 2 == 0) make_last_read_indirect(operation);
  operation.result_node_id = is_multi_node ? draw_node_id() : first_node_id;
  assign_receipts(operation);
  if (random_.draw_chance(mix_.early_probability)) operation.options.ack = Acknowledgment::kEarly;
  operation.options.timeout = random_.draw_chance(mix_.short_timeout_probability)
                                  ? random_.draw_duration({10us, 3ms})
                                  : random_.draw_choice<Duration>({30ms, 300ms, 3s});
}

void OperationGenerator::generate_retry(Operation& operation, const Operation& failed) {
  for (const Access& access : failed.accesses) {
    if (access.kind == AccessKind::kCompare) {
      operation.accesses.push_back(make_compare(access.range));
    } else if (is_register_region(access.range.region)) {
      operation.accesses.push_back({access.kind, access.range});
    }
  }
  assign_receipts(operation);
  operation.options = failed.options;
}

void generate_final_read(const Layout& layout, uint32_t node_count, Operation& operation) {
  for (NodeId node_id = 0; node_id < node_count; ++node_id) {
    for (size_t index = 0; index < kRegionKindCount; ++index) {
      const auto region = static_cast<RegionKind>(index);
      const uint32_t cell_count =
          region == RegionKind::kReceipts ? operation.id + 1 : layout.get_cell_count(region);
      operation.accesses.push_back({AccessKind::kRead, {node_id, region, 0, cell_count}});
    }
  }
}

Minitransaction OperationGenerator::build_minitransaction(const Operation& operation) {
  Minitransaction transaction;
  uint32_t read_count = 0;
  for (const Access& access : operation.accesses) {
    const NodeId node_id = access.range.node_id;
    const uint64_t offset = layout_.get_offset(access.range);
    switch (access.kind) {
      case AccessKind::kRead:
        if (access.operand == 0) {
          transaction.read(node_id, offset, layout_.get_length(access.range));
        } else {
          const ReadPointer pointer = {read_count - 1, 0, access.operand,
                                       offset - kNarrowRegisterPairBytes, kNarrowRegisterPairBytes};
          transaction.read_indirect(node_id, pointer, layout_.get_length(access.range));
        }
        ++read_count;
        break;
      case AccessKind::kCompare: {
        const MaskedBytes bytes = layout_.encode_registers(access.range, access.expected_values);
        transaction.compare(node_id, offset, bytes.data, bytes.mask);
        break;
      }
      case AccessKind::kWrite:
        if (random_.draw_chance(0.1)) append_write(transaction, access.range, kOverwrittenValue);
        append_write(transaction, access.range, operation.id);
        break;
      case AccessKind::kAdd:
        transaction.add(node_id, offset, static_cast<int64_t>(access.operand));
        break;
      case AccessKind::kMaximize:
        transaction.maximize(node_id, offset, access.operand);
        break;
      case AccessKind::kReset:
        transaction.write(node_id, offset, encode(uint64_t{0}, uint64_t{operation.id}));
        break;
      case AccessKind::kAllocate:
        transaction.allocate(node_id, offset, layout_.get_length(access.range), access.operand);
        break;
      case AccessKind::kFree:
        transaction.write(node_id, offset, Bytes(1, '\0'),
                          Bytes(1, static_cast<char>(1U << access.range.first_cell % 8)));
        break;
    }
  }
  append_receipts(transaction, operation);
  return transaction;
}

void OperationGenerator::learn_values(const Operation& operation) {
  for (const auto& [access, data] : get_shown_bytes(operation)) {
    if (!is_register_region(access->range.region)) continue;
    const auto values = layout_.decode_registers(access->range, data);
    for (uint32_t index = 0; values && index < values->size(); ++index) {
      get_known_value(access->range, index) = (*values)[index];
    }
  }
  if (!operation.is_committed()) return;
  for (const Access* access : find_accesses(operation, AccessKind::kWrite)) {
    for (uint32_t index = 0; index < access->range.cell_count; ++index) {
      get_known_value(access->range, index) = operation.id;
    }
  }
}

// Appends a read if an access of `kind` is not possible.
void OperationGenerator::append_access(Operation& operation, AccessKind kind, NodeId node_id) {
  uint32_t& add_count = add_counts_[node_id];
  Access access{kind};
  const bool has_reset = !find_accesses(operation, AccessKind::kReset).empty();
  if (kind == AccessKind::kCompare) {
    access = make_compare(draw_registers(node_id));
  } else if (kind == AccessKind::kWrite) {
    access.range = draw_registers(node_id);
    if (random_.draw_chance(0.5)) operation.accesses.push_back({AccessKind::kRead, access.range});
  } else if (kind == AccessKind::kAdd && !has_reset &&
             add_count + 1 < layout_.get_cell_count(RegionKind::kCounters) * kAddsPerCounter) {
    access.range = {node_id, RegionKind::kCounters, add_count / kAddsPerCounter};
    access.operand = random_.draw_choice({uint64_t{1}, ~uint64_t{0}})
                     << add_count++ % kAddsPerCounter;
  } else if (kind == AccessKind::kReset && find_accesses(operation, AccessKind::kAdd).empty() &&
             find_accesses(operation, AccessKind::kMaximize).empty()) {
    // Not beside an add or a maximize: the checker knows no order within an operation.
    access.range = random_.draw_chance(0.5)
                       ? CellRange{node_id, RegionKind::kCounters, add_count / kAddsPerCounter}
                       : CellRange{node_id, RegionKind::kMaxima};
  } else if (kind == AccessKind::kMaximize && !has_reset) {
    access.range = draw_cells(node_id, RegionKind::kMaxima);
    access.range.cell_count = 1;
    // Unique, and only roughly increasing.
    ++maximize_count_;
    access.operand = (maximize_count_ + random_.draw_index(8)) << 32 | maximize_count_;
  } else if (kind == AccessKind::kAllocate &&
             find_accesses(operation, kind).size() < kMaxAllocateAccessCount) {
    access.range = draw_cells(node_id, RegionKind::kBitmap);
    access.operand = random_.draw_integer(1, kMaxBitsPerAllocation);
  } else {
    access = {AccessKind::kRead, draw_read_range(node_id)};
  }
  operation.accesses.push_back(std::move(access));
}

void OperationGenerator::make_last_read_indirect(Operation& operation) const {
  Access& read = operation.accesses.back();
  if (read.kind != AccessKind::kRead) return;
  const CellRange range = read.range;
  const bool can_move =
      range.region == RegionKind::kNarrowRegisters &&
      range.first_cell + range.cell_count + 4 <= layout_.get_cell_count(range.region);
  read.operand = can_move ? 3 : 1;
  operation.accesses.insert(operation.accesses.end() - 1, {AccessKind::kRead, {range.node_id}});
}

void OperationGenerator::assign_receipts(Operation& operation) {
  for (const Access& access : operation.accesses) {
    if (access.kind == AccessKind::kRead || access.kind == AccessKind::kCompare) continue;
    operation.receipt_node_ids.insert(access.range.node_id);
    if (access.kind == AccessKind::kAllocate) {
      operation.receipt_node_ids.insert(operation.result_node_id);
    }
  }
}

void OperationGenerator::append_write(Minitransaction& transaction, const CellRange& range,
                                      uint32_t value) const {
  const MaskedBytes bytes = layout_.encode_registers(range, std::vector(range.cell_count, value));
  transaction.write(range.node_id, layout_.get_offset(range), bytes.data, bytes.mask);
}

void OperationGenerator::append_receipts(Minitransaction& transaction, const Operation& operation) {
  const uint64_t offset = layout_.get_offset({0, RegionKind::kReceipts, operation.id});
  for (const NodeId node_id : operation.receipt_node_ids) {
    // An add shows a second application; a write keeps some minitransactions free of adds.
    if (random_.draw_chance(0.7)) {
      transaction.add(node_id, offset, 1);
    } else {
      transaction.write(node_id, offset, encode(uint64_t{1}));
    }
  }
  std::vector<AllocationReference> references;
  uint32_t allocate_index = 0;
  for (const Access* access : find_accesses(operation, AccessKind::kAllocate)) {
    for (uint32_t result_index = 0; result_index < access->operand; ++result_index) {
      references.push_back({allocate_index, result_index,
                            static_cast<uint32_t>(references.size() * kReceiptResultBytes),
                            kReceiptResultBytes, kReceiptResultBase, kReceiptResultScale});
    }
    ++allocate_index;
  }
  if (references.empty()) return;
  transaction.write(operation.result_node_id, offset + kReceiptMarkerBytes,
                    Bytes(references.size() * kReceiptResultBytes, '\0'), {}, references);
}

CellRange OperationGenerator::draw_cells(NodeId node_id, RegionKind region) {
  // A bitmap range consists of whole bytes.
  const uint32_t unit = region == RegionKind::kBitmap ? 8 : 1;
  const uint32_t unit_count = layout_.get_cell_count(region) / unit;
  const uint32_t first_unit = random_.draw_index(unit_count);
  const uint32_t max_length = std::min(unit_count - first_unit, kMaxCellsPerAccess);
  const uint32_t length = random_.draw_chance(0.5) ? 1 : random_.draw_integer(1, max_length);
  return {node_id, region, first_unit * unit, length * unit};
}

CellRange OperationGenerator::draw_registers(NodeId node_id) {
  return draw_cells(node_id, random_.draw_chance(0.15) ? RegionKind::kWideRegisters
                                                       : RegionKind::kNarrowRegisters);
}

CellRange OperationGenerator::draw_read_range(NodeId node_id) {
  switch (random_.draw_element(mix_.access_kinds)) {
    case AccessKind::kAdd:
      return {node_id, RegionKind::kCounters, add_counts_[node_id] / kAddsPerCounter};
    case AccessKind::kMaximize:
      return draw_cells(node_id, RegionKind::kMaxima);
    case AccessKind::kAllocate:
      return draw_cells(node_id, RegionKind::kBitmap);
    default:
      return draw_registers(node_id);
  }
}

Access OperationGenerator::make_compare(const CellRange& range) {
  Access access{AccessKind::kCompare, range};
  for (uint32_t index = 0; index < range.cell_count; ++index) {
    access.expected_values.push_back(get_known_value(range, index));
  }
  return access;
}

uint32_t& OperationGenerator::get_known_value(const CellRange& range, uint32_t index) {
  return known_values_[{range.node_id, range.region, range.first_cell + index}];
}

std::vector<ShownBytes> get_shown_bytes(const Operation& operation) {
  std::vector<ShownBytes> shown;
  const auto reads = find_accesses(operation, AccessKind::kRead);
  for (size_t index = 0; index < operation.result->reads.size(); ++index) {
    shown.push_back({reads[index], operation.result->reads[index]});
  }
  const auto compares = find_accesses(operation, AccessKind::kCompare);
  for (const FailedCompare& compare : operation.result->failed_compares) {
    shown.push_back({compares[compare.index], compare.actual});
  }
  return shown;
}

void resolve_indirect_read(Operation& operation) {
  Access& access = operation.accesses.back();
  std::vector<Bytes>& reads = operation.result->reads;
  if (access.kind != AccessKind::kRead || access.operand == 0 || reads.size() < 2) return;
  const uint64_t value = decode_integer(reads[reads.size() - 2].substr(0, 1)) & access.operand;
  if (value == 0) {
    operation.accesses.pop_back();
    if (reads.back().empty()) reads.pop_back();
    return;
  }
  access.range.first_cell += 2 * (value - 1);
  access.operand = 0;
}

std::vector<const Access*> find_accesses(const Operation& operation, AccessKind kind) {
  std::vector<const Access*> accesses;
  for (const Access& access : operation.accesses) {
    if (access.kind == kind) accesses.push_back(&access);
  }
  return accesses;
}

}  // namespace minitx::simulator

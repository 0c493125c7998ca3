// Random minitransactions over a Layout.
#pragma once

#include <map>
#include <tuple>
#include <vector>

#include "simulator/history.h"

namespace minitx::simulator {

struct OperationMix {
  // Drawn uniformly; an element may repeat.
  std::vector<AccessKind> access_kinds;
  uint32_t max_access_count = 4;
  double read_only_probability = 0.25;
  double multi_node_probability = 0.5;
  double early_probability = 0.5;
  double short_timeout_probability = 0.05;
};

class OperationGenerator {
 public:
  OperationGenerator(const Layout& layout, const OperationMix& mix, uint32_t node_count,
                     Random& random)
      : layout_(layout), mix_(mix), random_(random), add_counts_(node_count) {}

  // Sets the accesses, receipts and options of `operation`. Each element of `possible_frees` that
  // it uses is removed. A reader submits no update.
  void generate_operation(Operation& operation, bool is_reader,
                          std::vector<Access>& possible_frees);
  // Repeats the register accesses of `failed`, with the latest known values as expected values.
  void generate_retry(Operation& operation, const Operation& failed);
  Minitransaction build_minitransaction(const Operation& operation);
  // Remembers the register values that the result of `operation` shows, for later compares.
  void learn_values(const Operation& operation);

 private:
  void append_access(Operation& operation, AccessKind kind, NodeId node_id);
  void make_last_read_indirect(Operation& operation) const;
  void assign_receipts(Operation& operation);
  void append_write(Minitransaction& transaction, const CellRange& range, uint32_t value) const;
  void append_receipts(Minitransaction& transaction, const Operation& operation);
  CellRange draw_cells(NodeId node_id, RegionKind region);
  CellRange draw_registers(NodeId node_id);
  CellRange draw_read_range(NodeId node_id);
  Access make_compare(const CellRange& range);
  uint32_t& get_known_value(const CellRange& range, uint32_t index);
  NodeId draw_node_id() { return random_.draw_index(add_counts_.size()); }

  const Layout& layout_;
  const OperationMix& mix_;
  Random& random_;
  // By node id.
  std::vector<uint32_t> add_counts_;
  uint64_t maximize_count_ = 0;
  std::map<std::tuple<NodeId, RegionKind, uint32_t>, uint32_t> known_values_;
};

// The bytes that a client got for a read item or a failed compare item.
struct ShownBytes {
  const Access* access;
  ByteView data;
};

// Precondition: operation.is_acknowledged(), and the result has the shape of its items.
std::vector<ShownBytes> get_shown_bytes(const Operation& operation);

// The last access of an operation may be an indirect read, whose operand masks a pointer in the
// read before it. A value v moves its range by 2 * (v - 1) cells. This turns it into the plain read
// that a committed result implies, or removes it if it was rightly skipped.
void resolve_indirect_read(Operation& operation);

// Returns the accesses of `kind`, in item order.
std::vector<const Access*> find_accesses(const Operation& operation, AccessKind kind);

inline bool is_register_region(RegionKind region) {
  return region == RegionKind::kNarrowRegisters || region == RegionKind::kWideRegisters;
}

// Adds a read of every region, and of the receipts up to that of `operation`.
void generate_final_read(const Layout& layout, uint32_t node_count, Operation& operation);

}  // namespace minitx::simulator

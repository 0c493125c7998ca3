// Checks what clients were told about each operation against the receipts in the final read:
// atomicity (P1, P5), durability (P3), and rollback (P4).
#pragma once

#include <vector>

#include "simulator/history.h"

namespace minitx::simulator {

struct Outcome {
  // An update: its writes are in the final state. Any other acknowledged operation: no rollback can
  // have invalidated what it read.
  bool has_survived = false;
  // For a surviving update: the bit indexes of each allocate access, within its range.
  std::vector<std::vector<uint64_t>> allocations;
};

// Returns how often the final read shows operation `id` as applied on `node_id`.
uint64_t get_receipt_marker(const Layout& layout, const History& history, NodeId node_id,
                            OperationId id);

// Checks that the result of the acknowledged `operation` matches its items.
Status check_result_shape(const Layout& layout, const Operation& operation);

// Returns the outcomes indexed by OperationId, or the first violation.
StatusOr<std::vector<Outcome>> check_outcomes(const Layout& layout, const History& history);

}  // namespace minitx::simulator

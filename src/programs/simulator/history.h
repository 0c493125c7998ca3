// What the clients of a run sent and got back, and when the nodes were impaired. This is all that
// the checkers know.
#pragma once

#include <deque>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "minitx/minitransaction.h"
#include "simulated_env/event_queue.h"
#include "simulator/layout.h"

namespace minitx::simulator {

// Orders the client events of a run; simulated times can be equal.
using EventIndex = uint64_t;
inline constexpr EventIndex kNoEvent = ~EventIndex{0};

enum class AccessKind : uint8_t {
  kRead,
  kCompare,
  kWrite,
  kAdd,
  kMaximize,
  kReset,
  kAllocate,
  kFree
};

struct Access {
  AccessKind kind = AccessKind::kRead;
  CellRange range;
  // kCompare: one value per register.
  std::vector<uint32_t> expected_values;
  // kAdd: the delta, plus or minus a power of two. kMaximize: the value. kAllocate: the bit count.
  // kFree: the operation that allocated the bit. kRead: 0, or see resolve_indirect_read.
  uint64_t operand = 0;
};

// One minitransaction.
struct Operation {
  OperationId id = 0;
  uint32_t session_index = 0;
  std::vector<Access> accesses;
  // The nodes on which it marks its receipt: those that it modifies. Empty if it is read-only.
  std::set<NodeId> receipt_node_ids;
  // Whose receipt stores the allocation results.
  NodeId result_node_id = 0;
  ExecuteOptions options;

  EventIndex submit_event = kNoEvent;

  // Any result but kOutcomeUnknown, from execute or get_outcome.
  std::optional<TransactionResult> result;
  EventIndex result_event = kNoEvent;
  WorldTime result_time{0};
  // Its result, or a later wait_until_durable, said so.
  bool is_durable = false;
  bool is_overdue = false;
  // When a rollback notice first named it, and when the session acknowledged that notice.
  std::optional<WorldTime> notice_time;
  EventIndex notice_acknowledgment_event = kNoEvent;

  bool is_update() const { return !receipt_node_ids.empty(); }
  bool is_acknowledged() const { return result && result->status.ok(); }
  bool is_committed() const { return is_acknowledged() && result->committed; }
  // Afterwards the checkers accept either outcome.
  void clear_result() {
    result.reset();
    is_durable = false;
    notice_time.reset();
  }
};

// A maximal period in which some replica of a node was down, recovering, paused or cut off, or had
// a faulty disk.
struct Impairment {
  WorldTime start_time{0};
  WorldTime last_crash_time{0};
  uint32_t crash_count = 0;
  // Enough distinct replicas crashed to include every holder of a replicated record.
  bool has_majority_crashed = false;
};

// A maximal period in which the clock of some client, or of a primary with unpersisted records,
// stood still.
struct ClockStop {
  WorldTime start_time{0};
  WorldTime end_time{0};
};

struct History {
  // operations[id - 1]. The last one reads every region after the cluster has become idle.
  std::deque<Operation> operations;
  std::deque<Impairment> impairments;
  // In order, without overlap.
  std::deque<ClockStop> clock_stops;
  EventIndex event_count = 0;

  Operation& get_operation(OperationId id) { return operations[id - 1]; }
  const Operation& get_operation(OperationId id) const { return operations[id - 1]; }
  const Operation& get_final_read() const { return operations.back(); }
};

std::string describe_operation(const Operation& operation);

// Returns the error that reports a broken promise. `check_name` starts its message.
Status make_violation(std::string_view check_name, std::string_view details);

}  // namespace minitx::simulator

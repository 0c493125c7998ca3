#include "simulator/order_checker.h"

#include <algorithm>

#include "base/errors.h"
#include "simulator/observations.h"
#include "simulator/operation_generator.h"
#include "simulator/precedence_graph.h"

namespace minitx::simulator {
namespace {

class OrderChecker {
 public:
  OrderChecker(const History& history, const std::vector<Outcome>& outcomes,
               VariableHistories variables)
      : history_(history),
        outcomes_(outcomes),
        variables_(std::move(variables)),
        final_read_id_(history.get_final_read().id),
        graph_(outcomes.size()) {}

  Status check_history() {
    add_real_time_edges();
    MINITX_RETURN_IF_ERROR(observe_unfreed_bits());
    MINITX_RETURN_IF_ERROR(add_read_edges());
    do {
      const auto cycle = graph_.update_closure();
      if (!cycle.empty()) return report_cycle(cycle);
    } while (infer_edges());
    for (const Operation& operation : history_.operations) {
      if (operation.is_acknowledged() && outcomes_[operation.id].has_survived) {
        MINITX_RETURN_IF_ERROR(check_bitmap_reads(operation));
      }
    }
    return check_undone_reads();
  }

 private:
  bool has_survived(OperationId id) const { return outcomes_[id].has_survived; }

  // The survivors include operations whose compare failed; their writes never happened.
  bool is_applied(OperationId id) const {
    if (id == kInitialOperationId) return true;
    const Operation& operation = history_.get_operation(id);
    return has_survived(id) && (!operation.result || operation.is_committed());
  }

  std::string describe(OperationId id) const {
    if (id == kInitialOperationId) return "the initial state";
    return id == final_read_id_ ? "the final read" : describe_operation(history_.get_operation(id));
  }

  // An operation follows those acknowledged before its submission. It gets edges only from the
  // frontier: the acknowledged operations that precede no other acknowledged one.
  void add_real_time_edges() {
    std::map<EventIndex, const Operation*> events;
    for (const Operation& operation : history_.operations) {
      if (!has_survived(operation.id)) continue;
      events[operation.submit_event] = &operation;
      if (operation.result) events[operation.result_event] = &operation;
      graph_.add_edge({operation.id, final_read_id_, "precedes"});
    }
    std::vector<OperationId> frontier = {kInitialOperationId};
    for (const auto& [event, operation] : events) {
      const OperationId id = operation->id;
      if (event == operation->submit_event) {
        for (const OperationId earlier : frontier) {
          graph_.add_edge({earlier, id, "was acknowledged before the submission of"});
        }
      } else {
        std::erase_if(frontier, [&](OperationId earlier) { return graph_.precedes(earlier, id); });
        frontier.push_back(id);
      }
    }
  }

  // Afterwards each allocation has exactly one observation, which marks its end.
  Status observe_unfreed_bits() {
    for (auto& [key, variable] : variables_) {
      if (key.region != RegionKind::kBitmap) continue;
      if (const auto twice = std::adjacent_find(variable.writers.begin(), variable.writers.end());
          twice != variable.writers.end()) {
        return make_violation("bit_allocated_twice", describe(*twice));
      }
      for (const OperationId writer : variable.writers) {
        if (std::none_of(variable.observations.begin(), variable.observations.end(),
                         [&](const Observation& free) { return free.writer == writer; })) {
          variable.observations.push_back({final_read_id_, writer});
        }
      }
    }
    return {};
  }

  Status add_read_edges() {
    for (const auto& [key, variable] : variables_) {
      for (const auto& [reader, writer] : variable.observations) {
        if (!has_survived(reader)) continue;
        if (!is_applied(writer) || reader == writer) {
          return make_violation("read_of_unapplied_write",
                                fmt::format("{}\n  saw {}", describe(reader), describe(writer)));
        }
        graph_.add_edge({writer, reader, "was read by"});
      }
    }
    return {};
  }

  // No other write of a variable lies between a write and a read that saw it.
  bool infer_edges() {
    bool has_new_edge = false;
    for (const auto& [key, variable] : variables_) {
      for (const OperationId other : variable.writers) {
        if (!is_applied(other)) continue;
        for (const auto& [reader, writer] : variable.observations) {
          if (other == writer || other == reader || !has_survived(reader)) continue;
          if (graph_.precedes(writer, other)) {
            has_new_edge |= graph_.add_edge({reader, other, "did not see"});
          } else if (graph_.precedes(other, reader)) {
            has_new_edge |= graph_.add_edge({other, writer, "was overwritten by"});
          }
        }
      }
    }
    return has_new_edge;
  }

  Status report_cycle(const std::vector<PrecedenceGraph::Edge>& cycle) const {
    std::string text = describe(cycle.front().source);
    for (const auto& edge : cycle) {
      text += fmt::format("\n  {} {}", edge.reason, describe(edge.target));
    }
    return make_violation("dependency_cycle", text);
  }

  // Returns whether the order allows `reader` to see the bit with the value `is_set`.
  bool is_bit_possible(OperationId reader, const CellRange& range, uint32_t index,
                       bool is_set) const {
    const auto entry = variables_.find({range.node_id, range.region, range.first_cell + index});
    if (entry == variables_.end()) return !is_set;
    bool can_be_set = false;
    for (const auto& [end, start] : entry->second.observations) {
      if (graph_.precedes(start, reader) && (reader == end || graph_.precedes(reader, end))) {
        return is_set;
      }
      can_be_set |=
          start != reader && !graph_.precedes(reader, start) && !graph_.precedes(end, reader);
    }
    return !is_set || can_be_set;
  }

  Status check_bitmap_reads(const Operation& operation) const {
    for (const auto& [access, data] : get_shown_bytes(operation)) {
      if (access->range.region != RegionKind::kBitmap) continue;
      for (uint32_t index = 0; index < access->range.cell_count; ++index) {
        const bool is_set = (data[index / 8] >> index % 8 & 1) != 0;
        if (!is_bit_possible(operation.id, access->range, index, is_set)) {
          return make_violation(
              "wrong_bitmap_bit",
              fmt::format("node_id={} bit_index={} is_set={} in {}", access->range.node_id,
                          access->range.first_cell + index, is_set, describe(operation.id)));
        }
      }
    }
    return check_failed_allocations(operation);
  }

  Status check_failed_allocations(const Operation& operation) const {
    const auto allocates = find_accesses(operation, AccessKind::kAllocate);
    for (const uint32_t allocate_index : operation.result->failed_allocations) {
      const CellRange& range = allocates[allocate_index]->range;
      // The other allocate items may have taken bits of this range.
      uint64_t needed_count = 0;
      for (const Access* access : allocates) {
        if (access->range.node_id == range.node_id) needed_count += access->operand;
      }
      uint64_t clear_count = 0;
      for (uint32_t index = 0; index < range.cell_count; ++index) {
        if (!is_bit_possible(operation.id, range, index, true)) ++clear_count;
      }
      if (clear_count >= needed_count) {
        return make_violation("allocation_failed_with_clear_bits", describe(operation.id));
      }
    }
    return {};
  }

  // Returns whether every attempt of the operation that anyone saw is the surviving one.
  bool is_applied_once(OperationId id) const {
    if (id == kInitialOperationId) return true;
    const Operation& operation = history_.get_operation(id);
    return is_applied(id) && operation.result && operation.result->attempt_count == 1;
  }

  // A rolled-back operation has no position in the order, but if it saw one write of an update, it
  // must not have seen the state before another.
  Status check_undone_reads() const {
    std::set<std::pair<OperationId, OperationId>> seen_writers;
    for (const auto& [key, variable] : variables_) {
      for (const auto& [reader, writer] : variable.observations) {
        if (!has_survived(reader)) seen_writers.emplace(reader, writer);
      }
    }
    for (const auto& [key, variable] : variables_) {
      for (const auto& [reader, writer] : variable.observations) {
        if (has_survived(reader) || !is_applied_once(writer)) continue;
        for (const OperationId other : variable.writers) {
          const bool is_later = writer == kInitialOperationId || !is_applied(other) ||
                                (is_applied_once(other) && graph_.precedes(writer, other));
          if (is_later && seen_writers.contains({reader, other})) {
            return make_violation("partial_read", fmt::format("{}\n  saw part of {}",
                                                              describe(reader), describe(other)));
          }
        }
      }
    }
    return {};
  }

  const History& history_;
  const std::vector<Outcome>& outcomes_;
  VariableHistories variables_;
  const OperationId final_read_id_;
  PrecedenceGraph graph_;
};

}  // namespace

Status check_serial_order(const Layout& layout, const History& history,
                          const std::vector<Outcome>& outcomes) {
  auto variables = collect_observations(layout, history, outcomes);
  if (!variables.ok()) return variables.status();
  return OrderChecker(history, outcomes, *std::move(variables)).check_history();
}

}  // namespace minitx::simulator

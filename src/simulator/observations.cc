#include "simulator/observations.h"

#include <algorithm>
#include <array>
#include <bit>

#include "base/errors.h"
#include "simulator/operation_generator.h"

namespace minitx::simulator {
namespace {

class ObservationCollector {
 public:
  ObservationCollector(const Layout& layout, VariableHistories& variables)
      : layout_(layout), variables_(variables) {}

  void add_writes(const Operation& operation, const Outcome& outcome) {
    size_t allocate_index = 0;
    for (const Access& access : operation.accesses) {
      if (access.kind == AccessKind::kWrite) {
        for (uint32_t index = 0; index < access.range.cell_count; ++index) {
          get_variable(access.range, index).writers.push_back(operation.id);
        }
      } else if (access.kind == AccessKind::kAdd || access.kind == AccessKind::kMaximize) {
        get_variable(access.range, 0, access.operand).writers.push_back(operation.id);
      } else if (access.kind == AccessKind::kAllocate && !outcome.allocations.empty()) {
        for (const uint64_t bit_index : outcome.allocations[allocate_index++]) {
          get_variable(access.range, bit_index).writers.push_back(operation.id);
        }
      }
    }
  }

  // These return false if no writer explains a value.

  // A commit proves that the compares matched, also if the client never learned of it.
  bool add_commit_conditions(const Operation& operation, const Outcome& outcome) {
    for (const Access& access : operation.accesses) {
      if (access.kind == AccessKind::kCompare &&
          !add_values(operation.id, access.range, access.expected_values)) {
        return false;
      }
      if (access.kind == AccessKind::kFree && outcome.has_survived &&
          !add_values(operation.id, access.range, {static_cast<OperationId>(access.operand)})) {
        return false;
      }
    }
    return true;
  }

  bool add_shown_bytes(OperationId reader, const CellRange& range, ByteView data) {
    if (is_register_region(range.region)) {
      const auto values = layout_.decode_registers(range, data);
      return values && add_values(reader, range, *values);
    }
    if (range.region != RegionKind::kCounters && range.region != RegionKind::kMaxima) return true;
    for (uint32_t index = 0; index < range.cell_count; ++index) {
      const uint64_t value = decode_integer(data.substr(index * sizeof(value), sizeof(value)));
      const Variable first{range.node_id, range.region, range.first_cell + index};
      const Variable end{range.node_id, range.region, first.cell + 1};
      const auto add_value = range.region == RegionKind::kCounters ? add_sum : add_maximum;
      if (!add_value(reader, value, variables_.lower_bound(first), variables_.lower_bound(end))) {
        return false;
      }
    }
    return true;
  }

 private:
  using Iterator = VariableHistories::iterator;

  VariableHistory& get_variable(const CellRange& range, uint32_t index, uint64_t operand = 0) {
    return variables_[{range.node_id, range.region, range.first_cell + index, operand}];
  }

  bool add_values(OperationId reader, const CellRange& range, const std::vector<uint32_t>& values) {
    for (uint32_t index = 0; index < values.size(); ++index) {
      VariableHistory& variable = get_variable(range, index);
      if (values[index] != kInitialOperationId &&
          !std::binary_search(variable.writers.begin(), variable.writers.end(), values[index])) {
        return false;
      }
      variable.observations.push_back({reader, values[index]});
    }
    return true;
  }

  static void add_observation(OperationId reader, VariableHistory& variable, bool is_seen) {
    variable.observations.push_back({reader, is_seen ? variable.writers[0] : kInitialOperationId});
  }

  // The lowest set bit of a sum of distinct signed powers of two names its smallest term.
  static bool add_sum(OperationId reader, uint64_t sum, Iterator begin, Iterator end) {
    std::array<VariableHistories::value_type*, kAddsPerCounter> adds{};
    for (auto add = begin; add != end; ++add) adds[std::countr_zero(add->first.operand)] = &*add;
    for (uint32_t bit_index = 0; bit_index < kAddsPerCounter && adds[bit_index]; ++bit_index) {
      const bool is_seen = (sum >> bit_index & 1) != 0;
      if (is_seen) sum -= adds[bit_index]->first.operand;
      add_observation(reader, adds[bit_index]->second, is_seen);
    }
    return sum == 0;
  }

  static bool add_maximum(OperationId reader, uint64_t maximum, Iterator begin, Iterator end) {
    bool is_explained = maximum == 0;
    for (auto entry = begin; entry != end; ++entry) {
      if (entry->first.operand < maximum) continue;
      add_observation(reader, entry->second, entry->first.operand == maximum);
      is_explained |= entry->first.operand == maximum;
    }
    return is_explained;
  }

  const Layout& layout_;
  VariableHistories& variables_;
};

}  // namespace

StatusOr<VariableHistories> collect_observations(const Layout& layout, const History& history,
                                                 const std::vector<Outcome>& outcomes) {
  VariableHistories variables;
  ObservationCollector collector(layout, variables);
  for (const Operation& operation : history.operations) {
    collector.add_writes(operation, outcomes[operation.id]);
  }
  for (const Operation& operation : history.operations) {
    const Outcome& outcome = outcomes[operation.id];
    bool is_explained = true;
    if (operation.result ? operation.is_committed() : outcome.has_survived) {
      is_explained = collector.add_commit_conditions(operation, outcome);
    }
    if (operation.is_acknowledged()) {
      for (const auto& [access, data] : get_shown_bytes(operation)) {
        is_explained &= collector.add_shown_bytes(operation.id, access->range, data);
      }
    }
    if (!is_explained) return make_violation("value_without_writer", describe_operation(operation));
  }
  return variables;
}

}  // namespace minitx::simulator

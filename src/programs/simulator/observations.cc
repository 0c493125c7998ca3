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
      if (access.kind == AccessKind::kWrite || access.kind == AccessKind::kReset) {
        for (uint32_t index = 0; index < access.range.cell_count; ++index) {
          get_variable(access.range, index).writers.push_back(operation.id);
        }
      } else if (access.kind == AccessKind::kAdd || access.kind == AccessKind::kMaximize) {
        get_variable(access.range, 0, access.operand).owner = operation.id;
      } else if (access.kind == AccessKind::kAllocate && !outcome.allocations.empty()) {
        for (const uint64_t bit_index : outcome.allocations[allocate_index++]) {
          get_variable(access.range, bit_index).writers.push_back(operation.id);
        }
      }
    }
  }

  // These functions return false if no writer explains a value.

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
    constexpr size_t kWordBytes = sizeof(uint64_t);
    for (uint32_t index = 0; index < range.cell_count; ++index) {
      const IntegerRead read{reader,
                             decode_integer(data.substr(2 * index * kWordBytes, kWordBytes)),
                             decode_integer(data.substr((2 * index + 1) * kWordBytes, kWordBytes))};
      const CellRange cell{range.node_id, range.region, range.first_cell + index};
      if (read.reset_id > kMaxOperationId ||
          !add_values(reader, cell, {static_cast<OperationId>(read.reset_id)})) {
        return false;
      }
      const auto add_value = range.region == RegionKind::kCounters ? add_sum : add_maximum;
      const auto begin = variables_.upper_bound({cell.node_id, cell.region, cell.first_cell});
      const auto end = variables_.lower_bound({cell.node_id, cell.region, cell.first_cell + 1});
      if (!add_value(read, begin, end)) return false;
    }
    return true;
  }

  // Call after add_writes of every operation.
  void add_resets() {
    for (auto& [key, variable] : variables_) {
      if (key.operand == 0) continue;
      const auto resets = variables_.find({key.node_id, key.region, key.cell});
      if (resets != variables_.end()) variable.writers = resets->second.writers;
      variable.writers.insert(
          std::lower_bound(variable.writers.begin(), variable.writers.end(), variable.owner),
          variable.owner);
    }
  }

 private:
  using Iterator = VariableHistories::iterator;
  struct IntegerRead {
    OperationId reader;
    uint64_t value;
    uint64_t reset_id;
  };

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

  static void add_observation(const IntegerRead& read, VariableHistory& variable, bool is_seen) {
    variable.observations.push_back(
        {read.reader, is_seen ? variable.owner : static_cast<OperationId>(read.reset_id)});
  }

  // The lowest set bit of a sum of distinct signed powers of two names its smallest term.
  static bool add_sum(const IntegerRead& read, Iterator begin, Iterator end) {
    uint64_t sum = read.value;
    std::array<VariableHistories::value_type*, kAddsPerCounter> adds{};
    for (auto add = begin; add != end; ++add) adds[std::countr_zero(add->first.operand)] = &*add;
    for (uint32_t bit_index = 0; bit_index < kAddsPerCounter && adds[bit_index]; ++bit_index) {
      const bool is_seen = (sum >> bit_index & 1) != 0;
      if (is_seen) sum -= adds[bit_index]->first.operand;
      add_observation(read, adds[bit_index]->second, is_seen);
    }
    return sum == 0;
  }

  static bool add_maximum(const IntegerRead& read, Iterator begin, Iterator end) {
    const uint64_t maximum = read.value;
    bool is_explained = maximum == 0;
    for (auto entry = begin; entry != end; ++entry) {
      if (entry->first.operand < maximum) continue;
      add_observation(read, entry->second, entry->first.operand == maximum);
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
  collector.add_resets();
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

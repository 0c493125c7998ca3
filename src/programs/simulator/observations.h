// Reduces every kind of access to reads and writes of variables, each read naming its writer.
//
// A register and a bitmap bit are variables with many writers; a bit is written by the operations
// that allocate it, and read by the one that frees it. Each add and each maximize is a variable of
// its own, which a read of the integer sees or misses, and which each reset also writes.
#pragma once

#include <map>
#include <tuple>
#include <vector>

#include "simulator/history.h"
#include "simulator/outcome_checker.h"

namespace minitx::simulator {

struct Variable {
  NodeId node_id;
  RegionKind region;
  uint32_t cell;
  // The operand of the add or maximize; otherwise 0. Of an integer, 0 names its last reset.
  uint64_t operand = 0;
  bool operator<(const Variable& other) const {
    return std::tie(node_id, region, cell, operand) <
           std::tie(other.node_id, other.region, other.cell, other.operand);
  }
};

struct Observation {
  OperationId reader;
  OperationId writer;
};

struct VariableHistory {
  // The owner of an add or a maximize.
  OperationId owner = kInitialOperationId;
  // In ascending order, surviving or not. For a bitmap bit, only the surviving ones are known.
  std::vector<OperationId> writers;
  std::vector<Observation> observations;
};

using VariableHistories = std::map<Variable, VariableHistory>;

// Fails if a client was shown bytes that no combination of operations produces.
StatusOr<VariableHistories> collect_observations(const Layout& layout, const History& history,
                                                 const std::vector<Outcome>& outcomes);

}  // namespace minitx::simulator

// "Must come before" edges between operations, with their transitive closure.
#pragma once

#include <bitset>
#include <vector>

#include "simulator/layout.h"

namespace minitx::simulator {

class PrecedenceGraph {
 public:
  struct Edge {
    OperationId source;
    OperationId target;
    // A string literal.
    const char* reason;
  };

  // The vertices are the ids below `vertex_count`, which is at most kMaxOperationId + 1.
  explicit PrecedenceGraph(size_t vertex_count) : edges_(vertex_count), closure_(vertex_count) {}

  // Returns false, and adds nothing, if precedes() already holds or source == target.
  bool add_edge(const Edge& edge);
  // Recomputes the closure. Returns a short cycle, or nothing if there is none.
  std::vector<Edge> update_closure();
  // Covers the paths as of the last update_closure, and the single edges added since.
  bool precedes(OperationId source, OperationId target) const { return closure_[source][target]; }

 private:
  // Returns the shortest cycle through `start`, or nothing.
  std::vector<Edge> find_cycle(OperationId start) const;

  std::vector<std::vector<Edge>> edges_;
  std::vector<std::bitset<kMaxOperationId + 1>> closure_;
};

}  // namespace minitx::simulator

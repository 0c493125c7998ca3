#include "simulator/precedence_graph.h"

#include <algorithm>

namespace minitx::simulator {

bool PrecedenceGraph::add_edge(const Edge& edge) {
  if (edge.source == edge.target || precedes(edge.source, edge.target)) return false;
  edges_[edge.source].push_back(edge);
  closure_[edge.source].set(edge.target);
  return true;
}

std::vector<PrecedenceGraph::Edge> PrecedenceGraph::update_closure() {
  std::vector<uint32_t> predecessor_counts(edges_.size());
  for (const auto& edges : edges_) {
    for (const Edge& edge : edges) ++predecessor_counts[edge.target];
  }
  std::vector<OperationId> order;
  for (OperationId id = 0; id < edges_.size(); ++id) {
    if (predecessor_counts[id] == 0) order.push_back(id);
  }
  for (size_t index = 0; index < order.size(); ++index) {
    for (const Edge& edge : edges_[order[index]]) {
      if (--predecessor_counts[edge.target] == 0) order.push_back(edge.target);
    }
  }
  for (auto id = order.rbegin(); id != order.rend(); ++id) {
    for (const Edge& edge : edges_[*id]) closure_[*id] |= closure_[edge.target];
  }

  std::vector<Edge> shortest;
  for (OperationId id = 0; id < edges_.size() && shortest.size() != 2; ++id) {
    if (predecessor_counts[id] == 0) continue;
    std::vector<Edge> cycle = find_cycle(id);
    if (shortest.empty() || (!cycle.empty() && cycle.size() < shortest.size())) {
      shortest = std::move(cycle);
    }
  }
  return shortest;
}

std::vector<PrecedenceGraph::Edge> PrecedenceGraph::find_cycle(OperationId start) const {
  std::vector<const Edge*> incoming_edges(edges_.size());
  std::vector<OperationId> queue = {start};
  for (size_t index = 0; index < queue.size() && incoming_edges[start] == nullptr; ++index) {
    for (const Edge& edge : edges_[queue[index]]) {
      if (incoming_edges[edge.target] != nullptr) continue;
      incoming_edges[edge.target] = &edge;
      queue.push_back(edge.target);
    }
  }
  std::vector<Edge> cycle;
  for (const Edge* edge = incoming_edges[start]; edge != nullptr;
       edge = edge->source == start ? nullptr : incoming_edges[edge->source]) {
    cycle.push_back(*edge);
  }
  std::reverse(cycle.begin(), cycle.end());
  return cycle;
}

}  // namespace minitx::simulator

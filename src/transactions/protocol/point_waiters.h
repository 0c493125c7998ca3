// Keys that wait for points to persist.
#pragma once

#include <absl/container/btree_set.h>

#include <optional>
#include <tuple>

#include "protocol/durability_table.h"

namespace minitx {

// `Key` is ordered, and its default value is its minimum.
template <typename Key>
class PointWaiters {
 public:
  void add_waiter(const Point& point, const Key& key) {
    waiters_.emplace(point.node_id, point.lsn, key);
  }
  void remove_waiter(const Point& point, const Key& key) {
    waiters_.erase({point.node_id, point.lsn, key});
  }

  // Removes and returns a key whose point on `node_id` is at most `persisted_lsn`.
  std::optional<Key> pop_waiter(NodeId node_id, Lsn persisted_lsn) {
    const auto first = waiters_.lower_bound({node_id, 0, Key{}});
    if (first == waiters_.end()) return std::nullopt;
    const auto [waiter_node_id, lsn, key] = *first;
    if (waiter_node_id != node_id || lsn > persisted_lsn) return std::nullopt;
    waiters_.erase(first);
    return key;
  }

 private:
  absl::btree_set<std::tuple<NodeId, Lsn, Key>> waiters_;
};

}  // namespace minitx

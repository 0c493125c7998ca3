// Paces the connections that a primary opens ahead of need. One update of 200 nodes would otherwise
// start 40,000 TLS handshakes at once; see journal/peer-connections.md.
#pragma once

#include <absl/functional/any_invocable.h>

#include <algorithm>
#include <deque>
#include <optional>

#include "env/scheduler.h"

namespace minitx {

// Runs one opening at a time, and then pauses for a multiple of its duration. The rate thus falls
// when CPUs or the network are short.
class LinkOpeningQueue {
 public:
  // Starts to connect to the node, or returns false if that has become unnecessary.
  using OpenCallback = absl::AnyInvocable<bool(NodeId)>;

  static constexpr Duration kMinPause = 10ms;
  static constexpr Duration kMaxPause = 1s;
  static constexpr int kPauseFactor = 16;
  // An opening that takes longer counts as finished, so that a silent node blocks no others.
  static constexpr Duration kMaxOpeningTime = 250ms;

  LinkOpeningQueue(Scheduler& scheduler, OpenCallback open_link)
      : scheduler_(scheduler), open_link_(std::move(open_link)), timer_(scheduler) {}

  // Precondition: the node is not queued, which bounds the queue.
  void add_node(NodeId node_id) {
    node_ids_.push_back(node_id);
    if (!timer_.is_pending()) start_next_opening();
  }

  // Call this when any connection to the node has become ready or has failed.
  void finish_opening(NodeId node_id) {
    if (opening_node_id_ != node_id) return;
    opening_node_id_.reset();
    const Duration duration = scheduler_.get_time() - start_time_;
    timer_.start_after(std::clamp(kPauseFactor * duration, kMinPause, kMaxPause),
                       [this] { start_next_opening(); });
  }

 private:
  void start_next_opening() {
    while (!node_ids_.empty()) {
      const NodeId node_id = node_ids_.front();
      node_ids_.pop_front();
      if (!open_link_(node_id)) continue;
      opening_node_id_ = node_id;
      start_time_ = scheduler_.get_time();
      return timer_.start_after(kMaxOpeningTime, [this, node_id] { finish_opening(node_id); });
    }
  }

  Scheduler& scheduler_;
  OpenCallback open_link_;
  std::deque<NodeId> node_ids_;
  std::optional<NodeId> opening_node_id_;
  TimePoint start_time_;
  Timer timer_;  // Pending during an opening and the pause after it.
};

}  // namespace minitx

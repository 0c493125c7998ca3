// Proves that the replicas had not moved the built-in managers when a request arrived. A move needs
// only a majority of each node, so the write of a replaced leader still succeeds.
#pragma once

#include <deque>
#include <memory>

#include "env/scheduler.h"

namespace minitx {

class SuccessionCheck {
 public:
  // Sends SubscriptionProbe{probe_id} to the replicas of up to `max_node_count` nodes with voters.
  using ProbeSender = absl::AnyInvocable<void(uint64_t probe_id, size_t max_node_count)>;

  SuccessionCheck(Scheduler& scheduler, ProbeSender send_probe)
      : send_probe_(std::move(send_probe)), first_timer_(scheduler), retry_timer_(scheduler) {}

  // Runs `task` once a later probe is confirmed, unless `lifetime` has expired.
  void run_when_confirmed(std::weak_ptr<bool> lifetime, Task task);
  // Voters that intersect every majority of their node have returned `probe_id` or a later one.
  void confirm_probe(uint64_t probe_id);

 private:
  struct Waiter {
    uint64_t min_probe_id = 0;
    std::weak_ptr<bool> lifetime;
    Task task;
  };

  void start_probe(size_t max_node_count);

  ProbeSender send_probe_;
  uint64_t probe_id_ = 0;
  std::deque<Waiter> waiters_;
  Timer first_timer_;
  Timer retry_timer_;
};

}  // namespace minitx

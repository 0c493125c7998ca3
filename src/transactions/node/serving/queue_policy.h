// Decides whom a request waits for: a lock holder, or an earlier waiter.
#pragma once

#include "node/serving/evaluator.h"

namespace minitx {

// Safety requires only that a request waits for the votes that conflict with it. The other rules
// here prevent starvation.
class QueuePolicy {
 public:
  explicit QueuePolicy(LockTable& locks) : locks_(locks) {}

  // A request with one participant holds no lock, so it cannot starve the waiters that it passes.
  // One that has acquired a reservation must see the result of its predecessor's update.
  static bool respects_waiters(const Request& request) {
    return request.is_distributed() || request.prepare.has_queued_step();
  }
  // Sets `request.accesses`. Returns the owner that the request must wait for, or nullptr.
  LockOwner* find_blocker(Request& request, const Evaluation& evaluation);

 private:
  LockOwner* find_shortage_blocker(Request& request) const;
  LockOwner* find_predecessor(const Request& request, LockOwner& holder) const;
  LockOwner* find_queue_blocker(const Request& request) const;

  LockTable& locks_;
};

}  // namespace minitx

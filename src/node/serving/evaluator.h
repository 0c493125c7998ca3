// Decides what a request can do now: wait for a lock, fail, or succeed.
#pragma once

#include <vector>

#include "node/locking/bit_allocator.h"
#include "node/serving/primary_context.h"
#include "node/serving/request.h"

namespace minitx {

// Changes neither the image nor the lock table.
class Evaluator {
 public:
  Evaluator(PrimaryContext& context, const LockTable& locks) : context_(context), locks_(locks) {}

  // Sets the accesses and the allocations of `request`, and returns the owner that it must wait
  // for. If that is nullptr, get_failed_positions() is its result. With `has_turn`, the request
  // does not queue behind waiters. Precondition: its ranges are loaded.
  LockOwner* evaluate_request(Request& request, bool has_turn);
  // The items that failed in the last evaluation.
  const std::vector<uint32_t>& get_failed_positions() const { return failed_positions_; }

 private:
  void collect_failure_accesses(Request& request) const;
  LockOwner* evaluate_shortage(Request& request) const;
  bool choose_allocations(Request& request, bool respects_waiters);

  PrimaryContext& context_;
  const LockTable& locks_;
  BitAllocator allocator_;
  std::vector<uint32_t> failed_positions_;
};

}  // namespace minitx

// Evaluates the compare and allocate items of a request.
#pragma once

#include <vector>

#include "node/locking/bit_allocator.h"
#include "node/serving/primary_context.h"
#include "node/serving/request.h"

namespace minitx {

struct Evaluation {
  // With kBitShortage, compare items may have failed too.
  enum class Result : uint8_t { kSuccess, kFailedCompare, kBitShortage };

  Result result = Result::kSuccess;
  // The positions of the failed items, ascending.
  std::vector<uint32_t> failed_positions;
};

// Changes neither the image nor the lock table. An evaluation is final only if the QueuePolicy then
// finds no blocker, since an open vote may still change the evaluated bytes.
class Evaluator {
 public:
  Evaluator(PrimaryContext& context, const LockTable& locks) : context_(context), locks_(locks) {}

  // Sets `request.allocations`. With `respects_waiters`, it prefers bits that no earlier waiter
  // needs. The result is valid until the next call. Precondition: the request's ranges are loaded.
  const Evaluation& evaluate_items(Request& request, bool respects_waiters);

 private:
  void collect_demands(Request& request);
  void choose_allocations(const Request& request, bool respects_waiters,
                          std::span<AllocationDemand> demands, uint64_t end_offset);

  PrimaryContext& context_;
  const LockTable& locks_;
  BitAllocator allocator_;
  std::vector<AllocationDemand> demands_;  // Reused for its capacity.
  Evaluation evaluation_;
};

}  // namespace minitx

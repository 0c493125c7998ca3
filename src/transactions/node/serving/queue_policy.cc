#include "node/serving/queue_policy.h"

#include <algorithm>

namespace minitx {
namespace {

// A batch ends when its bits are taken. This ends one whose members keep aborting instead.
constexpr Duration kMaxBatchSpan = 2s;

// Does nothing if `member` is null or its batch is too old.
void join_batch(Request& request, const LockOwner* member) {
  if (member == nullptr) return;
  const Duration start_time = member->get_position().first;
  // Clients choose both times, so a signed difference could overflow.
  const uint64_t span_ticks =
      static_cast<uint64_t>(request.priority.start_time.count()) - start_time.count();
  if (span_ticks <= uint64_t{kMaxBatchSpan.count()}) request.leader_start_time = start_time;
}

// A failure reads the compare items only, but shows every bit of the failed ones.
void collect_failure_accesses(Request& request, const std::vector<uint32_t>& failed_positions) {
  const Prepare& prepare = request.prepare;
  request.accesses.clear();
  request.access_masks.clear();
  for (uint32_t position = 0; position < prepare.items.size(); ++position) {
    if (prepare.items[position].kind != ItemKind::kCompare) continue;
    Access access = get_item_access(prepare.items[position]);
    if (std::binary_search(failed_positions.begin(), failed_positions.end(), position)) {
      access.mask = nullptr;
    }
    request.accesses.push_back(access);
  }
  merge_accesses(request.accesses, request.access_masks);
}

}  // namespace

LockOwner* QueuePolicy::find_blocker(Request& request, const Evaluation& evaluation) {
  const bool was_batched = std::exchange(request.is_batched, false);
  request.is_lock_free_read = !request.prepare.is_update && !respects_waiters(request);
  LockOwner* blocker = nullptr;
  switch (evaluation.result) {
    case Evaluation::Result::kSuccess:
      collect_accesses(request);
      blocker = find_queue_blocker(request);
      break;
    case Evaluation::Result::kFailedCompare:
      collect_failure_accesses(request, evaluation.failed_positions);
      blocker = request.prepare.has_queued_step() ? find_queue_blocker(request)
                                                  : locks_.find_holder(request.accesses);
      break;
    case Evaluation::Result::kBitShortage:
      collect_failure_accesses(request, evaluation.failed_positions);
      blocker = find_shortage_blocker(request);
      break;
  }
  // The waiters behind the request can now join its batch, or pass it.
  if (blocker != nullptr && request.is_batched != was_batched) locks_.release_locks(request);
  return blocker;
}

// An allocate item may fail only while nobody holds a lock in its range. On a busy bitmap that
// never happens by itself, since each freed bit makes another waiter a holder. So these waiters
// form a batch at the position of the first, which no later update of the range passes: they take
// the remaining bits, and then fail together. See journal/exhausted-bitmaps.md.
// Precondition: `request.accesses` are those of its compare items.
LockOwner* QueuePolicy::find_shortage_blocker(Request& request) const {
  const bool has_locked_compare = locks_.find_holder(request.accesses) != nullptr;
  for (const PrepareItem& item : request.prepare.items) {
    if (item.kind == ItemKind::kAllocate) request.accesses.push_back(get_item_access(item));
  }
  merge_accesses(request.accesses, request.access_masks);
  LockOwner* holder = locks_.find_holder(request.accesses);
  if (holder == nullptr) return nullptr;

  // A batch must not pass on a wait for another range, or for a failed node. For the same reason it
  // does not queue behind an ordinary waiter.
  request.is_batched = !has_locked_compare && !locks_.has_stalled_holder(request.accesses);
  if (!request.is_batched) return find_predecessor(request, *holder);
  join_batch(request, locks_.find_batched_waiter(request));
  LockOwner* waiter = locks_.find_batched_waiter(request);
  return waiter != nullptr ? waiter : holder;
}

// A waiter for a healthy holder must not inherit the wait for a stalled one.
LockOwner* QueuePolicy::find_predecessor(const Request& request, LockOwner& holder) const {
  LockOwner* waiter = holder.is_stalled ? locks_.find_earlier_waiter(request)
                                        : locks_.find_unstalled_waiter(request);
  return waiter != nullptr ? waiter : &holder;
}

LockOwner* QueuePolicy::find_queue_blocker(const Request& request) const {
  LockOwner* holder = locks_.find_holder(request.accesses);
  // Behind older waiters, each read of a range that many updates share would cost them a round
  // trip.
  if (request.is_lock_free_read) return holder;
  if (holder == nullptr && !respects_waiters(request)) return locks_.find_batched_waiter(request);
  // Otherwise one lock that is in doubt would spread to every range of every waiter.
  if (holder == nullptr) return locks_.find_unstalled_waiter(request);
  return find_predecessor(request, *holder);
}

}  // namespace minitx

#include "node/serving/queue_policy.h"

#include <algorithm>

namespace minitx {
namespace {

constexpr Duration kPointWaitReservation = 10ms;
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

Reservations::Key get_session_key(const Request& request) {
  return {request.get_id().client_id, request.prepare.session_id};
}

// A failure reads the compare items only, but shows every bit of the failed ones. Sessions that
// ask for a reservation on a failed range exclude each other, as writers do.
void collect_failure_accesses(Request& request, const std::vector<uint32_t>& failed_positions) {
  const Prepare& prepare = request.prepare;
  request.accesses.clear();
  for (uint32_t position = 0; position < prepare.items.size(); ++position) {
    if (prepare.items[position].kind != ItemKind::kCompare) continue;
    Access access = get_item_access(prepare.items[position]);
    if (std::binary_search(failed_positions.begin(), failed_positions.end(), position)) {
      access.mask = nullptr;
      if (prepare.reservation_us != 0) access.mode = AccessMode::kWrite;
    }
    request.accesses.push_back(access);
  }
}

}  // namespace

void QueuePolicy::handle_arrival(Request& request) {
  Prepare& prepare = request.prepare;
  const Reservations::Key session = get_session_key(request);
  request.uses_reservation = !prepare.is_turn_request && reservations_.has_reservation(session);
  if (request.uses_reservation) prepare.reservation_us = 0;
  // A read between two attempts keeps the reservation. An update ends it, even if it fails again.
  if ((request.uses_reservation && prepare.is_update) || prepare.is_turn_request) {
    reservations_.release_reservation(session);
  }
}

void QueuePolicy::handle_resumption(Request& request) {
  request.uses_reservation = request.stage == Request::Stage::kAwaitingPoints &&
                             reservations_.release_reservation(get_session_key(request));
}

LockOwner* QueuePolicy::find_blocker(Request& request, const Evaluation& evaluation) {
  const bool was_batched = std::exchange(request.is_batched, false);
  request.is_lock_free_read = !request.is_distributed() && !request.prepare.is_update &&
                              request.prepare.reservation_us == 0;
  LockOwner* blocker = nullptr;
  switch (evaluation.result) {
    case Evaluation::Result::kSuccess:
      blocker = find_success_blocker(request);
      break;
    case Evaluation::Result::kFailedCompare:
      blocker = find_failure_blocker(request, evaluation);
      break;
    case Evaluation::Result::kBitShortage:
      blocker = find_shortage_blocker(request);
      break;
  }
  // The waiters behind the request can now join its batch, or pass it.
  if (blocker != nullptr && request.is_batched != was_batched) locks_.release_locks(request);
  return blocker;
}

LockOwner* QueuePolicy::find_success_blocker(Request& request) const {
  collect_accesses(request);
  // Reservations exclude each other.
  if (request.prepare.is_turn_request) {
    for (Access& access : request.accesses) access.mode = AccessMode::kWrite;
  }
  return find_queue_blocker(request);
}

LockOwner* QueuePolicy::find_failure_blocker(Request& request, const Evaluation& evaluation) const {
  collect_failure_accesses(request, evaluation.failed_positions);
  // A request that holds locks on other nodes gets a reservation only if it need not wait for it.
  if (request.prepare.reservation_us != 0 && request.is_distributed() &&
      (locks_.is_reserved(request.accesses) || locks_.find_earlier_waiter(request) != nullptr)) {
    request.prepare.reservation_us = 0;
    collect_failure_accesses(request, evaluation.failed_positions);
  }
  // A first failure waits only for undecided writes, never for a reservation.
  if (request.prepare.reservation_us == 0) return locks_.find_holder(request.accesses, false);
  return find_queue_blocker(request);
}

// An allocate item may fail only while nobody holds a lock in its range. On a busy bitmap that
// never happens by itself, since each freed bit makes another waiter a holder. So these waiters
// form a batch at the position of the first, which no later update of the range passes: they take
// the remaining bits, and then fail together. See journal/exhausted-bitmaps.md.
LockOwner* QueuePolicy::find_shortage_blocker(Request& request) const {
  const auto add_accesses = [&](ItemKind kind) {
    for (const PrepareItem& item : request.prepare.items) {
      if (item.kind == kind) request.accesses.push_back(get_item_access(item));
    }
  };
  request.accesses.clear();
  add_accesses(ItemKind::kCompare);
  const bool has_locked_compare = locks_.find_holder(request.accesses, true) != nullptr;
  add_accesses(ItemKind::kAllocate);
  LockOwner* holder = locks_.find_holder(request.accesses, true);
  if (holder == nullptr) return nullptr;

  // A batch must not pass on a wait for another range, or for a failed node. For the same reason it
  // does not queue behind an ordinary waiter.
  request.is_batched = !has_locked_compare && !locks_.has_stalled_holder(request.accesses);
  if (request.is_batched) join_batch(request, locks_.find_batched_waiter(request));
  LockOwner* waiter = request.is_batched ? locks_.find_batched_waiter(request)
                                         : locks_.find_earlier_waiter(request);
  return waiter != nullptr ? waiter : holder;
}

LockOwner* QueuePolicy::find_queue_blocker(const Request& request) const {
  LockOwner* holder = locks_.find_holder(request.accesses, true);
  // Behind older waiters, each read of a range that many updates share would cost them a round
  // trip.
  if (request.uses_reservation || request.is_lock_free_read) return holder;
  if (holder == nullptr && !respects_waiters(request)) return locks_.find_batched_waiter(request);
  LockOwner* waiter = locks_.find_earlier_waiter(request);
  return waiter != nullptr ? waiter : holder;
}

void QueuePolicy::handle_point_wait(const Request& request) {
  // Without a reservation the whole queue of a contended range would follow, and lose its order.
  if (request.prepare.reservation_us != 0 ||
      (request.uses_reservation && request.prepare.is_update)) {
    reserve_compares(request, kPointWaitReservation);
  }
}

Contention QueuePolicy::handle_failure(const Request& request, const Evaluation& evaluation) {
  if (request.prepare.reservation_us != 0 &&
      evaluation.result == Evaluation::Result::kFailedCompare) {
    reserve_compares(request, 1us * request.prepare.reservation_us, request.vector);
    return Contention::kReserved;
  }
  return request.is_distributed() && locks_.is_reserved(request.accesses) ? Contention::kQueued
                                                                          : Contention::kNone;
}

void QueuePolicy::handle_success(const Request& request) {
  if (request.prepare.is_turn_request) {
    reserve_compares(request, 1us * request.prepare.reservation_us);
  }
}

bool QueuePolicy::has_reservation(const Request& request) const {
  return reservations_.has_reservation(get_session_key(request));
}

void QueuePolicy::reserve_compares(const Request& request, Duration duration,
                                   const DependencyVector& vector) {
  AccessList accesses;
  for (const PrepareItem& item : request.prepare.items) {
    if (item.kind == ItemKind::kCompare) accesses.push_back(get_item_access(item));
  }
  reservations_.reserve_ranges(get_session_key(request), accesses, duration, vector);
}

}  // namespace minitx

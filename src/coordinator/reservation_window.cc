#include "coordinator/reservation_window.h"

namespace minitx {
namespace {

using WindowState = ReservationState::WindowState;

Priority get_local_priority(const Transaction& transaction) {
  return {transaction.start_time, {.sequence = transaction.id}};
}

}  // namespace

bool ReservationWindow::admit_transaction(Transaction& transaction) {
  ReservationState& reservation = transaction.reservation;
  if (reservation.window_state != WindowState::kPending) return true;
  Window& window = windows_[reservation.queue];
  const TimePoint now = scheduler_.get_time();
  if (window.open_count < window.limit) {
    reservation.window_state = WindowState::kOpen;
    if (reservation.client_queue_state == ClientQueueState::kBacklog &&
        !std::exchange(window.has_open_backlog, true)) {
      return true;
    }
    reservation.client_queue_state = window.waiters.get_state(now, {});
    ++window.open_count;
    // It may have left the queue, and wait for a lock or a point that the others do not need.
    transaction.stage_timer.start_after(kMaxReservationDuration, [this, &transaction] {
      release_attempt(transaction, false);
      on_wakeup_();
    });
    return true;
  }
  window.waiters.add_waiter({.priority = get_local_priority(transaction),
                             .arrival_time = now,
                             .timeout = transaction.expiry_time - now});
  waiters_.emplace(transaction.id, &transaction);
  return false;
}

Transaction* ReservationWindow::pop_waiter() {
  for (; !ready_addresses_.empty(); ready_addresses_.erase(ready_addresses_.begin())) {
    const auto found = windows_.find(*ready_addresses_.begin());
    Window& window = found->second;
    if (window.waiters.is_empty()) {
      if (window.open_count == 0 && !window.has_open_backlog) windows_.erase(found);
    } else if (window.open_count < window.limit) {
      const TimePoint now = scheduler_.get_time();
      const ReservationQueue::Waiter& waiter = window.waiters.choose_waiter(now);
      const ClientQueueState state = window.waiters.get_state(now, now - waiter.arrival_time);
      if (state == ClientQueueState::kBacklog && window.has_open_backlog) continue;
      Transaction& transaction = *waiters_.at(waiter.priority.attempt_id.sequence);
      transaction.reservation.client_queue_state = state;
      window.waiters.record_grant();
      remove_waiter(transaction);
      return &transaction;
    }
  }
  return nullptr;
}

void ReservationWindow::remove_waiter(const Transaction& transaction) {
  waiters_.erase(transaction.id);
  windows_.at(transaction.reservation.queue).waiters.remove_waiter(get_local_priority(transaction));
}

void ReservationWindow::release_attempt(Transaction& transaction, bool is_committed) {
  ReservationState& reservation = transaction.reservation;
  if (reservation.window_state != WindowState::kOpen) return;
  reservation.window_state = WindowState::kNone;
  Window& window = windows_.at(reservation.queue);
  if (std::exchange(reservation.client_queue_state, {}) == ClientQueueState::kBacklog) {
    window.has_open_backlog = false;
  } else {
    --window.open_count;
  }
  // A request that commits from the queue has not needed a reservation. If the next ones do not
  // either, the limit doubles in each round trip, and they share their syncs.
  const bool is_independent = is_committed && reservation.step == ReservationStep::kAcquireAndUse;
  window.limit = is_independent ? window.limit + 1 : 1;
  ready_addresses_.insert(reservation.queue);
}

}  // namespace minitx

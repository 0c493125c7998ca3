#include "coordinator/attempt_window.h"

#include <algorithm>

namespace minitx {
namespace {

// The limit settles where this fraction of the commits is matched by a repeated abort.
constexpr double kIncreasePerCommit = 0.05;
// The limit ends this long after the last decrease.
constexpr Duration kLimitLifetime = 1s;
constexpr Duration kMinStallTime = 10ms;
constexpr int kStallCommitTimeCount = 4;

}  // namespace

bool AttemptWindow::admit_transaction(Transaction& transaction) {
  // A transaction with a reservation must use it before it expires.
  if (transaction.plan.get_shares().size() <= 1 ||
      transaction.reservation.step != ReservationStep::kNone) {
    return true;
  }
  if (waiters_.empty() && scheduler_.get_time() > decrease_time_ + kLimitLifetime) {
    limit_ = std::numeric_limits<double>::infinity();
  }
  if (has_room() && (waiters_.empty() || transaction.id < waiters_.begin()->first)) {
    transaction.is_in_window = true;
    ++open_count_;
    return true;
  }
  waiters_.emplace(transaction.id, &transaction);
  if (!stall_timer_.is_pending()) start_stall_timer();
  return false;
}

void AttemptWindow::record_commit(const Transaction& transaction) {
  if (!transaction.is_in_window) return;
  commit_time_.add_sample(scheduler_.get_time() - transaction.send_time);
  limit_ += kIncreasePerCommit;
}

void AttemptWindow::record_abort(Transaction& transaction) {
  if (++transaction.abort_count == 1 || !transaction.is_in_window) return;
  decrease_time_ = scheduler_.get_time();
  limit_ = std::max(1.0, std::min(limit_, static_cast<double>(open_count_)) - 1);
}

void AttemptWindow::release_attempt(Transaction& transaction) {
  if (!std::exchange(transaction.is_in_window, false)) return;
  --open_count_;
  if (!waiters_.empty()) start_stall_timer();
}

Transaction* AttemptWindow::pop_waiter() {
  if (waiters_.empty() || !has_room()) return nullptr;
  return waiters_.extract(waiters_.begin()).mapped();
}

void AttemptWindow::start_stall_timer() {
  const Duration delay = std::max(kMinStallTime, kStallCommitTimeCount * commit_time_.get_value());
  stall_timer_.start_after(delay, [this] {
    if (waiters_.empty()) return;
    limit_ *= 2;
    start_stall_timer();
    on_wakeup_();
  });
}

}  // namespace minitx

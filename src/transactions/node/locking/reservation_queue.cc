#include "node/locking/reservation_queue.h"

#include <algorithm>

namespace minitx {
namespace {

// At half of the capacity, new requests have their normal latency twice this long after an
// overload.
constexpr Duration kMaxRecentWait = 250ms;
// After this many expiries without a use, the queue assumes that its waiters will not retry.
constexpr uint32_t kMaxSerialExpiryCount = 8;

}  // namespace

void ReservationQueue::add_waiter(const Waiter& waiter) {
  waiters_.emplace(waiter.priority, waiter);
  arrivals_.emplace(waiter.arrival_time, waiter.priority);
}

void ReservationQueue::remove_waiter(const Priority& priority) {
  const auto found = waiters_.find(priority);
  if (found == waiters_.end()) return;
  arrivals_.erase({found->second.arrival_time, priority});
  waiters_.erase(found);
}

const ReservationQueue::Waiter& ReservationQueue::choose_waiter(TimePoint now) {
  detect_overload(now);
  if (now >= overload_end_time_) return waiters_.begin()->second;
  auto arrival = arrivals_.lower_bound({now - max_recent_wait_, {Duration::min(), {}}});
  // Without a recent arrival, the last one has the most time left.
  if (arrival == arrivals_.end()) --arrival;
  return waiters_.at(arrival->second);
}

// The wait of the oldest request alone would not do: under overload it always reaches the timeout,
// so the overload of a fixed number of sessions would never end.
void ReservationQueue::detect_overload(TimePoint now) {
  const Waiter& oldest = waiters_.begin()->second;
  const Duration drain_time = std::ssize(waiters_) * grant_interval_.get_value();
  if (now - oldest.arrival_time < oldest.timeout / 2 || drain_time < oldest.timeout * 3 / 4) return;
  // By then, all the current waiters have left.
  overload_end_time_ = now + oldest.timeout;
  max_recent_wait_ = std::min(oldest.timeout / 2, kMaxRecentWait);
}

// Two grants per expiry double the concurrent reservations, so n abandoned ones take log(n)
// timeouts.
void ReservationQueue::record_expiry() {
  if (++expiry_count_ > kMaxSerialExpiryCount) concurrent_grant_count_ += 2;
}

void ReservationQueue::record_grant(TimePoint now) {
  if (concurrent_grant_count_ > 0) --concurrent_grant_count_;
  if (const std::optional<TimePoint> previous_time = std::exchange(grant_time_, now)) {
    // One pause, such as a failover of another participant, must not look like an overload.
    const Duration interval = grant_interval_.get_value();
    grant_interval_.add_sample(std::min(now - *previous_time, 4 * interval + 1ms));
  }
}

}  // namespace minitx

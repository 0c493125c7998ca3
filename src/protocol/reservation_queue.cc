#include "protocol/reservation_queue.h"

#include <algorithm>

namespace minitx {
namespace {

// New requests have their normal latency this long after the end of an overload.
constexpr Duration kMaxRecentWait = 500ms;
constexpr size_t kBatchGrowthFactor = 16;

std::pair<TimePoint, Priority> get_arrival_key(const ReservationQueue::Waiter& waiter) {
  const bool is_backlog = waiter.client_queue_state == ClientQueueState::kBacklog;
  return {is_backlog ? TimePoint::min() : waiter.arrival_time, waiter.priority};
}

}  // namespace

void ReservationQueue::add_waiter(Waiter waiter) {
  waiter.earlier_grant_count = grant_count_;
  if (waiter.client_queue_state != ClientQueueState::kNormal) {
    client_overload_end_time_ =
        std::max(client_overload_end_time_, waiter.arrival_time + waiter.timeout);
  }
  waiters_.emplace(waiter.priority, waiter);
  arrivals_.insert(get_arrival_key(waiter));
}

void ReservationQueue::remove_waiter(const Priority& priority) {
  const auto found = waiters_.find(priority);
  if (found == waiters_.end()) return;
  arrivals_.erase(get_arrival_key(found->second));
  waiters_.erase(found);
}

const ReservationQueue::Waiter& ReservationQueue::choose_waiter(TimePoint now) {
  detect_overload(now);
  const bool is_overloaded = now < overload_end_time_;
  if (!is_overloaded && now >= client_overload_end_time_) return waiters_.begin()->second;
  const TimePoint min_time = is_overloaded ? now - max_recent_wait_ : TimePoint::min() + 1ns;
  auto arrival = arrivals_.lower_bound({min_time, {Duration::min(), {}}});
  // Without a recent arrival, the last one has the most time left.
  if (arrival == arrivals_.end()) --arrival;
  return waiters_.at(arrival->second);
}

void ReservationQueue::record_unused_reservation() {
  batch_size_ = std::clamp<size_t>(batch_size_ * kBatchGrowthFactor, 1, waiters_.size());
  remaining_release_count_ = batch_size_ - 1;
}

bool ReservationQueue::take_release() {
  if (remaining_release_count_ == 0) return false;
  --remaining_release_count_;
  return true;
}

ClientQueueState ReservationQueue::get_state(TimePoint now, Duration wait) const {
  if (now >= overload_end_time_) return ClientQueueState::kNormal;
  return wait > max_recent_wait_ ? ClientQueueState::kBacklog : ClientQueueState::kOverloaded;
}

// The wait of the oldest request alone would not do: under overload it always reaches the timeout,
// so the overload of a fixed number of sessions would never end.
void ReservationQueue::detect_overload(TimePoint now) {
  const Waiter& oldest = waiters_.begin()->second;
  const Duration wait = now - oldest.arrival_time;
  // The mean over that wait, so that one pause, such as a failover, does not look like an overload.
  const auto grant_interval = 1.0 * wait / (grant_count_ - oldest.earlier_grant_count + 1);
  if (wait < oldest.timeout / 2 || waiters_.size() * grant_interval < oldest.timeout * 3 / 4)
    return;
  // By then, all the current waiters have left.
  overload_end_time_ = now + oldest.timeout;
  max_recent_wait_ = std::min(oldest.timeout / 2, kMaxRecentWait);
}

}  // namespace minitx

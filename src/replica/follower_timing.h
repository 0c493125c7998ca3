// What a primary measures of one follower for the manager: how far it lags, and how fast it
// answers.
#pragma once

#include <deque>
#include <optional>
#include <utility>

#include "base/lsn.h"
#include "env/scheduler.h"

namespace minitx {

// The age of the oldest record that the follower has not synced.
class LagMeter {
 public:
  // Precondition: `last_lsn` is at least that of the previous call.
  void add_records(Lsn last_lsn, TimePoint now) {
    if (groups_.empty() ||
        (now - groups_.back().start_time >= kResolution && groups_.size() < kMaxGroupCount)) {
      groups_.push_back({last_lsn, now});
    }
    groups_.back().last_lsn = last_lsn;
  }
  void remove_records(Lsn synced_lsn) {
    while (!groups_.empty() && groups_.front().last_lsn <= synced_lsn) groups_.pop_front();
  }
  // Too high by up to kResolution.
  Duration get_lag(TimePoint now) const {
    return groups_.empty() ? Duration::zero() : now - groups_.front().start_time;
  }

 private:
  static constexpr Duration kResolution = 20ms;
  static constexpr size_t kMaxGroupCount = 4096;

  struct Group {
    Lsn last_lsn;
    TimePoint start_time;
  };
  std::deque<Group> groups_;
};

// Times consecutive exchanges. Each is weighted by its duration, because a throttled host completes
// many fast exchanges between two pauses.
class ResponseTimeMeter {
 public:
  // The follower will echo this send time, or a later one.
  void record_request(TimePoint now) {
    if (!request_time_) request_time_ = now;
  }
  // For a stop of the primary itself, which need not coincide with an exchange.
  void add_delay(Duration delay) {
    const auto length = static_cast<double>(delay.count());
    length_sum_ += length;
    square_sum_ += length * length;
  }
  void record_response(TimePoint echoed_send_time, TimePoint now) {
    if (!request_time_ || echoed_send_time < *request_time_) return;
    add_delay(now - *std::exchange(request_time_, std::nullopt));
    if (now < window_end_time_ || length_sum_ == 0) return;
    response_time_ = Duration(static_cast<int64_t>(square_sum_ / length_sum_));
    length_sum_ = square_sum_ = 0;
    window_end_time_ = now + kWindowLength;
  }
  // Of the last complete window; zero before the first response.
  Duration get_response_time() const { return response_time_; }

 private:
  static constexpr Duration kWindowLength = 500ms;

  std::optional<TimePoint> request_time_;
  TimePoint window_end_time_ = TimePoint::min();
  double length_sum_ = 0;
  double square_sum_ = 0;
  Duration response_time_{};
};

}  // namespace minitx

// Counts events in one-second windows.
#pragma once

#include "env/scheduler.h"

namespace minitx {

inline int64_t get_window_index(TimePoint time) { return time.time_since_epoch() / 1s; }

class RateCounter {
 public:
  void count_event(TimePoint now) {
    if (const int64_t index = get_window_index(now); index != index_) {
      previous_count_ = get_rate(now);
      count_ = 0;
      index_ = index;
    }
    ++count_;
  }

  // Returns the count of the last full window.
  uint32_t get_rate(TimePoint now) const {
    const int64_t age = get_window_index(now) - index_;
    return age == 0 ? previous_count_ : age == 1 ? count_ : 0;
  }

 private:
  int64_t index_ = 0;
  uint32_t count_ = 0;
  uint32_t previous_count_ = 0;
};

}  // namespace minitx

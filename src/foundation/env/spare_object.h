// Keeps one object with large buffers between requests, so that the next request finds their pages
// resident. A new page costs about ten times as much to fill.
#pragma once

#include <utility>

#include "env/scheduler.h"

namespace minitx {

inline constexpr Duration kSpareObjectRetention = 1s;

template <typename T>
class SpareObject {
 public:
  explicit SpareObject(Scheduler& scheduler) : timer_(scheduler) {}

  // Returns T() if there is none.
  T take_object() { return std::exchange(object_, T()); }

  // Replaces the spare object, and destroys it unless it is taken within kSpareObjectRetention.
  void keep_object(T object) {
    std::swap(object_, object);
    timer_.start_after(kSpareObjectRetention, [this] { take_object(); });
  }

 private:
  T object_{};
  Timer timer_;
};

}  // namespace minitx

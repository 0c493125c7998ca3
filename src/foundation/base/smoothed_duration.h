// An exponentially weighted moving average.
#pragma once

#include "minitx/types.h"

namespace minitx {

class SmoothedDuration {
 public:
  // Without `initial_value`, the first sample counts in full.
  explicit SmoothedDuration(Duration initial_value = {}, int weight_divisor = 8)
      : value_(initial_value), weight_divisor_(weight_divisor) {}

  void add_sample(Duration sample) {
    value_ = value_ == Duration::zero() ? sample : value_ + (sample - value_) / weight_divisor_;
  }
  // Returns `initial_value` before the first sample.
  Duration get_value() const { return value_; }

 private:
  Duration value_;
  int weight_divisor_;
};

}  // namespace minitx

// An exponentially weighted moving average.
#pragma once

#include "minitx/types.h"

namespace minitx {

class SmoothedDuration {
 public:
  // Without `initial_value`, the first sample counts in full.
  explicit SmoothedDuration(Duration initial_value = {}) : value_(initial_value) {}

  void add_sample(Duration sample) {
    value_ = value_ == Duration::zero() ? sample : value_ + (sample - value_) / kWeightDivisor;
  }
  // Returns `initial_value` before the first sample.
  Duration get_value() const { return value_; }

 private:
  static constexpr int kWeightDivisor = 8;

  Duration value_;
};

}  // namespace minitx

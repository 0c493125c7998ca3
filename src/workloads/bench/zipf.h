// Uneven traffic.
#pragma once

#include <cstdint>

#include "bench/workload.h"

namespace minitx::bench {

// Draws ranks in [0, count) with probability proportional to 1 / (rank + 1)^exponent, in constant
// time and memory, by rejection-inversion (Hörmann and Derflinger, 1996).
class ZipfDistribution {
 public:
  // Precondition: count > 0 and exponent >= 0. An exponent of 0 is the uniform distribution.
  ZipfDistribution(uint64_t count, double exponent);

  uint64_t generate_rank(RandomEngine& random) const;

 private:
  // The antiderivative of x^-exponent, and its inverse.
  double integrate_density(double x) const;
  double invert_integral(double area) const;

  uint64_t count_;
  double exponent_;
  double min_area_;
  double max_area_;
};

}  // namespace minitx::bench

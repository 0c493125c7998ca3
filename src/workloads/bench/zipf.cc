#include "bench/zipf.h"

#include <algorithm>
#include <cmath>

#include "base/errors.h"

namespace minitx::bench {

ZipfDistribution::ZipfDistribution(uint64_t count, double exponent)
    : count_(count),
      exponent_(exponent),
      min_area_(integrate_density(1.5) - 1),
      max_area_(integrate_density(static_cast<double>(count) + 0.5)) {
  MINITX_CHECK(count > 0 && exponent >= 0, "count={} exponent={}", count, exponent);
}

uint64_t ZipfDistribution::generate_rank(RandomEngine& random) const {
  std::uniform_real_distribution<double> area_distribution(min_area_, max_area_);
  while (true) {
    const double area = area_distribution(random);
    const double value =
        std::clamp(std::round(invert_integral(area)), 1.0, static_cast<double>(count_));
    // The density is convex, so the area around `value` is at least its weight. Reject the excess.
    if (area >= integrate_density(value + 0.5) - std::pow(value, -exponent_)) {
      return static_cast<uint64_t>(value) - 1;
    }
  }
}

double ZipfDistribution::integrate_density(double x) const {
  const double power = 1 - exponent_;
  return power == 0 ? std::log(x) : std::expm1(power * std::log(x)) / power;
}

double ZipfDistribution::invert_integral(double area) const {
  const double power = 1 - exponent_;
  return std::exp(power == 0 ? area : std::log1p(power * area) / power);
}

}  // namespace minitx::bench

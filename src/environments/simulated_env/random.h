// The seeded source of every choice in a simulation. The standard distributions are not used,
// because their results differ between library versions.
#pragma once

#include <cstdint>
#include <initializer_list>
#include <iterator>
#include <random>

#include "minitx/types.h"

namespace minitx {

struct DurationRange {
  Duration min;
  Duration max;
};

class Random {
 public:
  explicit Random(uint64_t seed) : engine_(seed) {}

  uint64_t draw_bits() { return engine_(); }
  // Returns a value in [0, count). Precondition: count > 0.
  uint64_t draw_index(uint64_t count) {
    return static_cast<uint64_t>((__uint128_t{engine_()} * count) >> 64);
  }
  // Returns a value in [min, max].
  uint64_t draw_integer(uint64_t min, uint64_t max) { return min + draw_index(max - min + 1); }
  Duration draw_duration(DurationRange range) {
    return Duration(draw_integer(range.min.count(), range.max.count()));
  }
  // Returns a value in [0, 1).
  double draw_fraction() { return static_cast<double>(engine_() >> 11) * 0x1p-53; }
  bool draw_chance(double probability) { return probability > 0 && draw_fraction() < probability; }

  // Precondition: there is at least one element.
  template <typename Container>
  auto& draw_element(Container& elements) {
    return *std::next(elements.begin(), draw_index(elements.size()));
  }
  template <typename T>
  T draw_choice(std::initializer_list<T> choices) {
    return draw_element(choices);
  }

 private:
  std::mt19937_64 engine_;
};

}  // namespace minitx

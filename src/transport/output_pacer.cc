#include "transport/output_pacer.h"

#include <algorithm>

namespace minitx {
namespace {

// Holds several of the longest slots.
constexpr Duration kWindowLength = 16ms;
constexpr double kMaxGrowthFactor = 4;
constexpr int kRoundTripSmoothingDivisor = 4;

}  // namespace

TimePoint OutputPacer::record_write(TimePoint now) {
  write_count_.fetch_add(1, std::memory_order_relaxed);
  return round_up_time(now, get_slot_length(now));
}

void OutputPacer::record_round_trip(Duration round_trip_time) {
  const Duration mean = round_trip_time_;
  round_trip_time_ =
      mean + (std::min(round_trip_time, kMaxSlotLength) - mean) / kRoundTripSmoothingDivisor;
}

Duration OutputPacer::get_slot_length(TimePoint now) {
  TimePoint start_time = window_start_time_;
  if (now - start_time < kWindowLength ||
      !window_start_time_.compare_exchange_strong(start_time, now)) {
    return slot_length_;
  }
  // Once slots limit the busy connections, their rate is inversely proportional to the length.
  const double seconds = std::chrono::duration<double>(now - start_time).count();
  const double load = static_cast<double>(write_count_.exchange(0)) /
                      (seconds * static_cast<double>(writes_per_second_));
  const auto length = std::chrono::floor<std::chrono::microseconds>(
      std::max(slot_length_.load(), kMinSlotLength) * std::min(load, kMaxGrowthFactor));
  const Duration limited_length =
      std::min<Duration>({length, kMaxSlotLength, 2 * round_trip_time_.load()});
  slot_length_ = limited_length <= kMinSlotLength ? Duration::zero() : limited_length;
  return slot_length_;
}

}  // namespace minitx

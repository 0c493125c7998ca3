#include "transport/output_pacer.h"

#include <algorithm>
#include <cmath>

namespace minitx {
namespace {

// Holds two of the longest slots.
constexpr Duration kWindowLength = 32ms;
constexpr double kMaxGrowthFactor = 4;
constexpr int kRoundTripSmoothingDivisor = 4;

}  // namespace

TimePoint OutputPacer::record_write(TimePoint now) {
  write_count_.fetch_add(1, std::memory_order_relaxed);
  return round_up_time(now, get_slot_length(now));
}

void OutputPacer::record_round_trip(Duration round_trip_time) {
  const Duration limit = std::min(slot_length_limit_.load(), kLongSlotLength);
  slot_length_limit_ =
      limit + (std::min(2 * round_trip_time, kLongSlotLength) - limit) / kRoundTripSmoothingDivisor;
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
  using Microseconds = std::chrono::duration<double, std::micro>;
  const Duration old_length = std::max(slot_length_.load(), kMinSlotLength);
  Microseconds length = old_length * load;
  if (length > kLongSlotLength) length = kLongSlotLength * std::sqrt(length / kLongSlotLength);
  length =
      std::min<Microseconds>({length, kMaxGrowthFactor * old_length, slot_length_limit_.load()});
  const Duration limited_length = std::chrono::floor<std::chrono::microseconds>(length);
  slot_length_ = limited_length <= kMinSlotLength ? Duration::zero() : limited_length;
  return slot_length_;
}

}  // namespace minitx

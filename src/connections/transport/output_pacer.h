// Coalesces the output of busy connections, so that together they stay near a number of writes per
// second. Each write costs a packet or a wake-up, whatever its size. Thread-safe.
//
// Time is divided into slots, and a connection writes at most once per slot: at once if it has not
// written in this one, and otherwise at the start of the next. The slots have length zero while the
// connections stay below the rate by themselves. See journal/host-links.md.
#pragma once

#include <atomic>
#include <cstdint>

#include "env/scheduler.h"

namespace minitx {

class OutputPacer {
 public:
  // A connection with this much output does not wait, since a longer write would save little.
  static constexpr size_t kMaxHeldBytes = size_t{32} << 10;
  static constexpr Duration kMinSlotLength = 32us;
  // A longer slot costs so much latency that the allowed rate grows in proportion to its length.
  // Neither length is a multiple of the kernel's tick, with which /proc/stat would miss the work.
  static constexpr Duration kLongSlotLength = 3900us;
  static constexpr Duration kMaxSlotLength = 4 * kLongSlotLength;

  explicit OutputPacer(uint64_t writes_per_second) : writes_per_second_(writes_per_second) {}

  // Returns the earliest time of the same connection's next write.
  TimePoint record_write(TimePoint now);
  // Slots stay within twice the typical sample and kLongSlotLength, so that pacing never dominates
  // a fast network's latency.
  void record_round_trip(Duration round_trip_time);
  Duration get_slot_length(TimePoint now);

 private:
  const uint64_t writes_per_second_;
  std::atomic<uint64_t> write_count_ = 0;  // Since window_start_time_.
  std::atomic<TimePoint> window_start_time_{};
  std::atomic<Duration> slot_length_{};
  std::atomic<Duration> slot_length_limit_{kMaxSlotLength};
};

// Returns the first multiple of `interval` after `time`; `time` itself if `interval` is zero.
inline TimePoint round_up_time(TimePoint time, Duration interval) {
  return interval == Duration::zero() ? time
                                      : time + (interval - time.time_since_epoch() % interval);
}

}  // namespace minitx

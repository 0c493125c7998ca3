// Derives from the log's past writes how many unpersisted bytes an early result may cover (S11).
#pragma once

#include <algorithm>

#include "env/disk.h"
#include "env/scheduler.h"

namespace minitx {

// A write takes a fixed time plus a time per byte. Scaling its whole latency to a larger size
// therefore overestimates the latency of that size. See journal/early-backlog-limit.md.
class BacklogLimit {
 public:
  // The WorkBudget lets at most 3.25 limits share the frames of an early result, and those
  // must fit into the 200 ms of P4.
  static constexpr Duration kTargetLatency = 50ms;
  // Small writes justify no more than this: a throttled disk completes them at full speed.
  static constexpr uint64_t kInitialBytes = uint64_t{32} << 10;
  static constexpr uint64_t kMaxGrowthFactor = 2;
  static constexpr Duration kPeakLifetime = 1s;

  // The log has persisted `byte_count` bytes at `now`, within `latency` of their append.
  void add_sample(uint64_t byte_count, Duration latency, TimePoint now) {
    byte_count = std::max<uint64_t>(byte_count, kDiskBlockBytes);
    scaled_bytes_ = byte_count * (kTargetLatency / 1us) / std::max<int64_t>(latency / 1us, 1);
    const uint64_t proven_bytes = std::min(scaled_bytes_, kMaxGrowthFactor * byte_count);
    if (proven_bytes >= get_peak_bytes(now) || latency > kTargetLatency) {
      peak_bytes_ = proven_bytes;
      peak_end_time_ = now + kPeakLifetime;
    }
  }
  // Returns 0 before the first sample.
  uint64_t get_byte_count(TimePoint now) const {
    return std::min(scaled_bytes_, std::max(kInitialBytes, get_peak_bytes(now)));
  }

 private:
  uint64_t get_peak_bytes(TimePoint now) const { return now < peak_end_time_ ? peak_bytes_ : 0; }

  uint64_t scaled_bytes_ = 0;  // The latest sample, scaled to kTargetLatency.
  uint64_t peak_bytes_ = 0;
  TimePoint peak_end_time_;
};

}  // namespace minitx

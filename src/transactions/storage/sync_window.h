// Bounds the unsynced bytes of one background writer. A disk's write cache accepts them faster than
// it stores them, and the log's next sync waits for them all, as do the early results in it (S11).
#pragma once

#include <algorithm>

#include "env/disk.h"
#include "env/scheduler.h"

namespace minitx {

// What the log's latest syncs allow the background writers.
class BackgroundAllowance {
 public:
  // A primary gives no early result while its syncs take longer.
  static constexpr Duration kSlowSyncLatency = 60ms;
  // What a window may take beyond the disk's fixed latency.
  static constexpr Duration kWindowTime = 40ms;

  void record_log_sync(uint64_t frame_bytes, Duration latency) {
    previous_latency_ = std::exchange(latency_, latency);
    frame_bytes_ = frame_bytes;
  }

  // Returns the most that may count as the disk's fixed latency. A large frame shows only its own
  // transfer, beside which other nodes on the disk can have early results.
  Duration get_max_fixed_latency() const {
    return frame_bytes_ > kMaxInitialBytes
               ? kSlowSyncLatency
               : std::max(kSlowSyncLatency, std::min(latency_, previous_latency_));
  }
  // Returns the size of a window that the log's latest sync has shown to take little time.
  uint64_t get_min_window_bytes() const {
    const uint64_t scaled_bytes = kDiskBlockBytes * (kWindowTime / (latency_ + 1ns));
    return std::max(std::clamp<uint64_t>(scaled_bytes, kDiskBlockBytes, kMaxInitialBytes),
                    latency_ <= kSlowSyncLatency
                        ? frame_bytes_
                        : frame_bytes_ * (kWindowTime / 1us) / (latency_ / 1us));
  }

 private:
  static constexpr uint64_t kMaxInitialBytes = uint64_t{32} << 10;

  Duration latency_{};
  Duration previous_latency_{};
  uint64_t frame_bytes_ = 0;
};

// The writer syncs after each window. A window has the size of the previous one, scaled to the
// allowed time and at most doubled. See journal/background-write-window.md.
class SyncWindow {
 public:
  explicit SyncWindow(const BackgroundAllowance& allowance) : allowance_(allowance) {}

  // Returns a multiple of kDiskBlockBytes; 0 if the writer must sync first.
  uint64_t get_free_bytes(TimePoint now) const {
    // A long latency also varies more, which must not keep the window small.
    const Duration allowed_time =
        fixed_latency_ + std::max(BackgroundAllowance::kWindowTime, fixed_latency_ / 2);
    const double factor = std::min(kMaxGrowthFactor, allowed_time / (1.0 * last_duration_));
    auto scaled_bytes = static_cast<uint64_t>(
        now - last_end_time_ > kSampleLifetime ? 0 : factor * static_cast<double>(last_bytes_));
    // Otherwise the rounding below keeps a window of one block from growing.
    if (scaled_bytes > last_bytes_)
      scaled_bytes = std::max(scaled_bytes, last_bytes_ + kDiskBlockBytes);
    const uint64_t size = std::max(scaled_bytes, allowance_.get_min_window_bytes());
    return (size - std::min(size, written_bytes_)) / kDiskBlockBytes * kDiskBlockBytes;
  }
  void record_write(uint64_t byte_count, TimePoint start_time) {
    if (written_bytes_ == 0) start_time_ = start_time;
    written_bytes_ += byte_count;
  }
  // Ends the window. Its duration includes the writer's pauses, because the cache drains in them.
  void record_sync(TimePoint end_time) {
    last_bytes_ = std::exchange(written_bytes_, 0);
    last_duration_ = std::max<Duration>(end_time - start_time_, 1ns);
    // Only a window of one block can raise it, since a larger one also delays the log's syncs.
    fixed_latency_ =
        std::min(last_duration_, last_bytes_ <= kDiskBlockBytes ? allowance_.get_max_fixed_latency()
                                                                : fixed_latency_);
    last_end_time_ = end_time;
  }

 private:
  static constexpr double kMaxGrowthFactor = 2;
  static constexpr Duration kSampleLifetime = 1s;

  const BackgroundAllowance& allowance_;
  uint64_t written_bytes_ = 0;
  TimePoint start_time_;
  uint64_t last_bytes_ = 0;
  Duration last_duration_ = 1ns;
  // The time of a window of one block, which a smaller window cannot save.
  Duration fixed_latency_{};
  TimePoint last_end_time_;
};

}  // namespace minitx

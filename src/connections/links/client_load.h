// Decides whether many local clients keep a relay busy. A few fast clients never do: their latency
// matters more than the CPU time that sharing would save.
#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "env/scheduler.h"

namespace minitx {

struct ClientLoadOptions {
  Duration sample_interval = 100ms;
  // A sample counts this many frames of one client at most.
  uint32_t max_frames_per_client = 20;
  // The relay is busy from a sample with this many frames, until idle_sample_count consecutive
  // samples have fewer than half as many.
  uint32_t busy_frame_count = 400;
  uint32_t idle_sample_count = 30;
};

class ClientLoad {
 public:
  explicit ClientLoad(const ClientLoadOptions& options) : options_(options) {}

  bool is_busy() const { return remaining_sample_count_ > 0; }
  // Returns whether further samples could change is_busy().
  bool needs_samples(size_t client_count) const {
    return is_busy() || client_count * options_.max_frames_per_client >= options_.busy_frame_count;
  }
  void add_client_frames(uint32_t frame_count) {
    frame_count_ += std::min(frame_count, options_.max_frames_per_client);
  }
  // Returns whether is_busy() has changed.
  bool finish_sample() {
    const bool was_busy = is_busy();
    if (std::exchange(frame_count_, 0) * (was_busy ? 2 : 1) >= options_.busy_frame_count) {
      remaining_sample_count_ = options_.idle_sample_count;
    } else if (was_busy) {
      --remaining_sample_count_;
    }
    return is_busy() != was_busy;
  }

 private:
  const ClientLoadOptions options_;
  uint32_t frame_count_ = 0;
  uint32_t remaining_sample_count_ = 0;
};

}  // namespace minitx

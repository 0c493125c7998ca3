// A histogram with power-of-two buckets, cheap enough for the commit path.
#pragma once

#include <algorithm>
#include <bit>
#include <vector>

#include "base/codec.h"

namespace minitx {

struct LatencyHistogram {
  // The last bucket also counts every longer sample.
  static constexpr size_t kMaxBucketCount = 28;

  // Bucket `index` counts the samples below this bound that no earlier bucket counts.
  static constexpr Duration get_bucket_bound(size_t index) {
    return std::chrono::microseconds(int64_t{1} << index);
  }

  void add_sample(Duration latency) {
    const uint64_t microseconds = std::max<int64_t>(latency / std::chrono::microseconds(1), 0);
    const size_t index = std::min<size_t>(std::bit_width(microseconds), kMaxBucketCount - 1);
    if (index >= bucket_counts.size()) bucket_counts.resize(index + 1);
    ++bucket_counts[index];
    sum_us += microseconds;
  }

  uint64_t get_bucket_count(size_t index) const {
    return index < bucket_counts.size() ? bucket_counts[index] : 0;
  }

  // Omits trailing empty buckets.
  std::vector<uint64_t> bucket_counts;
  uint64_t sum_us = 0;
  MINITX_FIELDS(bucket_counts, sum_us)
};

}  // namespace minitx

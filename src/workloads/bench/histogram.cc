#include "bench/histogram.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <limits>

namespace minitx::bench {
namespace {

// Each power of two is split into 2^kPrecisionBits buckets.
constexpr size_t kPrecisionBits = 6;

size_t get_bucket_index(uint64_t latency_us) {
  const size_t shift =
      std::max<size_t>(std::bit_width(latency_us), kPrecisionBits + 1) - (kPrecisionBits + 1);
  return (shift << kPrecisionBits) + (latency_us >> shift);
}

uint64_t get_bucket_max(size_t bucket_index) {
  const size_t shift = std::max<size_t>(bucket_index >> kPrecisionBits, 1) - 1;
  return ((bucket_index - (shift << kPrecisionBits) + 1) << shift) - 1;
}

}  // namespace

void LatencyHistogram::record_latency(uint64_t latency_us) {
  add_to_bucket(get_bucket_index(latency_us), 1);
  max_latency_us_ = std::max(max_latency_us_, latency_us);
}

void LatencyHistogram::merge(const LatencyHistogram& other) {
  for (size_t index = 0; index < other.bucket_counts_.size(); ++index) {
    add_to_bucket(index, other.bucket_counts_[index]);
  }
  failure_count_ += other.failure_count_;
  max_latency_us_ = std::max(max_latency_us_, other.max_latency_us_);
}

double LatencyHistogram::get_quantile(double fraction) const {
  if (get_total_count() == 0) return 0;
  const double rank = std::max(1.0, std::ceil(fraction * static_cast<double>(get_total_count())));
  double cumulative_count = 0;
  for (size_t index = 0; index < bucket_counts_.size(); ++index) {
    cumulative_count += static_cast<double>(bucket_counts_[index]);
    if (cumulative_count >= rank) {
      return static_cast<double>(std::min(get_bucket_max(index), max_latency_us_));
    }
  }
  return std::numeric_limits<double>::infinity();
}

void LatencyHistogram::add_to_bucket(size_t bucket_index, uint64_t count) {
  if (bucket_index >= bucket_counts_.size()) bucket_counts_.resize(bucket_index + 1);
  bucket_counts_[bucket_index] += count;
  success_count_ += count;
}

void to_json(nlohmann::json& json, const LatencyHistogram& histogram) {
  auto buckets = nlohmann::json::array();
  for (size_t index = 0; index < histogram.bucket_counts_.size(); ++index) {
    const uint64_t count = histogram.bucket_counts_[index];
    if (count > 0) buckets.push_back({get_bucket_max(index), count});
  }
  json = {{"buckets", buckets},
          {"failure_count", histogram.failure_count_},
          {"max_latency_us", histogram.max_latency_us_}};
}

void from_json(const nlohmann::json& json, LatencyHistogram& histogram) {
  histogram = {};
  for (const auto& bucket : json.at("buckets")) {
    histogram.add_to_bucket(get_bucket_index(bucket.at(0)), bucket.at(1));
  }
  histogram.failure_count_ = json.at("failure_count");
  histogram.max_latency_us_ = json.at("max_latency_us");
}

}  // namespace minitx::bench

// Latency distributions.
#pragma once

#include <cstdint>
#include <nlohmann/json.hpp>
#include <vector>

namespace minitx::bench {

// Counts latencies in buckets whose width is at most 1/64 of their lower bound. A failed operation
// counts as slower than any latency. Histograms merge without loss.
class LatencyHistogram {
 public:
  void record_latency(uint64_t latency_us);
  void record_failure() { ++failure_count_; }
  void merge(const LatencyHistogram& other);

  uint64_t get_success_count() const { return success_count_; }
  uint64_t get_failure_count() const { return failure_count_; }
  uint64_t get_total_count() const { return success_count_ + failure_count_; }

  // Returns an upper bound, in microseconds, on the latency of the fastest `fraction` of the
  // operations: infinity if they include a failure, and 0 if the histogram is empty.
  double get_quantile(double fraction) const;

  // Throws nlohmann::json::exception if `json` is not the output of to_json.
  friend void from_json(const nlohmann::json& json, LatencyHistogram& histogram);
  friend void to_json(nlohmann::json& json, const LatencyHistogram& histogram);

 private:
  void add_to_bucket(size_t bucket_index, uint64_t count);

  std::vector<uint64_t> bucket_counts_;
  uint64_t success_count_ = 0;
  uint64_t failure_count_ = 0;
  uint64_t max_latency_us_ = 0;
};

}  // namespace minitx::bench

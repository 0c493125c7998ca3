// Aggregation of the clients' samples in the parent process.
#pragma once

#include <string>
#include <vector>

#include "bench/client_channel.h"
#include "bench/measurements.h"

namespace minitx::bench {

class SampleCollector {
 public:
  SampleCollector(const WorkloadDescription& workload, const BenchOptions& options,
                  ClientChannel& channel);

  // Empties every client's ring buffer.
  void collect_samples();
  // Describes the updates collected since the last call, which was `elapsed_time` ago.
  std::string take_progress_text(Duration elapsed_time);
  // Call once, after the clients have exited. Leaves the CPU times and the client losses unset.
  Measurements take_measurements();

 private:
  void record_sample(uint32_t local_index, const Sample& sample);
  void record_update(uint32_t local_index, const Sample& sample);
  TimelineInterval* find_interval(int64_t time_us);

  const WorkloadDescription& workload_;
  const BenchOptions& options_;
  ClientChannel& channel_;
  const std::vector<OperationKind> kinds_;
  std::vector<LatencyHistogram> kind_latencies_;
  std::vector<uint64_t> kind_exchange_counts_;
  std::vector<uint64_t> slot_update_counts_;
  LatencyHistogram recent_updates_;
  Measurements measurements_;
};

}  // namespace minitx::bench

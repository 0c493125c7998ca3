// The raw results of a run, from which bench/report.h derives every figure.
#pragma once

#include <array>
#include <chrono>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "bench/histogram.h"
#include "bench/rollback_trace.h"
#include "bench/workload.h"

namespace minitx::bench {

inline constexpr uint32_t kMeasurementsVersion = 4;
inline constexpr std::chrono::milliseconds kTimelineInterval{100};

// Latencies of updates or of reads, split by whether the operation touched the watched node.
struct SplitLatencies {
  LatencyHistogram affected;
  LatencyHistogram unaffected;

  LatencyHistogram combine() const;
  void merge(const SplitLatencies& other);
};

struct TimelineInterval {
  // Updates that finished successfully in the interval.
  uint64_t finished_update_count = 0;
  // Updates that were scheduled to start in the interval.
  SplitLatencies updates;
};

// Latencies cover the operations that were scheduled to start inside the measured duration.
struct Measurements {
  uint32_t version = kMeasurementsVersion;
  std::string benchmark;
  std::string ack;
  uint64_t seed = 0;
  uint32_t client_count = 0;
  // One per merged host; absent in version 1.
  std::set<uint32_t> first_client_indexes;
  uint32_t depth = 0;
  double rate = 0;
  double duration_seconds = 0;
  int64_t watched_node_id = -1;

  SplitLatencies updates;
  SplitLatencies reads;
  std::map<std::string, LatencyHistogram> operations;
  // The exchanges of the successful operations of each kind; absent before version 4.
  std::map<std::string, uint64_t> exchange_counts;
  std::vector<TimelineInterval> timeline;
  // Reads that finished successfully inside the measured duration; absent before version 3.
  uint64_t finished_read_count = 0;
  // Over the successful updates.
  uint64_t attempt_count = 0;
  std::array<uint64_t, 3> update_counts_by_node_count{};  // One, two, and more nodes.
  // The fewest and the most successful updates of one slot of a surviving client.
  uint64_t min_slot_update_count = 0;
  uint64_t max_slot_update_count = 0;

  uint32_t killed_client_count = 0;
  uint64_t wrong_answer_count = 0;
  double server_cpu_seconds = 0;
  double client_cpu_seconds = 0;
  Counters counters;
  RollbackTrace rollback;  // Empty except in `hot rollback`; absent in version 1.
};

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SplitLatencies, affected, unaffected)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(TimelineInterval, finished_update_count, updates)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(
    Measurements, version, benchmark, ack, seed, client_count, depth, rate, duration_seconds,
    watched_node_id, updates, reads, operations, timeline, attempt_count,
    update_counts_by_node_count, min_slot_update_count, max_slot_update_count, killed_client_count,
    wrong_answer_count, server_cpu_seconds, client_cpu_seconds, counters, rollback,
    first_client_indexes, finished_read_count, exchange_counts)

// Returns empty measurements that describe a run with `options`.
Measurements create_measurements(std::string benchmark, const BenchOptions& options);

// Adds the measurements of another host in the same run to `total`. Counters whose names start
// with "max_" keep their maximum. Fails if the two have different settings or share a host.
Status merge_measurements(const Measurements& part, Measurements& total);

// Prints a `status` that is not ok, and counts it as a wrong answer.
void record_verification(const Status& status, Measurements& measurements);

}  // namespace minitx::bench

#include "bench/measurements.h"

#include <algorithm>

#include "base/durations.h"
#include "base/errors.h"

namespace minitx::bench {
namespace {

std::string describe_settings(const Measurements& measurements) {
  return fmt::format(
      "version={} benchmark={} ack={} rate={} duration_seconds={} interval_count={} "
      "watched_node_id={}",
      measurements.version, measurements.benchmark, measurements.ack, measurements.rate,
      measurements.duration_seconds, measurements.timeline.size(), measurements.watched_node_id);
}

}  // namespace

LatencyHistogram SplitLatencies::combine() const {
  LatencyHistogram histogram = unaffected;
  histogram.merge(affected);
  return histogram;
}

void SplitLatencies::merge(const SplitLatencies& other) {
  affected.merge(other.affected);
  unaffected.merge(other.unaffected);
}

Measurements create_measurements(std::string benchmark, const BenchOptions& options) {
  return {.benchmark = std::move(benchmark),
          .ack = options.execute_options.ack == Acknowledgment::kDurable ? "durable" : "early",
          .seed = options.seed,
          .client_count = options.client_count,
          .first_client_indexes = {options.first_client_index},
          .depth = options.depth,
          .rate = options.rate,
          .duration_seconds = to_seconds(options.duration),
          .watched_node_id = options.watched_node_id ? int64_t{*options.watched_node_id} : -1};
}

Status merge_measurements(const Measurements& part, Measurements& total) {
  if (describe_settings(part) != describe_settings(total)) {
    return make_error(StatusCode::kInvalidArgument, "reports of different runs: ({}) and ({})",
                      describe_settings(total), describe_settings(part));
  }
  for (const uint32_t index : part.first_client_indexes) {
    if (total.first_client_indexes.insert(index).second) continue;
    return make_error(StatusCode::kInvalidArgument,
                      "two reports of the same host: first_client_index={}", index);
  }
  total.client_count += part.client_count;
  total.updates.merge(part.updates);
  total.reads.merge(part.reads);
  for (const auto& [name, histogram] : part.operations) total.operations[name].merge(histogram);
  for (const auto& [name, count] : part.exchange_counts) total.exchange_counts[name] += count;
  for (size_t index = 0; index < part.timeline.size(); ++index) {
    total.timeline[index].finished_update_count += part.timeline[index].finished_update_count;
    total.timeline[index].updates.merge(part.timeline[index].updates);
  }
  total.finished_read_count += part.finished_read_count;
  total.attempt_count += part.attempt_count;
  for (size_t index = 0; index < part.update_counts_by_node_count.size(); ++index) {
    total.update_counts_by_node_count[index] += part.update_counts_by_node_count[index];
  }
  total.min_slot_update_count = std::min(total.min_slot_update_count, part.min_slot_update_count);
  total.max_slot_update_count = std::max(total.max_slot_update_count, part.max_slot_update_count);
  total.killed_client_count += part.killed_client_count;
  total.wrong_answer_count += part.wrong_answer_count;
  total.server_cpu_seconds += part.server_cpu_seconds;
  total.client_cpu_seconds += part.client_cpu_seconds;
  for (const auto& [name, count] : part.counters) {
    uint64_t& total_count = total.counters[name];
    total_count = name.starts_with("max_") ? std::max(total_count, count) : total_count + count;
  }
  merge_rollback_trace(part.rollback, total.rollback);
  return {};
}

void record_verification(const Status& status, Measurements& measurements) {
  if (status.ok()) return;
  fmt::print(stderr, "verification failed: {}\n", status.message());
  ++measurements.wrong_answer_count;
}

}  // namespace minitx::bench

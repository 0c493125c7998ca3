#include "bench/sample_collector.h"

#include <algorithm>

#include "base/durations.h"

namespace minitx::bench {
namespace {

using std::chrono::microseconds;

void record_latency(const Sample& sample, LatencyHistogram& histogram) {
  if (sample.failed) {
    histogram.record_failure();
  } else {
    histogram.record_latency(sample.latency_us);
  }
}

void record_latency(const Sample& sample, SplitLatencies& latencies) {
  record_latency(sample, sample.touched_watched_node ? latencies.affected : latencies.unaffected);
}

}  // namespace

SampleCollector::SampleCollector(const WorkloadDescription& workload, const BenchOptions& options,
                                 ClientChannel& channel)
    : workload_(workload),
      options_(options),
      channel_(channel),
      kinds_(workload.get_operation_kinds()),
      kind_latencies_(kinds_.size()),
      kind_exchange_counts_(kinds_.size()),
      slot_update_counts_(size_t{options.client_count} * options.depth),
      measurements_(create_measurements(workload.get_name(), options)) {
  measurements_.timeline.resize((options.duration - Duration(1)) / kTimelineInterval + 1);
}

void SampleCollector::collect_samples() {
  for (uint32_t local_index = 0; local_index < options_.client_count; ++local_index) {
    channel_.consume_samples(local_index,
                             [&](const Sample& sample) { record_sample(local_index, sample); });
  }
}

std::string SampleCollector::take_progress_text(Duration elapsed_time) {
  const LatencyHistogram updates = std::exchange(recent_updates_, {});
  return fmt::format("{:.0f} updates/s, p50 {} us, p99 {} us, {} errors",
                     static_cast<double>(updates.get_success_count()) / to_seconds(elapsed_time),
                     updates.get_quantile(0.5), updates.get_quantile(0.99),
                     updates.get_failure_count());
}

Measurements SampleCollector::take_measurements() {
  collect_samples();
  for (size_t index = 0; index < kinds_.size(); ++index) {
    if (kind_latencies_[index].get_total_count() == 0) continue;
    measurements_.operations[kinds_[index].name] = std::move(kind_latencies_[index]);
    measurements_.exchange_counts[kinds_[index].name] = kind_exchange_counts_[index];
  }
  const std::vector<std::string> counter_names = workload_.get_counter_names();
  std::vector<uint64_t> surviving_counts;
  for (uint32_t local_index = 0; local_index < options_.client_count; ++local_index) {
    const ClientState& state = channel_.get_client_state(local_index);
    for (size_t index = 0; index < counter_names.size(); ++index) {
      measurements_.counters[counter_names[index]] += state.counters.at(index);
    }
    if (state.phase != ClientPhase::kFinished) continue;
    const auto first_slot = slot_update_counts_.begin() + size_t{local_index} * options_.depth;
    surviving_counts.insert(surviving_counts.end(), first_slot, first_slot + options_.depth);
  }
  if (!surviving_counts.empty()) {
    const auto extremes = std::minmax_element(surviving_counts.begin(), surviving_counts.end());
    measurements_.min_slot_update_count = *extremes.first;
    measurements_.max_slot_update_count = *extremes.second;
  }
  measurements_.wrong_answer_count = channel_.get_run_state().wrong_answer_count;
  return std::move(measurements_);
}

void SampleCollector::record_sample(uint32_t local_index, const Sample& sample) {
  const bool is_update = kinds_.at(sample.kind_index).is_update;
  if (is_update) record_latency(sample, recent_updates_);
  TimelineInterval* finish_interval = find_interval(sample.start_us + sample.latency_us);
  if (!sample.failed && finish_interval != nullptr) {
    ++(is_update ? finish_interval->finished_update_count : measurements_.finished_read_count);
  }
  TimelineInterval* start_interval = find_interval(sample.start_us);
  if (start_interval == nullptr) return;
  record_latency(sample, kind_latencies_[sample.kind_index]);
  if (!sample.failed) kind_exchange_counts_[sample.kind_index] += sample.attempt_count;
  record_latency(sample, is_update ? measurements_.updates : measurements_.reads);
  if (!is_update) return;
  record_latency(sample, start_interval->updates);
  if (!sample.failed) record_update(local_index, sample);
}

void SampleCollector::record_update(uint32_t local_index, const Sample& sample) {
  measurements_.attempt_count += sample.attempt_count;
  ++measurements_.update_counts_by_node_count[std::clamp<size_t>(sample.node_count, 1, 3) - 1];
  ++slot_update_counts_[size_t{local_index} * options_.depth + sample.slot_index];
}

TimelineInterval* SampleCollector::find_interval(int64_t time_us) {
  const microseconds time(time_us);
  if (time_us < 0 || time >= options_.duration) return nullptr;
  return &measurements_.timeline[time / kTimelineInterval];
}

}  // namespace minitx::bench

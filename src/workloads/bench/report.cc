#include "bench/report.h"

#include <algorithm>
#include <cmath>

#include "base/errors.h"
#include "config/text.h"

namespace minitx::bench {
namespace {

using Json = nlohmann::ordered_json;

template <typename Numerator, typename Denominator>
double compute_ratio(Numerator numerator, Denominator denominator) {
  return denominator == 0 ? 0 : static_cast<double>(numerator) / static_cast<double>(denominator);
}

// The figures that both formats show.
struct Summary {
  explicit Summary(const Measurements& measurements)
      : updates(measurements.updates.combine()), reads(measurements.reads.combine()) {
    uint64_t finished_count = 0;
    for (const auto& interval : measurements.timeline) {
      finished_count += interval.finished_update_count;
    }
    updates_per_second = compute_ratio(finished_count, measurements.duration_seconds);
    updates_per_cpu_second = compute_ratio(finished_count, measurements.server_cpu_seconds);
    reads_per_second =
        compute_ratio(measurements.finished_read_count, measurements.duration_seconds);
    attempts_per_commit = compute_ratio(measurements.attempt_count, updates.get_success_count());
    error_count = updates.get_failure_count() + reads.get_failure_count();
    for (size_t index = 0; index < node_mix.size(); ++index) {
      node_mix[index] = compute_ratio(measurements.update_counts_by_node_count[index],
                                      updates.get_success_count());
    }
  }

  LatencyHistogram updates;
  LatencyHistogram reads;
  double updates_per_second;
  double updates_per_cpu_second;
  double reads_per_second;
  double attempts_per_commit;
  uint64_t error_count;
  std::array<double, 3> node_mix;
};

Json build_latency_json(const LatencyHistogram& histogram) {
  const auto get_quantile = [&](double fraction) {
    const double latency_us = histogram.get_quantile(fraction);
    return std::isinf(latency_us) ? Json(kInfiniteLatency) : Json(std::llround(latency_us));
  };
  return {{"count", histogram.get_total_count()},
          {"error_count", histogram.get_failure_count()},
          {"p50", get_quantile(0.5)},
          {"p99", get_quantile(0.99)},
          {"p999", get_quantile(0.999)},
          {"max", get_quantile(1)}};
}

void add_split_latencies(const Measurements& measurements, const std::string& prefix,
                         const SplitLatencies& latencies, Json& json) {
  json[prefix + "_latency_us"] = build_latency_json(latencies.combine());
  if (measurements.watched_node_id < 0) return;
  json["affected_" + prefix + "_latency_us"] = build_latency_json(latencies.affected);
  json["unaffected_" + prefix + "_latency_us"] = build_latency_json(latencies.unaffected);
}

Json build_timeline_json(const Measurements& measurements) {
  Json timeline = Json::array();
  for (const TimelineInterval& interval : measurements.timeline) {
    Json entry = {{"start_ms", timeline.size() * kTimelineInterval.count()},
                  {"finished_update_count", interval.finished_update_count}};
    add_split_latencies(measurements, "update", interval.updates, entry);
    timeline.push_back(std::move(entry));
  }
  return timeline;
}

std::optional<double> find_mean_exchange_count(const Measurements& measurements,
                                               const std::string& name) {
  const auto entry = measurements.exchange_counts.find(name);
  if (entry == measurements.exchange_counts.end()) return std::nullopt;
  return compute_ratio(entry->second, measurements.operations.at(name).get_success_count());
}

std::string format_latency_row(const std::string& name, const LatencyHistogram& histogram,
                               std::optional<double> exchange_count = std::nullopt) {
  if (histogram.get_total_count() == 0) return "";
  return fmt::format("{:<20}{:>11}{:>8}{:>10}{:>10}{:>10}{:>10}{}\n", name,
                     histogram.get_total_count(), histogram.get_failure_count(),
                     histogram.get_quantile(0.5), histogram.get_quantile(0.99),
                     histogram.get_quantile(0.999), histogram.get_quantile(1),
                     exchange_count ? fmt::format("{:>11.3f}", *exchange_count) : "");
}

std::string format_latency_table(const Measurements& measurements, const Summary& summary) {
  std::string text =
      fmt::format("{:<20}{:>11}{:>8}{:>10}{:>10}{:>10}{:>10}{:>11}\n", "latency (us)", "count",
                  "errors", "p50", "p99", "p99.9", "max", "exchanges");
  text += format_latency_row("all updates", summary.updates, summary.attempts_per_commit);
  if (measurements.watched_node_id >= 0) {
    const int64_t node_id = measurements.watched_node_id;
    text += format_latency_row(fmt::format("  on node {}", node_id), measurements.updates.affected);
    text += format_latency_row("  on other nodes", measurements.updates.unaffected);
  }
  text += format_latency_row("all reads", summary.reads);
  if (measurements.operations.size() > 1) {
    for (const auto& [name, histogram] : measurements.operations) {
      text += format_latency_row(name, histogram, find_mean_exchange_count(measurements, name));
    }
  }
  return text;
}

StatusOr<Measurements> read_report_file(const std::string& path) {
  const StatusOr<std::string> text = read_text_file(path);
  if (text.status().code() == StatusCode::kNotFound) return text.status();
  const auto reject = [&](std::string_view reason) {
    return make_error(StatusCode::kInvalidArgument, "not a benchmark report: path={}: {}", path,
                      reason);
  };
  if (!text.ok()) return reject(text.status().message());
  try {
    auto measurements = nlohmann::json::parse(*text).at("measurements").get<Measurements>();
    if (measurements.version > kMeasurementsVersion || measurements.timeline.empty()) {
      return make_error(StatusCode::kInvalidArgument,
                        "empty or newer benchmark report: path={} version={} max_version={}", path,
                        measurements.version, kMeasurementsVersion);
    }
    if (measurements.version < 3) {
      measurements.finished_read_count = measurements.reads.combine().get_success_count();
    }
    return measurements;
  } catch (const std::exception& error) {
    return reject(error.what());
  }
}

}  // namespace

Json build_json_report(const Measurements& measurements) {
  const Summary summary(measurements);
  Json report = {{"benchmark", measurements.benchmark},
                 {"client_count", measurements.client_count},
                 {"killed_client_count", measurements.killed_client_count},
                 {"verified", measurements.wrong_answer_count == 0},
                 {"error_count", summary.error_count},
                 {"updates_per_second", summary.updates_per_second},
                 {"reads_per_second", summary.reads_per_second},
                 {"attempts_per_commit", summary.attempts_per_commit},
                 {"server_cpu_seconds", measurements.server_cpu_seconds},
                 {"client_cpu_seconds", measurements.client_cpu_seconds},
                 {"updates_per_server_cpu_second", summary.updates_per_cpu_second},
                 {"node_mix",
                  {{"one", summary.node_mix[0]},
                   {"two", summary.node_mix[1]},
                   {"three_or_more", summary.node_mix[2]}}},
                 {"counters", measurements.counters}};
  if (measurements.rate == 0) {
    report["updates_per_slot"] = {{"min", measurements.min_slot_update_count},
                                  {"max", measurements.max_slot_update_count}};
  }
  add_split_latencies(measurements, "update", measurements.updates, report);
  add_split_latencies(measurements, "read", measurements.reads, report);
  report["operation_latency_us"] = Json::object();
  for (const auto& [name, histogram] : measurements.operations) {
    report["operation_latency_us"][name] = build_latency_json(histogram);
    if (const std::optional<double> count = find_mean_exchange_count(measurements, name)) {
      report["exchanges_per_operation"][name] = *count;
    }
  }
  report["timeline"] = build_timeline_json(measurements);
  report["measurements"] = nlohmann::json(measurements);
  return report;
}

std::string format_text_report(const Measurements& measurements) {
  const Summary summary(measurements);
  std::string text;
  const auto add_row = [&](std::string_view name, const auto& value) {
    text += fmt::format("{:<32}{}\n", name, value);
  };
  add_row("benchmark",
          fmt::format("{}, {} clients, depth {}, {}, {} ack", measurements.benchmark,
                      measurements.client_count, measurements.depth,
                      measurements.rate > 0 ? "open loop" : "closed loop", measurements.ack));
  add_row("updates/s", std::llround(summary.updates_per_second));
  if (summary.reads_per_second > 0) add_row("reads/s", std::llround(summary.reads_per_second));
  add_row("attempts per commit", fmt::format("{:.3f}", summary.attempts_per_commit));
  add_row("updates on 1, 2, 3+ nodes",
          fmt::format("{:.1f}%, {:.1f}%, {:.1f}%", 100 * summary.node_mix[0],
                      100 * summary.node_mix[1], 100 * summary.node_mix[2]));
  if (measurements.rate == 0) {
    add_row("updates per slot", fmt::format("{} to {}", measurements.min_slot_update_count,
                                            measurements.max_slot_update_count));
  }
  add_row("server, client CPU seconds",
          fmt::format("{:.2f}, {:.2f}", measurements.server_cpu_seconds,
                      measurements.client_cpu_seconds));
  add_row("updates per server CPU-second", std::llround(summary.updates_per_cpu_second));
  for (const auto& [name, count] : measurements.counters) add_row(name, count);
  if (measurements.killed_client_count > 0) {
    add_row("killed clients", measurements.killed_client_count);
  }
  add_row("errors", summary.error_count);
  add_row("verified", measurements.wrong_answer_count == 0 ? "yes" : "NO");
  return text + "\n" + format_latency_table(measurements, summary);
}

StatusOr<Measurements> merge_report_files(std::span<const std::string> paths) {
  if (paths.empty()) return make_error(StatusCode::kInvalidArgument, "no report to merge");
  StatusOr<Measurements> total = read_report_file(paths.front());
  if (!total.ok()) return total;
  for (const std::string& path : paths.subspan(1)) {
    const StatusOr<Measurements> part = read_report_file(path);
    MINITX_RETURN_IF_ERROR(part.ok() ? merge_measurements(*part, *total) : part.status());
  }
  record_verification(analyze_rollback_trace(total->rollback, total->counters), *total);
  return total;
}

}  // namespace minitx::bench

#include "monitoring/top_view.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <numeric>

#include "administration/health.h"
#include "base/durations.h"

namespace minitx {
namespace {

// A younger unpersisted record is part of an ordinary sync.
constexpr Duration kMinReportedDelay = 5ms;

std::string format_milliseconds(Duration duration) {
  return fmt::format("{:.2f}ms", std::chrono::duration<double, std::milli>(duration).count());
}

// Rows in descending order of a rank.
class Table {
 public:
  explicit Table(std::string header) : header_(std::move(header)) {}

  void add_row(double rank, std::string row) { rows_.emplace(rank, std::move(row)); }

  std::string format_rows(size_t row_count) const {
    std::string text = "\n" + header_ + "\n";
    for (const auto& [rank, row] : rows_) {
      if (row_count-- == 0) break;
      text += row + "\n";
    }
    return rows_.empty() ? text + "  none\n" : text;
  }

 private:
  std::string header_;
  std::multimap<double, std::string, std::greater<>> rows_;
};

// What one or more primaries did during the interval.
struct Activity {
  void add_primary(const ReplicaStatus& previous, const ReplicaStatus& current) {
    auto get_increase = [&](std::string_view name) {
      return get_statistic(current, name) - get_statistic(previous, name);
    };
    commit_count += get_increase("commit_count");
    read_count += get_increase("read_only_count");
    abort_count += get_increase("failed_compare_count") + get_increase("forced_abort_count") +
                   get_increase("revocation_count") + get_increase("refusal_count");
    lock_wait_count += get_increase("lock_wait_count");
    lock_count += current.lock_count;
    for (const char* name : {"early_latency", "durable_latency"}) {
      const LatencyHistogram old_histogram = get_histogram(previous, name);
      const LatencyHistogram new_histogram = get_histogram(current, name);
      for (size_t index = 0; index < latency_counts.size(); ++index) {
        latency_counts[index] +=
            new_histogram.get_bucket_count(index) - old_histogram.get_bucket_count(index);
      }
    }
  }

  std::string format_p99_bound() const {
    const uint64_t total_count = std::reduce(latency_counts.begin(), latency_counts.end());
    if (total_count == 0) return "-";
    size_t index = 0;
    for (uint64_t count = latency_counts[0]; count * 100 < total_count * 99;) {
      count += latency_counts[++index];
    }
    return "<" + format_milliseconds(LatencyHistogram::get_bucket_bound(index));
  }

  std::string format_row(const std::string& name, double seconds) const {
    return fmt::format("{:>6} {:>10.0f} {:>10.0f} {:>9.0f} {:>9.0f} {:>7} {:>11}", name,
                       commit_count / seconds, read_count / seconds, abort_count / seconds,
                       lock_wait_count / seconds, lock_count, format_p99_bound());
  }

  uint64_t commit_count = 0;
  uint64_t read_count = 0;
  uint64_t abort_count = 0;
  uint64_t lock_wait_count = 0;
  uint64_t lock_count = 0;
  std::array<uint64_t, LatencyHistogram::kMaxBucketCount> latency_counts{};
};

Table tabulate_activity(const ClusterStatus& previous, const ClusterStatus& current,
                        double seconds) {
  Table table("  NODE  COMMITS/S    READS/S  ABORTS/S   WAITS/S   LOCKS         P99");
  Activity total;
  for (NodeId node_id = 0; node_id < std::min(previous.nodes.size(), current.nodes.size());
       ++node_id) {
    const ReplicaStatus* old_primary = find_primary(previous.nodes[node_id]);
    const ReplicaStatus* primary = find_primary(current.nodes[node_id]);
    // Counters start at zero in each ballot.
    if (old_primary == nullptr || primary == nullptr || old_primary->ballot != primary->ballot) {
      continue;
    }
    // A primary that did not answer in time has no counters.
    if (old_primary->statistics.empty() || primary->statistics.empty()) continue;
    Activity activity;
    activity.add_primary(*old_primary, *primary);
    total.add_primary(*old_primary, *primary);
    table.add_row(activity.commit_count + activity.read_count + activity.abort_count,
                  activity.format_row(std::to_string(node_id), seconds));
  }
  table.add_row(std::numeric_limits<double>::infinity(), total.format_row("all", seconds));
  return table;
}

Table tabulate_durability_delays(const ClusterStatus& status) {
  std::map<NodeId, AwaitedNode> delays;
  for (NodeId node_id = 0; node_id < status.nodes.size(); ++node_id) {
    const ReplicaStatus* primary = find_primary(status.nodes[node_id]);
    if (primary == nullptr) continue;
    std::vector<AwaitedNode> awaited_nodes = primary->contention.awaited_nodes;
    awaited_nodes.push_back({node_id, 0, get_statistic(*primary, "durability_lag_us") * 1us});
    for (const AwaitedNode& awaited : awaited_nodes) {
      AwaitedNode& delay = delays[awaited.node_id];
      delay.dependent_count += awaited.dependent_count;
      delay.point_age = std::max(delay.point_age, awaited.point_age);
    }
  }
  Table table("Nodes that delay durability\n  NODE  UNPERSISTED FOR  DEPENDENTS  STATE");
  for (const auto& [node_id, delay] : delays) {
    if (node_id >= status.nodes.size()) continue;
    const bool is_available = status.nodes[node_id].is_available;
    if (is_available && delay.point_age < kMinReportedDelay) continue;
    table.add_row(
        delay.point_age.count(),
        fmt::format("{:>6} {:>16} {:>11}  {}", node_id, format_milliseconds(delay.point_age),
                    delay.dependent_count, is_available ? "available" : "unavailable"));
  }
  return table;
}

}  // namespace

std::string format_top_view(const ClusterReport& previous, const ClusterReport& current,
                            Duration interval, size_t row_count) {
  Table ranges("Most contended ranges\n  NODE         OFFSET    LENGTH  CONFLICTS/S");
  Table holders(
      "Oldest lock holders\n  NODE         OFFSET    LENGTH     HELD FOR  WAITERS  CLIENT");
  for (NodeId node_id = 0; node_id < current.status.nodes.size(); ++node_id) {
    const ReplicaStatus* primary = find_primary(current.status.nodes[node_id]);
    if (primary == nullptr) continue;
    for (const ContendedRange& range : primary->contention.ranges) {
      ranges.add_row(range.conflict_count,
                     fmt::format("{:>6} {:>14} {:>9} {:>12}", node_id, range.offset, range.length,
                                 range.conflict_count));
    }
    for (const LockHolder& holder : primary->contention.holders) {
      holders.add_row(
          holder.hold_duration.count(),
          fmt::format("{:>6} {:>14} {:>9} {:>12} {:>8}  {:016x}", node_id, holder.offset,
                      holder.length, format_milliseconds(holder.hold_duration), holder.waiter_count,
                      holder.client_id));
    }
  }
  const double seconds = to_seconds(interval);
  return format_health(current, assess_health(current), 1) +
         tabulate_activity(previous.status, current.status, seconds).format_rows(row_count + 1) +
         ranges.format_rows(row_count) + holders.format_rows(row_count) +
         tabulate_durability_delays(current.status).format_rows(row_count);
}

}  // namespace minitx

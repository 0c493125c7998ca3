#include "monitoring/metrics.h"

#include <prometheus/text_serializer.h>

#include <algorithm>
#include <limits>
#include <map>

#include "administration/health.h"

namespace minitx {
namespace {

using prometheus::ClientMetric;
using prometheus::MetricType;
using Labels = std::vector<ClientMetric::Label>;

// How a statistic or a histogram of a replica appears in Prometheus.
struct MetricDefinition {
  const char* statistic_name;
  // Without "minitx_". A name that ends in "_total" is a counter.
  const char* metric_name;
  const char* help;
  const char* label_name = nullptr;
  const char* label_value = nullptr;
};

constexpr const char* kAbortHelp = "Attempts that this node aborted";
constexpr const char* kLatencyHelp = "Time from a request's arrival at the primary to its reply";
constexpr auto kDefinitions = std::to_array<MetricDefinition>({
    {"commit_count", "commits_total", "Updates applied; a multi-node update counts on each node"},
    {"read_only_count", "reads_total", "Read-only requests executed"},
    {"proxy_confirmed_read_count", "proxy_confirmed_reads_total", "Reads in one round trip"},
    {"failed_compare_count", "aborts_total", kAbortHelp, "reason", "failed_compare"},
    {"forced_abort_count", "aborts_total", kAbortHelp, "reason", "forced"},
    {"revocation_count", "aborts_total", kAbortHelp, "reason", "revoked"},
    {"refusal_count", "aborts_total", kAbortHelp, "reason", "refused"},
    {"early_latency", "request_duration_seconds", kLatencyHelp, "ack", "early"},
    {"durable_latency", "request_duration_seconds", kLatencyHelp, "ack", "durable"},
    {"lock_wait_count", "lock_waits_total", "Times that a request queued for a lock"},
    {"dependency_wait_count", "dependency_waits_total", "Waits for other nodes' old points"},
    {"resolution_latency", "resolution_duration_seconds",
     "Time from the first query to the decision of an in-doubt attempt"},
    {"rollback_count", "rollbacks_total", "Failures that undid or lost commits on this node"},
    {"undone_count", "undone_commits_total", "Commits that rollbacks undid on this node"},
    {"max_rollback_depth", "rollback_depth_max", "Most commits that one rollback undid"},
    {"lock_count", "locks", "Locks held"},
    {"waiter_count", "waiting_requests", "Requests that wait for locks, points or resources"},
    {"open_vote_count", "open_votes", "Votes without a decision"},
    {"speculative_commit_count", "speculative_commits", "Commits that a crash could still undo"},
    {"kept_outcome_count", "kept_outcomes", "Outcomes kept for clients and resolvers"},
    {"connection_count", "connections", "Client and peer connections"},
    {"durability_lag_us", "durability_lag_seconds", "Age of the oldest unpersisted record"},
    {"sync_latency", "sync_duration_seconds", "Time from a log flush to the end of its sync"},
    {"log_sync_count", "log_syncs_total", "Log syncs"},
    {"log_written_bytes", "log_written_bytes_total", "Bytes written to the log"},
    {"replay_log_bytes", "replay_log_bytes", "Log that a restart would replay"},
    {"checkpoint_count", "checkpoints_total", "Checkpoints completed"},
    {"checkpoint_age_us", "checkpoint_age_seconds", "Time since the last checkpoint or the start"},
    {"checkpoint_stored_bytes", "checkpoint_bytes", "Size of the checkpoint"},
    {"unloaded_bytes", "unloaded_bytes", "Part of the checkpoint that is not in memory"},
    {"damaged_chunk_count", "damaged_chunks_total", "Damaged chunks found in the checkpoint"},
    {"promotion_count", "promotions_total", "Times that this replica became the primary"},
});
// Shorter latencies share this bucket.
constexpr size_t kFirstExportedBucket = 4;

class MetricSet {
 public:
  void add_value(const std::string& name, const char* help, Labels labels, double value) {
    const MetricType type = name.ends_with("_total") ? MetricType::Counter : MetricType::Gauge;
    ClientMetric& metric = add_metric(name, help, type, std::move(labels));
    metric.counter.value = metric.gauge.value = value;
  }

  void add_histogram(const std::string& name, const char* help, Labels labels,
                     const LatencyHistogram& source) {
    auto& histogram = add_metric(name, help, MetricType::Histogram, std::move(labels)).histogram;
    histogram.sample_sum = static_cast<double>(source.sum_us) / 1e6;
    for (size_t index = 0; index < LatencyHistogram::kMaxBucketCount; ++index) {
      histogram.sample_count += source.get_bucket_count(index);
      if (index < kFirstExportedBucket) continue;
      const std::chrono::duration<double> bound = LatencyHistogram::get_bucket_bound(index);
      histogram.bucket.push_back({histogram.sample_count, bound.count()});
    }
    histogram.bucket.back().upper_bound = std::numeric_limits<double>::infinity();
  }

  std::string serialize_metrics() && {
    std::vector<prometheus::MetricFamily> families;
    families.reserve(families_.size());
    for (auto& [name, family] : families_) families.push_back(std::move(family));
    return prometheus::TextSerializer().Serialize(families);
  }

 private:
  ClientMetric& add_metric(const std::string& name, const char* help, MetricType type,
                           Labels labels) {
    prometheus::MetricFamily& family = families_[name];
    if (family.metric.empty()) family = {"minitx_" + name, help, type};
    return family.metric.emplace_back(ClientMetric{.label = std::move(labels)});
  }

  std::map<std::string, prometheus::MetricFamily> families_;
};

void add_statistics(const ReplicaStatus& replica, const Labels& replica_labels,
                    MetricSet& metrics) {
  for (const MetricDefinition& definition : kDefinitions) {
    Labels labels = replica_labels;
    if (definition.label_name != nullptr) {
      labels.push_back({definition.label_name, definition.label_value});
    }
    for (const Statistic& statistic : replica.statistics) {
      if (statistic.name != definition.statistic_name) continue;
      const double divisor = statistic.name.ends_with("_us") ? 1e6 : 1;
      metrics.add_value(definition.metric_name, definition.help, labels, statistic.value / divisor);
    }
    for (const HistogramStatistic& histogram : replica.histograms) {
      if (histogram.name != definition.statistic_name) continue;
      metrics.add_histogram(definition.metric_name, definition.help, labels, histogram.value);
    }
  }
}

void add_node_metrics(NodeId node_id, const NodeStatus& node, MetricSet& metrics) {
  const Labels node_labels = {{"node", std::to_string(node_id)}};
  metrics.add_value("node_available", "Whether the node commits", node_labels, node.is_available);
  metrics.add_value("node_size_bytes", "Size of the address space", node_labels,
                    node.config.size_bytes);
  const ReplicaStatus* primary = find_primary(node);
  if (primary != nullptr) {
    // With an address label, a failover would start a new series, whose delta is zero.
    for (const Statistic& statistic : primary->statistics) {
      if (statistic.name != "last_rollback_epoch") continue;
      metrics.add_value(statistic.name, "Failure epoch at the latest rollback", node_labels,
                        statistic.value);
    }
  }
  for (size_t index = 0; index < node.replicas.size(); ++index) {
    const ReplicaStatus& replica = node.replicas[index];
    const Labels labels = {node_labels[0], {"address", node.config.replicas[index].address}};
    metrics.add_value("replica_up", "Whether the replica answers", labels,
                      replica.role != ReplicaRole::kDown);
    if (replica.role == ReplicaRole::kDown) continue;
    metrics.add_value("replica_primary", "Whether the replica is the primary", labels,
                      &replica == primary);
    metrics.add_value("replica_recovering", "Whether the replica has yet to catch up", labels,
                      !is_current(replica) || !replica.has_primary);
    if (primary != nullptr) {
      metrics.add_value("replication_lag_records", "The primary's records not synced here", labels,
                        get_replication_lag(*primary, replica));
    }
    add_statistics(replica, labels, metrics);
  }
}

}  // namespace

std::string format_metrics(const ClusterReport& report) {
  MetricSet metrics;
  const ClusterHealth health = assess_health(report);
  metrics.add_value("problems", "Problems that minitx status reports", {}, health.problems.size());
  metrics.add_value("failover_ready", "Whether a failover could start", {}, health.can_fail_over);
  metrics.add_value("failure_epoch", "Entries in the failure log", {}, report.status.failure_epoch);
  for (const ManagerStatus& manager : report.managers) {
    const Labels labels = {{"address", manager.address}};
    metrics.add_value("manager_up", "Whether the manager answers", labels,
                      manager.role != ManagerRole::kDown);
    metrics.add_value("manager_leader", "Whether the manager leads", labels,
                      manager.role == ManagerRole::kLeader);
  }
  for (NodeId node_id = 0; node_id < report.status.nodes.size(); ++node_id) {
    add_node_metrics(node_id, report.status.nodes[node_id], metrics);
  }
  return std::move(metrics).serialize_metrics();
}

uint64_t get_replication_lag(const ReplicaStatus& primary, const ReplicaStatus& replica) {
  const Lsn ballot_start_lsn = make_lsn(get_lsn_ballot(primary.last_lsn), 0);
  return primary.last_lsn - std::clamp(replica.synced_lsn, ballot_start_lsn, primary.last_lsn);
}

}  // namespace minitx

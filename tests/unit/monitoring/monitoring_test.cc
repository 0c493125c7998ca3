#include <gmock/gmock.h>

#include "monitoring/metrics.h"
#include "monitoring/top_view.h"

namespace minitx {
namespace {

using ::testing::ContainsRegex;
using ::testing::HasSubstr;

// Node 0 has a primary and a follower; node 1 is down.
ClusterReport make_report(Ballot ballot, uint64_t commit_count) {
  LatencyHistogram latency;
  for (uint64_t index = 0; index < commit_count; ++index) latency.add_sample(200us);
  const ReplicaStatus primary{
      .role = ReplicaRole::kPrimary,
      .ballot = ballot,
      .is_serving = true,
      .last_lsn = make_lsn(ballot, 50),
      .statistics = {{"commit_count", commit_count}, {"durability_lag_us", 1500}},
      .histograms = {{"durable_latency", latency}},
      .contention = {.holders = {{0xab, 64, 8, 3ms, 2}}, .awaited_nodes = {{1, 17, 250ms}}}};
  const ReplicaStatus follower{.role = ReplicaRole::kFollower, .synced_lsn = make_lsn(1, 43)};
  ClusterReport report;
  report.status.nodes = {{.config = {.replicas = {{"a:1"}, {"b:1"}}},
                          .ballot = ballot,
                          .is_available = true,
                          .replicas = {primary, follower}},
                         {.config = {.replicas = {{"c:1"}}}, .replicas = {{}}}};
  return report;
}

TEST(MetricsTest, ConvertsUnitsAndAccumulatesBuckets) {
  const std::string metrics = format_metrics(make_report(1, 10));
  for (const char* line : {
           R"(minitx_durability_lag_seconds{node="0",address="a:1"} 0.0015)",
           R"(minitx_replication_lag_records{node="0",address="b:1"} 7)",
           R"(minitx_node_available{node="1"} 0)",
           R"(ack="durable",le="0.000128"} 0)",
           R"(ack="durable",le="0.000256"} 10)",
           R"(ack="durable",le="+Inf"} 10)",
       }) {
    EXPECT_THAT(metrics, HasSubstr(line));
  }
}

TEST(MetricsTest, FollowerThatStoresNothingIsRecovering) {
  ClusterReport report = make_report(1, 0);
  ReplicaStatus& follower = report.status.nodes[0].replicas[1];
  const std::string metric = R"(minitx_replica_recovering{node="0",address="b:1"} )";
  EXPECT_THAT(format_metrics(report), HasSubstr(metric + "1"));
  follower.has_primary = true;
  EXPECT_THAT(format_metrics(report), HasSubstr(metric + "0"));
  follower.is_disk_full = true;
  EXPECT_THAT(format_metrics(report), HasSubstr(metric + "1"));
}

TEST(MetricsTest, ReplicationLagIgnoresEarlierBallots) {
  EXPECT_THAT(format_metrics(make_report(2, 0)),
              HasSubstr(R"(minitx_replication_lag_records{node="0",address="b:1"} 50)"));
}

TEST(TopViewTest, ShowsRatesHoldersAndTheDelayingNode) {
  const std::string view = format_top_view(make_report(1, 100), make_report(1, 700), 2s, 5);
  EXPECT_THAT(view, ContainsRegex("all +300 .* <0.26ms\n"));
  EXPECT_THAT(view, ContainsRegex("0 +64 +8 +3.00ms +2 +0+ab\n"));
  EXPECT_THAT(view, ContainsRegex("STATE\n +1 +250.00ms +17 +unavailable\n$"));
}

TEST(TopViewTest, SkipsAPrimaryWithoutCounters) {
  ClusterReport report = make_report(1, 0);
  report.status.nodes[0].replicas[0].statistics.clear();
  EXPECT_THAT(format_top_view(make_report(1, 700), report, 1s, 5),
              ContainsRegex("all +0 +0 +0 +0 +0 +-\n"));
}

TEST(TopViewTest, SkipsCountersThatAFailoverHasReset) {
  EXPECT_THAT(format_top_view(make_report(1, 700), make_report(2, 100), 1s, 5),
              ContainsRegex("all +0 +0 +0 +0 +0 +-\n"));
}

}  // namespace
}  // namespace minitx

#include <gtest/gtest.h>

#include <cmath>

#include "bench/client_channel.h"
#include "bench/report.h"
#include "bench/sample_collector.h"
#include "bench/zipf.h"

namespace minitx::bench {
namespace {

TEST(LatencyHistogramTest, QuantileIsAnUpperBoundWithinTheBucketWidth) {
  for (uint64_t latency_us = 0; latency_us < 5'000'000'000; latency_us = latency_us * 9 / 8 + 1) {
    LatencyHistogram histogram;
    histogram.record_latency(latency_us);
    histogram.record_latency(10'000'000'000);
    EXPECT_GE(histogram.get_quantile(0.5), latency_us);
    EXPECT_LE(histogram.get_quantile(0.5), latency_us + latency_us / 64);
    EXPECT_EQ(histogram.get_quantile(1), 10'000'000'000);
  }
}

TEST(LatencyHistogramTest, FailureIsInfinitelySlow) {
  LatencyHistogram histogram;
  for (uint64_t latency_us = 1; latency_us < 100; ++latency_us) {
    histogram.record_latency(latency_us);
  }
  histogram.record_failure();
  EXPECT_EQ(histogram.get_quantile(0.99), 99);
  EXPECT_TRUE(std::isinf(histogram.get_quantile(0.999)));
}

Measurements make_measurements(uint64_t latency_us, uint64_t update_count) {
  Measurements measurements{.benchmark = "kv", .client_count = 2, .duration_seconds = 0.1};
  for (uint64_t index = 0; index < update_count; ++index) {
    measurements.updates.unaffected.record_latency(latency_us);
  }
  measurements.timeline.push_back({update_count, measurements.updates});
  measurements.attempt_count = 2 * update_count;
  measurements.counters = {{"event_count", update_count}, {"max_age_us", latency_us}};
  return measurements;
}

TEST(ReportTest, MergedReportCoversBothHosts) {
  Measurements total = make_measurements(100, 90);
  const auto part = nlohmann::json::parse(build_json_report(make_measurements(7000, 10)).dump());
  ASSERT_TRUE(merge_measurements(part.at("measurements").get<Measurements>(), total).ok());
  const auto report = build_json_report(total);
  EXPECT_EQ(report["client_count"], 4);
  EXPECT_EQ(report["updates_per_second"], 1000);
  EXPECT_EQ(report["attempts_per_commit"], 2);
  EXPECT_EQ(report["update_latency_us"]["p50"], 100);
  EXPECT_EQ(report["update_latency_us"]["p99"], 7000);
  EXPECT_EQ(report["counters"]["event_count"], 100);
  EXPECT_EQ(report["counters"]["max_age_us"], 7000);
}

TEST(ReportTest, MergeRejectsADifferentRun) {
  Measurements total = make_measurements(100, 1);
  Measurements part = total;
  part.benchmark = "fs";
  EXPECT_EQ(merge_measurements(part, total).code(), StatusCode::kInvalidArgument);
}

TEST(ReportTest, MergeRejectsAnotherWatchedNode) {
  Measurements total = make_measurements(100, 1);
  Measurements part = total;
  part.watched_node_id = 1;
  EXPECT_EQ(merge_measurements(part, total).code(), StatusCode::kInvalidArgument);
}

class ReadWorkload final : public Workload {
 public:
  std::string get_name() const override { return "read"; }
  std::vector<OperationKind> get_operation_kinds() const override { return {{"read", false}}; }
  Status set_up(Client&, const BenchOptions&) override { return {}; }
  StatusOr<std::unique_ptr<Worker>> create_worker(ClientContext&) override { return {nullptr}; }
  Status verify(Client&, uint32_t, Counters&) override { return {}; }
};

TEST(ReportTest, ReadRateOmitsReadsThatFinishAfterTheMeasuredDuration) {
  const BenchOptions options{.client_count = 1, .depth = 1, .duration = std::chrono::seconds(1)};
  const ReadWorkload workload;
  ClientChannel channel(1);
  SampleCollector collector(workload, options, channel);
  for (const uint32_t latency_us : {100, 200, 2'000'000}) {
    ASSERT_TRUE(channel.append_sample(0, {.latency_us = latency_us}));
  }
  const auto report = build_json_report(collector.take_measurements());
  EXPECT_EQ(report["reads_per_second"], 2);
  EXPECT_EQ(report["read_latency_us"]["count"], 3);
}

TEST(ZipfDistributionTest, FrequenciesMatchTheWeights) {
  constexpr uint64_t kRankCount = 20;
  constexpr int kDrawCount = 200'000;
  for (const double exponent : {0.0, 0.8, 1.0, 2.0}) {
    const ZipfDistribution distribution(kRankCount, exponent);
    RandomEngine random(1);
    std::vector<double> frequencies(kRankCount);
    for (int draw = 0; draw < kDrawCount; ++draw) {
      frequencies.at(distribution.generate_rank(random)) += 1.0 / kDrawCount;
    }
    double total_weight = 0;
    for (uint64_t rank = 1; rank <= kRankCount; ++rank) total_weight += std::pow(rank, -exponent);
    for (uint64_t rank = 0; rank < kRankCount; ++rank) {
      EXPECT_NEAR(frequencies[rank], std::pow(rank + 1, -exponent) / total_weight, 0.004)
          << "exponent=" << exponent << " rank=" << rank;
    }
  }
}

TEST(ClientChannelTest, FullRingBufferRefusesSamplesAndKeepsTheOrder) {
  ClientChannel channel(4096);
  int64_t appended_count = 0;
  int64_t consumed_count = 0;
  for (int round = 0; round < 3; ++round) {
    while (channel.append_sample(7, {.start_us = appended_count})) ++appended_count;
    channel.consume_samples(
        7, [&](const Sample& sample) { EXPECT_EQ(sample.start_us, consumed_count++); });
  }
  EXPECT_EQ(consumed_count, 3 * 256);
  EXPECT_EQ(appended_count, consumed_count);
}

}  // namespace
}  // namespace minitx::bench

// Throughput and fairness at hot words, in simulated time.
#include "unit/known_bugs.h"
#include "unit/replica/contention_load.h"

namespace minitx {
namespace {

ContentionResult measure_contention(const ContentionOptions& options) {
  return ContentionLoad::measure_contention(options);
}

double measure_single_session_rate(ContentionOptions options) {
  options.session_count = 1;
  return measure_contention(options).commits_per_second;
}

// The replica count, and the acknowledgment.
class HotWordTest : public testing::TestWithParam<std::tuple<size_t, Acknowledgment>> {
 protected:
  ContentionOptions options_{.replica_count = std::get<0>(GetParam()),
                             .ack = std::get<1>(GetParam()),
                             .session_count = 32,
                             .client_count = 8};
};

TEST_P(HotWordTest, LoopsOverSeveralNodesKeepTheirRateAndStarveNobody) {
  options_.hot_node_count = 3;
  options_.reads_first = true;
  const double single_rate = measure_single_session_rate(options_);
  for (const int variant : {0, 1, 2, 3}) {
    options_.reads_before_retry = (variant & 1) != 0;
    options_.replaces_session = (variant & 2) != 0;
    const ContentionResult result = measure_contention(options_);
    EXPECT_GT(result.commits_per_second, 0.6 * single_rate) << "variant=" << variant;
    // Three passes through the queue.
    EXPECT_LT(result.max_latency / 1.0s, 3 * 32 / result.commits_per_second)
        << "variant=" << variant;
  }
}

TEST_P(HotWordTest, OverlappingPairsOfWordsDoNotBlockEachOther) {
  options_.hot_node_count = 4;
  options_.chooses_pairs = options_.reads_first = true;
  const ContentionResult result = measure_contention(options_);
  EXPECT_GT(result.commits_per_second, 0.6 * measure_single_session_rate(options_));
  EXPECT_LT(result.max_latency, 100ms);
}

TEST_P(HotWordTest, OverloadKeepsTheGoodputAndSparesOtherRanges) {
  for (const NodeId hot_node_count : {1, 2}) {
    options_.hot_node_count = hot_node_count;
    ContentionOptions overload = options_;
    const ContentionResult closed_loop = measure_contention(options_);
    overload.rate = 4 * closed_loop.commits_per_second;
    overload.timeout = 100ms;
    const ContentionResult result = measure_contention(overload);
    EXPECT_GT(result.commits_per_second, 0.8 * closed_loop.commits_per_second);
    ContentionOptions idle = options_;
    idle.session_count = 0;
    EXPECT_LT(result.bystander_latency, 2 * measure_contention(idle).bystander_latency);
  }
}

TEST_P(HotWordTest, SharedWordWithoutACompareWaitsForNoDependency) {
  options_.private_node_count = 4;
  options_.compares_words = false;
  options_.session_count = 128;
  const ContentionResult result = measure_contention(options_);
  EXPECT_EQ(result.dependency_waits_per_commit, 0);
  EXPECT_GT(result.commits_per_second, measure_single_session_rate(options_));
}

INSTANTIATE_TEST_SUITE_P(AllModes, HotWordTest,
                         testing::Combine(testing::Values(1, 3),
                                          testing::Values(Acknowledgment::kEarly,
                                                          Acknowledgment::kDurable)));

TEST(HotWordOverloadTest, LatencyIsNormalLongBeforeTheBacklogExpires) {
  const auto measure_recovery_time = [](size_t replica_count, Duration sync_latency) {
    return measure_contention({.replica_count = replica_count,
                               .ack = Acknowledgment::kDurable,
                               .rate = 3000,
                               .recovery_rate = 200,
                               .timeout = 3s,
                               .warm_up = 2500ms,
                               .recovery_duration = 3s,
                               .sync_latency = sync_latency,
                               .has_bystander = false})
               .recovery_time /
           1.0s;
  };
  EXPECT_LT(measure_recovery_time(1, 1200us), 1);
  // The capacity is about 700 per second. A node's only replica needs two syncs for each commit.
  EXPECT_LT(measure_recovery_time(1, 600us), 1);
  EXPECT_LT(measure_recovery_time(2, 1200us), 1);
}

TEST(HotWordOverloadTest, ClientsWithoutHistoryMeetInOneQueue) {
  ContentionOptions options{.hot_node_count = 4, .client_count = 400};
  const double capacity = measure_contention(options).commits_per_second;
  options.rate = 2 * capacity;
  options.timeout = 100ms;
  options.warm_up = 200ms;
  EXPECT_GT(measure_contention(options).commits_per_second, 0.8 * capacity);
}

TEST(HotWordOverloadTest, DurableUpdatesOfThreeNodesKeepTheirGoodput) {
  ContentionOptions options{.replica_count = 3,
                            .private_node_count = 2,
                            .ack = Acknowledgment::kDurable,
                            .client_count = 96,
                            .duration = 1s,
                            .sync_latency = 3ms,
                            .has_bystander = false};
  const double capacity = measure_contention(options).commits_per_second;
  options.rate = 6 * capacity;
  options.timeout = 700ms;
  options.warm_up = 1500ms;
  const double goodput = measure_contention(options).commits_per_second;
  EXPECT_GT(goodput, 0.8 * capacity);
}

TEST(HotWordOverloadTest, GoodputSurvivesTheCpuTimeOfWaitingUpdates) {
  ContentionOptions options{.replica_count = 3,
                            .private_node_count = 2,
                            .ack = Acknowledgment::kDurable,
                            .client_count = 96,
                            .duration = 500ms,
                            .message_cpu_time = 20us,
                            .has_bystander = false};
  const double capacity = measure_contention(options).commits_per_second;
  options.rate = 6 * capacity;
  options.timeout = 700ms;
  options.warm_up = 1s;
  const double goodput = measure_contention(options).commits_per_second;
  EXPECT_GT(goodput, 0.4 * capacity);
  EXPECT_KNOWN_BUG("KB29", EXPECT_GT(goodput, 0.8 * capacity));
}

TEST(SlowDiskTest, DurableLoopOverSeveralNodesNeedsOneSyncPerCommit) {
  for (const Duration sync_latency : {8ms, 40ms}) {
    const auto measure_commits_per_sync = [&](size_t replica_count, int sync_count = 100) {
      return measure_contention({.replica_count = replica_count,
                                 .private_node_count = 2,
                                 .ack = Acknowledgment::kDurable,
                                 .session_count = 8,
                                 .warm_up = 20 * sync_latency,
                                 .duration = sync_count * sync_latency,
                                 .sync_latency = sync_latency,
                                 .has_bystander = false})
                 .commits_per_second *
             (sync_latency / 1.0s);
    };
    EXPECT_GT(measure_commits_per_sync(2), 0.85);
    // A node's only replica also syncs a confirmation.
    // Three syncs of 40 ms outlast a reservation. Each late update then fails, and its vote delays
    // the next commit by a sync. The start can leave the loop in that state for dozens of commits,
    // so this expectation fails with 2 to 5% of the seeds; see KB13 in docs/known-issues.md.
    EXPECT_GT(measure_commits_per_sync(1), 0.425);
    const double commits_per_sync = measure_commits_per_sync(1, 1000);
    EXPECT_GT(commits_per_sync, 0.425);
    EXPECT_KNOWN_BUG("KB13", EXPECT_GT(commits_per_sync, 0.85));
  }
}

class EarlyUpdateTest : public TestCluster {
 protected:
  Duration measure_early_write(NodeId node_id) {
    const WorldTime start_time = world_.get_time();
    EXPECT_TRUE(
        execute(Minitransaction().write(node_id, 8, "x"), {Acknowledgment::kEarly}).committed);
    return world_.get_time() - start_time;
  }
};

TEST_F(EarlyUpdateTest, WaitsForItsSessionOnlyAtTheSpeculationLimit) {
  start_cluster(1, 2);
  for (const NodeId node_id : {0, 1}) increment_counter(node_id);
  get_replica(0).disk.get_options().sync_latency = {300ms, 300ms};
  EXPECT_LT(measure_early_write(0), 1ms);
  world_.run_for(kSpeculationLimit / 2);
  EXPECT_LT(measure_early_write(1), 1ms);
  world_.run_for(kSpeculationLimit / 2);
  EXPECT_GT(measure_early_write(1), 100ms);
}

}  // namespace
}  // namespace minitx

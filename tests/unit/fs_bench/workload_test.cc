#include "unit/fs_bench/workload_fixture.h"

namespace minitx::fs_bench {
namespace {

TEST_F(WorkloadTest, AchievesTheMixWithAboutOneExchangePerUpdate) {
  start_clients(Acknowledgment::kDurable);
  run_rounds(1500);
  const auto get_percent = [&](uint64_t count) { return 100.0 * count / totals_.operation_count; };
  EXPECT_NEAR(get_percent(totals_.counts_by_node_count[0]), 70, 2);
  EXPECT_NEAR(get_percent(totals_.counts_by_node_count[1]), 24, 2);
  EXPECT_NEAR(get_percent(totals_.counts_by_node_count[2]), 6, 1);
  EXPECT_LT(get_percent(totals_.exchange_count), 102);
  EXPECT_EQ(totals_.wrong_answer_count, 0);
  EXPECT_TRUE(finish_and_verify().ok());
}

TEST_F(WorkloadTest, ReportsLostDurableUpdates) {
  start_clients(Acknowledgment::kDurable);
  run_rounds_and_roll_back();
  EXPECT_EQ(finish_and_verify().code(), StatusCode::kCorruption);
  run_rounds(100);
  EXPECT_GT(totals_.wrong_answer_count, 0);
}

TEST_F(WorkloadTest, AcceptsAnnouncedLossesOfEarlyUpdates) {
  start_clients(Acknowledgment::kEarly);
  run_rounds_and_roll_back();
  run_rounds(100);
  run_rounds_and_roll_back();
  EXPECT_TRUE(finish_and_verify().ok());
  EXPECT_EQ(totals_.wrong_answer_count, 0);
}

TEST_F(WorkloadTest, JobStartAcceptsListingsOfGrowingDirectories) {
  workload_ = create_workload({.scenario = Scenario::kJobStart});
  start_clients(Acknowledgment::kDurable);
  run_rounds(400);
  EXPECT_EQ(totals_.wrong_answer_count, 0);
  EXPECT_TRUE(finish_and_verify().ok());
}

TEST_F(WorkloadTest, JobStartReportsListingsThatLackAcknowledgedFiles) {
  workload_ = create_workload({.scenario = Scenario::kJobStart});
  start_clients(Acknowledgment::kDurable);
  run_rounds_and_roll_back();
  run_rounds(10);
  EXPECT_GT(totals_.wrong_answer_count, 0);
  EXPECT_EQ(finish_and_verify().code(), StatusCode::kCorruption);
}

}  // namespace
}  // namespace minitx::fs_bench

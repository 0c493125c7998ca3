#include <set>

#include "fs_bench/populated/frames.h"
#include "fs_bench/populated/tree_status.h"
#include "fs_bench/populated/visit_schedule.h"
#include "fs_bench/tree.h"
#include "unit/fs_bench/workload_fixture.h"

namespace minitx::fs_bench {
namespace {

TEST(TreeShapeTest, FitsTheGivenInodeCount) {
  const TreeShape shape = TreeShape::fit_to_inodes(7, 1'000'000);
  uint64_t inode_count = shape.shot_count + shape.get_layer_count();
  for (uint32_t index = 0; index < shape.shot_count; ++index) {
    inode_count += shape.count_shot_frames(index);
  }
  EXPECT_LE(inode_count, 1'000'000);
  EXPECT_GT(inode_count, 990'000);
}

TEST(VisitScheduleTest, HostsAssignNoFrameTwiceAndFollowTheZipfDistribution) {
  const TreeShape shape = {.seed = 1, .shot_count = 64};
  std::set<std::pair<uint32_t, uint32_t>> assigned_frames;
  std::vector<uint32_t> visit_counts(shape.get_layer_count());
  for (const uint32_t first_index : {0, 5}) {
    const bench::BenchOptions options = {
        .client_count = 5, .first_client_index = first_index, .total_client_count = 10};
    const VisitSchedule schedule(shape, options, 2000, 0.8, 42);
    for (uint32_t local_index = 0; local_index < options.client_count; ++local_index) {
      for (const Visit& visit : schedule.get_visits(local_index)) {
        const Layer layer = shape.get_layer(visit.layer_index);
        ++visit_counts[layer.index];
        ASSERT_LE(visit.first_position + visit.assigned_count, schedule.get_assigned_count(layer));
        ASSERT_LT(schedule.get_assigned_count(layer), layer.frame_count);
        for (uint32_t offset = 0; offset < visit.assigned_count; ++offset) {
          const uint32_t index = schedule.get_frame_index(layer, visit.first_position + offset);
          ASSERT_TRUE(assigned_frames.emplace(layer.index, index).second);
        }
      }
    }
  }
  EXPECT_GT(assigned_frames.size(), 20'000);
  std::sort(visit_counts.rbegin(), visit_counts.rend());
  // The weights of 1,024 ranks sum to 15.56.
  EXPECT_NEAR(visit_counts[0], 20'000 / 15.56, 130);
  EXPECT_GT(visit_counts[1000], 0);
}

class PopulatedTest : public WorkloadTest {
 protected:
  PopulatedTest() {
    EXPECT_TRUE(file_system_->wait(create_tree()).ok());
    workload_ = create_populated();
  }

  static std::unique_ptr<bench::Workload> create_populated() {
    return create_workload({.scenario = Scenario::kPopulated, .reads_per_update = 4});
  }

  Task<> create_tree() {
    const TreeShape shape = {.seed = 3, .shot_count = 8};
    const InodeId farm = co_await create_farm(*file_system_, shape.seed);
    for (uint32_t layer_index = 0; layer_index < shape.get_layer_count(); ++layer_index) {
      Frame frame = {shape.get_layer(layer_index), farm};
      const auto path = shape.get_path(layer_index);
      for (const std::string& name : path) {
        frame.directory = co_await open_directory(*file_system_, frame.directory, name,
                                                  layer_index % cluster_.get_node_count());
      }
      for (; frame.index < frame.layer.frame_count; ++frame.index) {
        co_await create_frame(*file_system_, frames_.emplace_back(frame));
      }
    }
    co_return co_await record_filled_share(*file_system_, shape.shot_count, options_);
  }

  uint64_t count_free_inodes() {
    return file_system_->wait(file_system_->get_usage())->free_inode_count;
  }
  double get_count(Operation operation) {
    return totals_.counts_by_kind[static_cast<uint32_t>(operation)];
  }

  std::unique_ptr<fs::FileSystem> file_system_ = *open_for_set_up(cluster_, options_);
  std::vector<Frame> frames_;
};

TEST_F(PopulatedTest, AchievesTheMixAndRestoresTheTree) {
  const uint64_t free_inode_count = count_free_inodes();
  start_clients(Acknowledgment::kDurable);
  run_rounds(3000);
  EXPECT_EQ(totals_.wrong_answer_count, 0);
  const auto& node_counts = totals_.counts_by_node_count;
  const double update_count = node_counts[0] + node_counts[1] + node_counts[2];
  EXPECT_NEAR(update_count / totals_.operation_count, 0.2, 0.015);
  EXPECT_NEAR(node_counts[1] / update_count, 0.24, 0.03);
  EXPECT_NEAR(node_counts[2] / update_count, 0.06, 0.02);
  const double absent_count = get_count(Operation::kLookupAbsent);
  EXPECT_NEAR(absent_count / (absent_count + get_count(Operation::kLookup)), 0.2, 0.015);
  EXPECT_NEAR(totals_.operation_count / get_count(Operation::kResolvePath), kMeanOperationsPerVisit,
              2);
  EXPECT_TRUE(finish_and_verify().ok());

  ASSERT_TRUE(workload_->tear_down(cluster_).ok());
  EXPECT_EQ(count_free_inodes(), free_inode_count);
  for (const Frame& frame : frames_) {
    ASSERT_FALSE(*file_system_->wait(restore_frame(*file_system_, frame))) << frame.get_name();
  }
}

TEST_F(PopulatedTest, ReportsMissingFrames) {
  for (size_t index = 0; index < frames_.size(); index += 50) {
    const Frame& frame = frames_[index];
    ASSERT_TRUE(file_system_->wait(file_system_->unlink(frame.directory, frame.get_name())).ok());
  }
  start_clients(Acknowledgment::kDurable);
  run_rounds(300);
  EXPECT_GT(totals_.wrong_answer_count, 0);
}

TEST_F(PopulatedTest, ReportsLostDurableUpdates) {
  start_clients(Acknowledgment::kDurable);
  run_rounds_and_roll_back();
  EXPECT_EQ(finish_and_verify().code(), StatusCode::kCorruption);
}

TEST_F(PopulatedTest, RefusesATreeThatAnotherRunHasChanged) {
  start_clients(Acknowledgment::kDurable);
  bench::BenchOptions other_options = options_;
  EXPECT_FALSE(create_populated()->set_up(cluster_, other_options).ok());
  ++other_options.seed;
  EXPECT_FALSE(create_populated()->set_up(cluster_, other_options).ok());
  ASSERT_TRUE(workload_->tear_down(cluster_).ok());
  EXPECT_TRUE(create_populated()->set_up(cluster_, other_options).ok());
}

}  // namespace
}  // namespace minitx::fs_bench

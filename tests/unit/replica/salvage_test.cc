// The summaries and exports of simulated disks. tests/unit/salvage has the tests of the plan.
#include <gmock/gmock.h>

#include "backup/verification.h"
#include "salvage/node_export.h"
#include "unit/replica/salvage_helper.h"

namespace minitx {
namespace {

class SalvageTest : public TestCluster {
 protected:
  SalvageResult salvage_disks(const SummaryOptions& options = {.verifies_checkpoint = true}) {
    StatusOr<SalvageResult> result = salvage_machines(world_, config_, machines_, {}, options);
    if (!result.ok()) throw std::runtime_error(result.status().message());
    return *std::move(result);
  }

  // Returns the image of node 0, whose checkpoint then has two chunks.
  Bytes fill_two_chunks() {
    EXPECT_TRUE(execute_request(EnlargeNode{0, 2 * kMaxChunkBytes}).ok());
    world_.run_for(1s);
    EXPECT_TRUE(execute(Minitransaction().write(0, kMaxChunkBytes - 64, Bytes(128, 'o'))).durable);
    write_bulk_data();
    return execute(Minitransaction().read(0, 0, 2 * kMaxChunkBytes)).reads.at(0);
  }
};

TEST_F(SalvageTest, CommitsOpenVotesThatSpanChunks) {
  start_cluster(1, 2);
  Bytes expected = fill_two_chunks();
  const uint64_t offset = kMaxChunkBytes - 4;
  const Bytes data(8, 'x');
  // The salvage starts before the decision arrives.
  EXPECT_TRUE(
      execute(Minitransaction().write(0, offset, data).add(1, 0, 5).maximize(1, 8, 7)).durable);
  const SalvageResult result = salvage_disks();
  EXPECT_TRUE(result.plan.is_lossless());
  for (const NodePlan& node : result.plan.nodes) EXPECT_EQ(node.committed_votes.size(), 1);
  EXPECT_TRUE(result.images[0] == expected.replace(offset, data.size(), data));
  EXPECT_EQ(result.read_counter(1, 0), 5);
  EXPECT_EQ(result.read_counter(1, 8), 7);
}

TEST_F(SalvageTest, CommitRecordDecidesAnOldVoteUnlessTheSummaryHasDroppedIt) {
  start_cluster(1, 2);
  const Minitransaction increment = Minitransaction().add(0, 0, 1).add(1, 0, 1);
  EXPECT_TRUE(execute(increment).durable);
  const SimulatedDisk::Snapshot old_disk = get_replica(0, 1).disk.take_snapshot();
  for (int count = 0; count < 3; ++count) {
    // Node 0 releases the outcomes, and stores its persisted LSN.
    world_.run_for(10s);
    EXPECT_TRUE(execute(increment).durable);
  }
  get_replica(0, 1).kill();
  get_replica(0, 1).disk.restore_snapshot(old_disk);
  EXPECT_EQ(salvage_disks().read_counter(1), 1);

  const SalvageResult result = salvage_disks({.max_closed_attempt_count = 1});
  EXPECT_EQ(result.read_counter(1), 0);
  const AttemptReport& attempt = result.plan.attempts.at(0);
  EXPECT_EQ(attempt.kind, AttemptDoubt::kUndecided);
  EXPECT_THAT(attempt.ranges, testing::ElementsAre(NodeRange{1, 0, 8}));
}

TEST_F(SalvageTest, UnreadableBlockCostsOnlyItsChunk) {
  start_cluster(1);
  const Bytes expected = fill_two_chunks();
  SimulatedDisk& disk = get_replica(0).disk;
  // Some blocks of the file are free.
  for (uint64_t offset = 0; salvage_disks().plan.is_lossless(); offset += 8 * kDiskBlockBytes) {
    ASSERT_LT(offset, 4 * kNodeBytes);
    disk.set_unreadable_block(kExtentFileName, offset);
  }
  EXPECT_EQ(salvage_machines(world_, config_, machines_, {}, {}).status().code(),
            StatusCode::kCorruption);
  SalvageResult result = salvage_disks();
  ASSERT_EQ(result.plan.nodes[0].damaged_ranges.size(), 1);
  const NodeRange range = result.plan.nodes[0].damaged_ranges[0];
  EXPECT_EQ(range.length, kMaxChunkBytes);
  result.images[0].replace(range.offset, range.length, expected, range.offset, range.length);
  EXPECT_TRUE(result.images[0] == expected);
}

TEST_F(SalvageTest, ExportIsFinishedOrRepeatableAfterAPowerLossAtAnyTime) {
  start_cluster(1);
  write_bulk_data();
  const SalvagePlan plan = salvage_disks().plan;
  SimulatedDisk output(world_, "/backup");
  struct PowerLoss {};
  // Returns whether the export has returned before the power loss.
  const auto export_until_power_loss = [&](Duration delay) {
    const WorldTime deadline = world_.get_time() + delay;
    SimulatedProcess process(world_, "salvage");
    const auto wait_until_done = [&](absl::FunctionRef<bool()> is_done) {
      if (world_.run_until(is_done, deadline - world_.get_time())) return;
      process.lose_power();
      throw PowerLoss();
    };
    try {
      return export_node(plan.nodes[0], get_replica(0).disk.mount(process).get(),
                         *output.mount(process), process, wait_until_done)
          .ok();
    } catch (const PowerLoss&) {
      return false;
    }
  };
  size_t finished_count = 0;
  for (Duration delay = 0us; finished_count < 10; delay += 20us) {
    ASSERT_LT(delay, 100ms);
    const bool has_returned = export_until_power_loss(delay);
    output.lose_power();
    const std::unique_ptr<Disk> mount = output.mount(client_process_);
    if (!is_node_exported(plan.nodes[0], *mount)) {
      ASSERT_FALSE(has_returned);
      continue;
    }
    const StatusOr<NodeReport> report = inspect_node_disk(*mount);
    ASSERT_TRUE(report.ok()) << report.status().message();
    EXPECT_TRUE(check_cut(make_catalog(plan), 0, *report).ok());
    finished_count += has_returned;
    output.restore_snapshot();
  }
}

}  // namespace
}  // namespace minitx

// Bounds on what a follower has received, but not applied or checkpointed.
#include "node/state/records.h"
#include "replica/batch_applier.h"
#include "storage/log_batch.h"
#include "unit/node/vector_image.h"
#include "unit/replica/test_cluster.h"

namespace minitx {
namespace {

using FollowerBacklogTest = TestCluster;

// The checksum is not set.
template <typename Record>
Bytes make_batch(Lsn lsn, const Record& record) {
  const Bytes records = encode(encode(Record::kType, record));
  const auto size = static_cast<uint32_t>(sizeof(BatchHeader) + records.size());
  return encode(uint64_t{0}, size, uint32_t{1}, lsn - 1, lsn) + records;
}

TEST_F(FollowerBacklogTest, FullQueueIsAppliedInSmallSteps) {
  VectorImage image;
  NodeState state(0, image);
  BatchApplier applier(state, client_process_,
                       [](const Status& error) { FAIL() << error.message(); });
  applier.add_batch(make_batch(make_lsn(1, 1), ResizeRecord{kNodeBytes}));
  for (char index = 1; index < 80; ++index) {
    const Bytes data(256, index);
    CommitRecord record;
    for (uint64_t offset = 0; offset < kNodeBytes; offset += data.size()) {
      record.writes.push_back({offset, data});
    }
    record.attempt_id = {1, static_cast<uint64_t>(index)};
    const char applied_index = image.read(0, 1)[0];
    applier.add_batch(make_batch(make_lsn(1, 1 + index), record));
    ASSERT_LE(image.read(0, 1)[0] - applied_index, 3);
  }
  EXPECT_FALSE(applier.is_idle());
  EXPECT_GT(image.read(0, 1)[0], 0);
  applier.add_batch(
      make_batch(make_lsn(1, 81), FailuresRecord{{0, {{.node_id = 1, .ballot = 1}}}}));
  applier.add_batch(make_batch(make_lsn(2, 0), TermRecord{{2, 1}}));
  EXPECT_FALSE(applier.is_idle());
  EXPECT_EQ(applier.get_failure_log().get_epoch(), 1);
  EXPECT_EQ(applier.get_terms().size(), 1);
  std::optional<char> final_index;
  applier.run_when_applied([&] { final_index = image.read(0, 1)[0]; });
  EXPECT_FALSE(applier.is_idle());
  wait_until([&] { return final_index.has_value(); });
  EXPECT_EQ(final_index, 79);
  EXPECT_EQ(state.get_failure_log().get_epoch(), 1);
  EXPECT_EQ(applier.get_terms().size(), 1);
}

TEST_F(FollowerBacklogTest, CrashingFollowerKeepsItsLogWithinTheLimit) {
  replica_options_.min_retained_log_bytes = 1 << 30;
  start_cluster(3);
  TestMachine& follower = get_replica(1);
  follower.kill();
  for (int round = 0; round < 3; ++round) write_bulk_data();
  bool has_checkpoint_begun = false;
  follower.disk.set_observer(
      [&](const std::string& name, bool) { has_checkpoint_begun |= name == "extents"; });
  for (int round = 0; round < 100; ++round) {
    has_checkpoint_begun = false;
    start_machine(follower);
    wait_until([&] { return has_checkpoint_begun; });
    world_.run_for(1ms);
    for (const auto& statistic : follower.get_status().statistics) {
      if (statistic.name != "replay_log_bytes") continue;
      ASSERT_LT(statistic.value, replica_options_.storage.get_max_replay_bytes() +
                                     2 * replica_options_.follower_window_bytes);
    }
    follower.kill();
  }
}

TEST_F(FollowerBacklogTest, FollowerThatAppliesSlowlyCatchesUpOnAnIdleNode) {
  replica_options_.min_retained_log_bytes = 1 << 30;
  start_cluster(3);
  TestMachine& follower = get_replica(1);
  increment_counter();
  wait_until(
      [&] { return follower.get_status().synced_lsn == get_replica(0).get_status().last_lsn; });
  world_.run_for(100ms);
  follower.kill();
  Minitransaction update;
  for (uint64_t offset = 0; offset < kNodeBytes; offset += 1024) {
    update.write(0, offset, Bytes(64, 'a'));
  }
  for (int count = 0; count < 100; ++count) ASSERT_TRUE(execute(update).committed);
  start_machine(follower);
  follower.process->set_cpu_costs({.per_request = 1ms});
  wait_until_healthy();
}

}  // namespace
}  // namespace minitx

// Seeded crashes at random moments: every synced record survives, and nothing else comes back.
#include "unit/storage/test_replica.h"

namespace minitx {
namespace {

constexpr uint64_t kSeedCount = 150;
constexpr int kCrashCount = 12;

void run_random_workload(TestReplica& replica) {
  Random& random = replica.world.get_random();
  const uint64_t step_count = random.draw_choice({0, 1, 3, 30, 200});
  for (uint64_t step = 0; step < step_count; ++step) {
    replica.append_random_write(random.draw_chance(0.03) ? 40'000 : 300);
    if (random.draw_chance(0.2)) replica.storage->get_log().seal_batch();
    if (random.draw_chance(0.6)) replica.storage->get_log().flush();
    if (random.draw_chance(0.02)) ++replica.ballot;
    if (random.draw_chance(0.02)) replica.disk.set_full(random.draw_chance(0.3));
    replica.world.run_for(random.draw_duration({0us, random.draw_chance(0.02) ? 20ms : 400us}));
  }
  replica.disk.set_full(false);
}

void crash_replica(TestReplica& replica) {
  replica.world.get_random().draw_chance(0.7) ? replica.lose_power() : replica.kill();
}

void crash_during_open(TestReplica& replica) {
  replica.start_process();
  replica.storage->open([](const Status& status) { EXPECT_THAT(status, IsOk()); });
  replica.world.run_for(replica.world.get_random().draw_duration({0us, 3ms}));
  crash_replica(replica);
}

// Removes a random suffix that no checkpoint needs.
void truncate_log(TestReplica& replica, bool is_interrupted) {
  Random& random = replica.world.get_random();
  replica.complete_checkpoint();
  replica.runs_checkpoints = false;
  replica.complete_checkpoint();
  if (replica.records.empty()) return;
  const size_t kept_index = replica.records.size() - 1;
  run_random_workload(replica);
  if (random.draw_chance(0.5)) replica.begin_checkpoint();
  replica.append_random_write();
  const Lsn lsn = replica.records[random.draw_integer(kept_index, replica.records.size() - 1)].lsn;
  if (is_interrupted) {
    replica.synced_lsn = std::min(replica.synced_lsn, lsn);
    replica.begin_interrupted_operation();
    replica.storage->truncate_log(lsn, [](const Status& status) { EXPECT_THAT(status, IsOk()); });
    replica.world.run_for(random.draw_duration({0us, 3ms}));
    return;
  }
  ASSERT_THAT(replica.run_exclusive([&](StorageCallback callback) {
    replica.storage->truncate_log(lsn, std::move(callback));
  }),
              IsOk());
  replica.drop_records_after(lsn);
  // A follower may continue the same ballot, and so reuse the LSNs that it has removed.
  replica.ballot = get_lsn_ballot(lsn);
  replica.check_contents();
  run_random_workload(replica);
}

TEST(StorageCrashTest, RecoversSyncedRecordsAfterAnyCrash) {
  // Half of the rounds keep the image on disk.
  constexpr uint64_t kRunCount = 2 * kSeedCount;
  uint64_t checkpoint_count = 0;
  for (uint64_t seed = 0; seed < kRunCount && !HasFailure(); ++seed) {
    SCOPED_TRACE(testing::Message() << "seed=" << seed);
    SimulatedWorld world(seed);
    Random& random = world.get_random();
    TestReplica replica(world);
    replica.options.chunk_bytes = random.draw_choice({4 << 10, 32 << 10, 2 << 20});
    replica.options.min_segment_bytes = random.draw_choice({4 << 10, 16 << 10});
    replica.options.max_scan_cache_bytes = random.draw_choice({4 << 10, 1 << 20});
    for (int round = 0; round < kCrashCount && !HasFailure(); ++round) {
      replica.runs_checkpoints = true;
      ASSERT_THAT(replica.start(), IsOk());
      replica.storage->set_image_on_disk(random.draw_chance(0.5));
      if (random.draw_chance(0.7)) replica.check_contents();
      run_random_workload(replica);
      if (random.draw_chance(0.3)) {
        replica.storage->set_image_on_disk(!replica.storage->is_image_on_disk());
        run_random_workload(replica);
        replica.check_contents();
      }
      if (random.draw_chance(0.3)) truncate_log(replica, random.draw_chance(0.4));
      EXPECT_THAT(replica.failure, IsOk());
      checkpoint_count += replica.storage->get_statistics().checkpoint_count;
      crash_replica(replica);
      while (random.draw_chance(0.3)) crash_during_open(replica);
    }
  }
  EXPECT_GT(checkpoint_count, kRunCount * kCrashCount);
}

TEST(StorageCrashTest, InterruptedFormatLeavesAnEmptyOrAFormattedDirectory) {
  for (uint64_t seed = 0; seed < kSeedCount; ++seed) {
    SimulatedWorld world(seed);
    TestReplica replica(world);
    for (int attempt = 0; attempt < 2; ++attempt) {
      replica.start_process();
      replica.storage->format({.cluster_id = 7}, [](const Status&) {});
      world.run_for(world.get_random().draw_duration({0us, 4ms}));
      crash_replica(replica);
    }
    ASSERT_THAT(replica.start(), IsOk()) << "seed=" << seed;
    EXPECT_EQ(replica.storage->get_metadata().cluster_id, 7);
  }
}

TEST(StorageCrashTest, FormatErasesDataOnlyAfterTheMetadataIsDurable) {
  for (uint64_t seed = 0; seed < kSeedCount; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed=" << seed);
    SimulatedWorld world(seed);
    TestReplica replica(world);
    ASSERT_THAT(replica.start(), IsOk());
    replica.sync_random_writes(30);
    replica.begin_interrupted_operation();
    replica.storage->format({.replica_state = "recovering"}, [](const Status&) {});
    world.run_for(world.get_random().draw_duration({0us, 4ms}));
    crash_replica(replica);
    replica.synced_lsn = 0;
    ASSERT_THAT(replica.start(), IsOk());
    replica.check_contents();
    if (replica.records.size() != 30) {
      EXPECT_THAT(replica.records, testing::IsEmpty());
      EXPECT_EQ(replica.storage->get_metadata().replica_state, "recovering");
    }
  }
}

TEST(StorageCrashTest, MetadataIsTheAcknowledgedValueOrALaterOne) {
  SimulatedWorld world(1);
  TestReplica replica(world);
  Ballot durable_ballot = 0;
  for (int round = 0; round < 300; ++round) {
    ASSERT_THAT(replica.start(), IsOk());
    ReplicaMetadata metadata = replica.storage->get_metadata();
    ASSERT_GE(metadata.promised_ballot, durable_ballot);
    durable_ballot = metadata.promised_ballot;
    for (int update = 0; update < 3; ++update) {
      metadata.replica_state.assign(world.get_random().draw_index(9000), 'a' + update);
      ++metadata.promised_ballot;
      replica.storage->save_metadata(metadata, [&] { ++durable_ballot; });
    }
    world.run_for(world.get_random().draw_duration({0us, 2ms}));
    crash_replica(replica);
  }
  EXPECT_GT(durable_ballot, 300);
}

}  // namespace
}  // namespace minitx

// Files that are missing, unreadable, or not the storage engine's own.
#include "unit/known_bugs.h"
#include "unit/storage/test_replica.h"

namespace minitx {
namespace {

class FileFaultTest : public testing::Test {
 protected:
  FileFaultTest() { EXPECT_THAT(replica_.start(), IsOk()); }

  std::vector<std::string> list_files(std::string_view prefix) const {
    std::vector<std::string> names;
    for (const auto& [name, content] : replica_.disk.take_snapshot()) {
      if (name.starts_with(prefix)) names.push_back(name);
    }
    return names;
  }

  SimulatedWorld world_{1};
  TestReplica replica_{world_};
};

TEST_F(FileFaultTest, MissingLastSegmentsAreDamage) {
  // Each start begins a segment.
  replica_.sync_random_writes(1);
  replica_.kill();
  ASSERT_THAT(replica_.start(), IsOk());
  replica_.sync_random_writes(1);
  world_.run_for(1s);
  replica_.kill();
  SimulatedDisk::Snapshot files = replica_.disk.take_snapshot();
  const std::vector<std::string> names = list_files("log-");
  for (const size_t index : {1, 0}) {
    files.erase(names.at(index));
    replica_.disk.restore_snapshot(files);
    EXPECT_THAT(replica_.start(), HasError(StatusCode::kCorruption, "segment is missing"));
    replica_.kill();
  }
}

TEST_F(FileFaultTest, DatedLogFileIsKept) {
  const std::string name = "log-20270108";
  const Bytes text(8 * kDiskBlockBytes, 'x');
  replica_.kill();
  SimulatedDisk::Snapshot files = replica_.disk.take_snapshot();
  files[name].write_durably(0, text);
  replica_.disk.restore_snapshot(files);
  ASSERT_THAT(replica_.start(), IsOk());
  replica_.sync_random_writes(100);
  ASSERT_NE(replica_.disk.find_file(name), nullptr);
  Bytes contents(text.size(), '\0');
  replica_.disk.find_file(name)->read(0, contents);
  EXPECT_TRUE(contents == text);
}

TEST_F(FileFaultTest, UnreadableBlockIsHarmlessOrDamage) {
  replica_.sync_random_writes(60);
  replica_.complete_checkpoint();
  replica_.sync_random_writes(2);
  replica_.kill();
  const SimulatedDisk::Snapshot files = replica_.disk.take_snapshot();
  std::set<std::string> needed_names;
  for (const auto& [name, content] : files) {
    for (uint64_t offset = 0; offset < content.get_size(); offset += kDiskBlockBytes) {
      SCOPED_TRACE(name + " offset=" + std::to_string(offset));
      replica_.disk.restore_snapshot(files);
      replica_.disk.set_unreadable_block(name, offset);
      Status status = replica_.start();
      world_.run_for(1s);
      if (status.ok()) status = replica_.failure;
      if (status.ok()) {
        replica_.check_contents();
      } else {
        ASSERT_THAT(status, HasError(StatusCode::kCorruption, "damaged data"));
        needed_names.insert(name);
      }
      replica_.kill();
    }
  }
  using testing::StartsWith;
  EXPECT_THAT(needed_names, testing::Each(testing::AnyOf("extents", StartsWith("log-"))));
  EXPECT_LT(needed_names.size() - 1, list_files("log-").size());
}

TEST_F(FileFaultTest, TransientReadErrorDuplicatesNoSequence) {
  replica_.runs_checkpoints = false;
  replica_.sync_random_writes(1);
  world_.run_for(1s);
  replica_.kill();
  ASSERT_THAT(replica_.start(), IsOk());
  world_.run_for(1s);
  const Lsn confirmed_lsn = replica_.synced_lsn;
  // The process ends before its metadata has the sequence of the new segment.
  replica_.disk.get_options().sync_latency = {5ms, 5ms};
  std::string segment_name;
  replica_.disk.set_observer([&](const std::string& name, bool) {
    if (segment_name.empty()) segment_name = name;
  });
  const SimulatedDisk::Snapshot old_files = replica_.disk.take_snapshot();
  replica_.sync_random_writes(1);
  replica_.kill();
  SimulatedDisk::Snapshot files = replica_.disk.take_snapshot();
  for (const char* name : {"metadata.0", "metadata.1"}) files.at(name) = old_files.at(name);
  // The next start takes the largest free segment.
  files["log-000100.segment"].write_durably(0, Bytes(2 * files.at(segment_name).get_size(), '\0'));
  replica_.disk.restore_snapshot(files);
  replica_.synced_lsn = confirmed_lsn;
  replica_.disk.set_unreadable_block(segment_name, 0);
  ASSERT_THAT(replica_.start(), IsOk());
  replica_.disk.set_unreadable_block("", 0);
  replica_.sync_random_writes(1);
  replica_.kill();
  ASSERT_THAT(replica_.start(), IsOk());
  replica_.check_contents();
}

TEST_F(FileFaultTest, UnreadableBlockOfTheConfirmationIsHarmless) {
  size_t refusal_count = 0;
  for (int round = 0; round < 40; ++round) {
    // The frames of a recycled segment have other boundaries than the new ones.
    replica_.append_random_write(3 * kDiskBlockBytes);
    replica_.sync_log();
    replica_.storage->get_log().confirm_synced_records();
    world_.run_for(1s);
    replica_.kill();
    replica_.disk.set_unreadable_block(kConfirmationName, 0);
    if (const Status status = replica_.start(); !status.ok()) {
      ASSERT_THAT(status, HasError(StatusCode::kCorruption, "log.confirmation is damaged"));
      ++refusal_count;
      ASSERT_THAT(replica_.mount->remove_file(kConfirmationName), IsOk());
      replica_.kill();
      ASSERT_THAT(replica_.start(), IsOk());
    }
    replica_.check_contents();
  }
  EXPECT_KNOWN_BUG("SW5", EXPECT_EQ(refusal_count, 0));
}

TEST_F(FileFaultTest, NewSegmentDelaysOnlyTheConfirmationOfItsRecords) {
  replica_.runs_checkpoints = false;
  world_.run_for(1s);
  replica_.disk.get_options().sync_latency = {80ms, 80ms};
  const WorldTime start_time = world_.get_time();
  replica_.sync_random_writes(1);
  EXPECT_LT(world_.get_time() - start_time, 81ms);

  Log& log = replica_.storage->get_log();
  log.confirm_synced_records();
  ASSERT_TRUE(world_.run_until([&] { return log.get_confirmed_lsn() != 0; }, kTestTimeout));
  replica_.lose_power();
  SimulatedDisk::Snapshot files = replica_.disk.take_snapshot();
  files.erase(list_files("log-").front());
  replica_.disk.restore_snapshot(files);
  EXPECT_THAT(replica_.start(), HasError(StatusCode::kCorruption, "segment is missing"));
}

TEST_F(FileFaultTest, RepairCoversEveryChunkAlthoughTheCheckpointGrows) {
  const auto write_chunks = [&](uint64_t first_index) {
    for (uint64_t index = first_index; index < 80; index += 2) {
      replica_.append_write(index * replica_.options.chunk_bytes, "x");
    }
  };
  write_chunks(0);
  replica_.complete_checkpoint();
  FileContent& extents = *replica_.disk.find_file(kExtentFileName);
  for (uint64_t offset = 0; offset < extents.get_size(); offset += kDiskBlockBytes) {
    extents.flip_bit(offset, 0);
  }
  replica_.disk.get_options().read_slowdown = 200;
  ASSERT_TRUE(world_.run_until([&] { return replica_.storage->is_repairing(); }, kTestTimeout));
  write_chunks(1);
  ASSERT_TRUE(world_.run_until([&] { return !replica_.storage->is_repairing(); }, kTestTimeout));
  replica_.lose_power();
  ASSERT_THAT(replica_.start(), IsOk());
  replica_.check_contents();
}

TEST_F(FileFaultTest, RepairHasNoPauses) {
  for (uint64_t index = 0; index < 80; ++index) {
    replica_.append_write(index * replica_.options.chunk_bytes, "x");
  }
  replica_.complete_checkpoint();
  constexpr Duration kWriteLatency = 1ms;
  replica_.disk.get_options().transfer_latency = {kWriteLatency, kWriteLatency};
  FileContent& extents = *replica_.disk.find_file(kExtentFileName);
  for (uint64_t offset = 0; offset < extents.get_size(); offset += kDiskBlockBytes) {
    extents.flip_bit(offset, 0);
  }
  ASSERT_TRUE(world_.run_until([&] { return replica_.storage->is_repairing(); }, kTestTimeout));
  const WorldTime start_time = world_.get_time();
  ASSERT_TRUE(world_.run_until([&] { return !replica_.storage->is_repairing(); }, kTestTimeout));
  // Each chunk is read once, and rewritten at most twice.
  EXPECT_LT((world_.get_time() - start_time) / kWriteLatency, 3 * 80);
}

TEST_F(FileFaultTest, RemovedLogIsFoundAtASegmentSwitch) {
  replica_.runs_checkpoints = false;
  replica_.sync_random_writes(1);
  world_.run_for(1s);
  for (const std::string& name : list_files("log-")) {
    ASSERT_THAT(replica_.mount->remove_file(name), IsOk());
  }
  replica_.append_write(0, Bytes(replica_.options.min_segment_bytes, 'x'));
  replica_.sync_log();
  EXPECT_TRUE(replica_.storage->is_repairing());
}

TEST_F(FileFaultTest, RemovedCheckpointIsFoundByTheNextWrite) {
  replica_.sync_random_writes(1);
  replica_.complete_checkpoint();
  ASSERT_THAT(replica_.mount->remove_file(kExtentFileName), IsOk());
  replica_.sync_random_writes(1);
  EXPECT_TRUE(replica_.storage->is_repairing());
}

}  // namespace
}  // namespace minitx

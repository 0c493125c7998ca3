#include "unit/storage/test_replica.h"

namespace minitx {
namespace {

class LogTailTest : public testing::Test {
 protected:
  LogTailTest() {
    replica_.runs_checkpoints = false;
    start_replica();
    replica_.sync_random_writes(2);
    replica_.disk.get_options().sync_latency = {5ms, 5ms};
  }

  Log& get_log() { return replica_.storage->get_log(); }

  void start_replica() {
    ASSERT_THAT(replica_.start(), IsOk());
    get_log().prepare_submission();
    world_.run_for(100ms);
  }

  // Returns the LSN of a new record, which is submitted and not synced.
  Lsn submit_write() {
    replica_.append_random_write();
    get_log().flush();
    get_log().submit_records();
    const Lsn lsn = get_log().get_last_lsn();
    EXPECT_TRUE(world_.run_until([&] { return get_log().get_submitted_lsn() == lsn; }, 1s));
    EXPECT_LT(get_log().get_synced_lsn(), lsn);
    return lsn;
  }

  void pause_and_lose_power() {
    replica_.process->pause();
    world_.run_for(10ms);
    replica_.kill();
    replica_.disk.lose_power(0);
  }

  SimulatedWorld world_{1};
  TestReplica replica_{world_};
};

TEST_F(LogTailTest, SubmittedRecordsSurviveAcrossSegmentsAndReusedSpace) {
  for (int round = 0; round < 30; ++round) {
    Lsn lsn = 0;
    for (int count = 0; count < 1 + 3 * round; ++count) {
      world_.run_for(1ms);
      lsn = submit_write();
    }
    pause_and_lose_power();
    start_replica();
    ASSERT_EQ(get_log().get_last_lsn(), lsn);
    replica_.check_contents();
  }
  EXPECT_LE(replica_.disk.find_file(kLogTailName)->get_size(), 4 * kDiskBlockBytes);
}

TEST_F(LogTailTest, TruncatedRecordsDoNotReturn) {
  const Lsn lsn = get_log().get_last_lsn();
  submit_write();
  submit_write();
  replica_.drop_records_after(lsn);
  ASSERT_THAT(replica_.run_exclusive([&](StorageCallback callback) {
    replica_.storage->truncate_log(lsn, std::move(callback));
  }),
              IsOk());
  EXPECT_EQ(get_log().get_submitted_lsn(), lsn);
  pause_and_lose_power();
  start_replica();
  EXPECT_EQ(get_log().get_last_lsn(), lsn);
}

TEST_F(LogTailTest, DamagedEntryEndsTheTail) {
  const Lsn lsn = submit_write();
  submit_write();
  submit_write();
  pause_and_lose_power();
  FileContent& file = *replica_.disk.find_file(kLogTailName);
  // The second entry starts within 64 bytes after the first.
  const size_t first_bytes = sizeof(FrameHeader) + replica_.sealed_batches.end()[-3].size();
  file.flip_bit(first_bytes + 64, 0);
  start_replica();
  EXPECT_EQ(get_log().get_last_lsn(), lsn);
}

TEST_F(LogTailTest, RemovedFileIsCreatedAgain) {
  submit_write();
  ASSERT_THAT(replica_.mount->remove_file(kLogTailName), IsOk());
  replica_.append_random_write();
  get_log().flush();
  get_log().submit_records();
  const Lsn lsn = get_log().get_last_lsn();
  ASSERT_TRUE(world_.run_until([&] { return get_log().get_submitted_lsn() == lsn; }, 1s));
  pause_and_lose_power();
  start_replica();
  EXPECT_EQ(get_log().get_last_lsn(), lsn);
  submit_write();
}

TEST_F(LogTailTest, FileWithAnUnreadableBlockIsReplaced) {
  replica_.disk.set_unreadable_block(kLogTailName, 0);
  for (int count = 0; count < 2; ++count) {
    replica_.append_random_write();
    get_log().flush();
    get_log().submit_records();
    world_.run_for(20ms);
  }
  ASSERT_THAT(replica_.failure, IsOk());
  submit_write();
}

TEST_F(LogTailTest, UnreadableBlockHidesNoEntryOfAnotherBlock) {
  replica_.append_random_write(4 * kDiskBlockBytes);
  for (int count = 0; count < 8; ++count) submit_write();
  world_.run_for(1s);
  // The log's write of this record is in flight, so only the tail file gets the next one.
  submit_write();
  const Lsn lsn = submit_write();
  pause_and_lose_power();
  const uint64_t size = replica_.disk.find_file(kLogTailName)->get_size();
  ASSERT_GT(size, 2 * kDiskBlockBytes);
  replica_.disk.set_unreadable_block(kLogTailName, round_up_to_block(size) - kDiskBlockBytes);
  start_replica();
  EXPECT_EQ(get_log().get_last_lsn(), lsn);
  replica_.check_contents();
}

TEST_F(LogTailTest, StagedImportSubmitsNothing) {
  replica_.complete_checkpoint();
  std::vector<Bytes> pieces;
  for (const auto source = replica_.storage->export_checkpoint(); !source->is_finished();) {
    source->read_piece([&](StatusOr<Bytes> piece) { pieces.push_back(*piece); });
    world_.run_for(100ms);
  }
  const Lsn required_lsn = get_log().get_last_lsn() + 1;
  ASSERT_THAT(replica_.run_exclusive([&](StorageCallback callback) {
    replica_.storage->begin_import(std::move(callback), required_lsn);
    for (const Bytes& piece : pieces) replica_.storage->import_piece(piece, [] {});
  }),
              IsOk());
  get_log().prepare_submission();
  world_.run_for(100ms);
  // Until the manifest commits, a restart opens the old log, which needs its entries of the file.
  replica_.disk.set_observer([&](const std::string& name, bool) {
    EXPECT_FALSE(name == kLogTailName && replica_.storage->is_import_staged());
  });
  replica_.append_random_write();
  get_log().flush();
  get_log().submit_records();
  EXPECT_TRUE(world_.run_until([&] { return get_log().get_submitted_lsn() == required_lsn; }, 1s));
  EXPECT_FALSE(replica_.storage->is_import_staged());
  replica_.disk.set_observer([](const std::string&, bool) {});
}

TEST_F(LogTailTest, FullDiskLeavesTheRecordToTheSync) {
  replica_.disk.set_full(true);
  replica_.append_random_write();
  get_log().flush();
  get_log().submit_records();
  world_.run_for(1ms);
  EXPECT_LT(get_log().get_submitted_lsn(), get_log().get_last_lsn());
  world_.run_for(10ms);
  EXPECT_EQ(get_log().get_submitted_lsn(), get_log().get_last_lsn());
  EXPECT_THAT(replica_.failure, IsOk());
}

}  // namespace
}  // namespace minitx

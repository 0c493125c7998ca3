#include "unit/storage/test_replica.h"

#include <spdlog/spdlog.h>

#include "base/errors.h"
#include "storage/checksum.h"

namespace minitx {

StorageOptions make_tiny_options() {
  return {.min_segment_bytes = 16 << 10,
          .max_segment_bytes = 64 << 10,
          .min_checkpoint_log_bytes = 64 << 10,
          .max_checkpoint_log_bytes = 128 << 10,
          .chunk_bytes = 32 << 10,
          .step_bytes = 8 << 10,
          .idle_frame_delay = 5ms,
          .full_disk_retry_delay = 1ms};
}

TestReplica::TestReplica(SimulatedWorld& world, const StorageOptions& options)
    : world(world), disk(world, "/data"), options(options) {
  spdlog::set_level(spdlog::level::err);
}

void TestReplica::start_process() {
  failure = {};
  process.emplace(world, "host");
  mount = disk.mount(*process);
  storage.emplace(options, *mount, *process, *this);
}

Status TestReplica::start() {
  start_process();
  const bool is_empty = read_metadata(*mount).status().code() == StatusCode::kNotFound;
  MINITX_RETURN_IF_ERROR(run_exclusive([&](StorageCallback callback) {
    is_empty ? storage->format({.cluster_id = 7, .node_id = 3}, std::move(callback))
             : storage->open(std::move(callback));
  }));
  const Lsn last_lsn = storage->get_log().get_last_lsn();
  EXPECT_GE(last_lsn, synced_lsn);
  drop_records_after(last_lsn);
  ++ballot;
  return {};
}

void TestReplica::drop_records_after(Lsn lsn) {
  std::erase_if(records, [&](const Record& record) { return record.lsn > lsn; });
  EXPECT_EQ(records.empty() ? 0 : records.back().lsn, lsn);
  synced_lsn = lsn;
}

void TestReplica::kill() {
  is_loaded_ = false;
  process->kill();
  storage.reset();
  mount.reset();
  process.reset();
}

void TestReplica::lose_power() {
  kill();
  disk.lose_power();
}

Status TestReplica::run_exclusive(absl::FunctionRef<void(StorageCallback)> operation) {
  is_loaded_ = false;
  std::optional<Status> result;
  operation([&](Status status) { result = std::move(status); });
  EXPECT_TRUE(world.run_until([&] { return result || !failure.ok(); }, kTestTimeout));
  MINITX_RETURN_IF_ERROR(result.value_or(failure));
  return reload();
}

Status TestReplica::reload() {
  state_hash_ = 0;
  is_loaded_ = true;
  const auto restore_snapshot = [&](ByteView snapshot) {
    EXPECT_TRUE(decode_into(snapshot, state_hash_));
    return Status();
  };
  return storage->reload(restore_snapshot,
                         [&](Lsn lsn, ByteView payload) { return apply_record(lsn, payload); });
}

Status TestReplica::apply_record(Lsn lsn, ByteView payload) {
  Record record;
  EXPECT_TRUE(decode_into(payload, record));
  EXPECT_EQ(record.lsn, lsn);
  storage->get_image().grow(record.offset + record.data.size());
  storage->get_image().write(record.offset, record.data);
  state_hash_ = compute_checksum(payload, state_hash_);
  return {};
}

void TestReplica::append_write(uint64_t offset, Bytes data) {
  Log& log = storage->get_log();
  const Lsn lsn = std::max(log.get_last_lsn() + 1, make_lsn(ballot, 0));
  records.push_back({lsn, offset, std::move(data)});
  const Bytes payload = encode(records.back());
  log.append_record(lsn, payload.size(), [&](char* output) { std::ranges::copy(payload, output); });
  EXPECT_THAT(apply_record(lsn, payload), IsOk());
}

void TestReplica::append_random_write(uint64_t max_length) {
  Random& random = world.get_random();
  Bytes data(random.draw_integer(1, max_length), '\0');
  if (random.draw_chance(0.8)) {
    for (char& byte : data) byte = static_cast<char>(random.draw_bits());
  }
  const uint64_t offset = random.draw_index(kTestImageBytes - data.size());
  append_write(offset, std::move(data));
}

void TestReplica::sync_random_writes(int count) {
  for (int index = 0; index < count; ++index) {
    append_random_write();
    sync_log();
  }
}

void TestReplica::append_batch(ByteView batch) {
  ASSERT_THAT(storage->get_log().append_batch(batch), IsOk());
  EXPECT_THAT(visit_records(batch, [&](Lsn lsn, ByteView data) { return apply_record(lsn, data); }),
              IsOk());
}

void TestReplica::sync_log() {
  Log& log = storage->get_log();
  log.flush();
  EXPECT_TRUE(
      world.run_until([&] { return log.get_synced_lsn() == log.get_last_lsn(); }, kTestTimeout));
}

void TestReplica::begin_checkpoint() { storage->begin_checkpoint(encode(state_hash_)); }

void TestReplica::complete_checkpoint() {
  if (!storage->is_checkpoint_running()) begin_checkpoint();
  storage->set_persisted_lsn(storage->get_log().get_last_lsn());
  EXPECT_TRUE(world.run_until([&] { return !storage->is_checkpoint_running(); }, kTestTimeout));
}

void TestReplica::handle_storage_progress() {
  if (!is_loaded_) return;
  synced_lsn = storage->get_log().get_synced_lsn();
  if (!runs_checkpoints) return;
  storage->set_persisted_lsn(synced_lsn);
  if (storage->is_checkpoint_due()) begin_checkpoint();
}

void TestReplica::check_contents() {
  Bytes expected_image;
  uint64_t expected_hash = 0;
  std::vector<Lsn> expected_ballot_ends;
  for (const Record& record : records) {
    expected_image.resize(std::max(expected_image.size(), record.offset + record.data.size()));
    expected_image.replace(record.offset, record.data.size(), record.data);
    expected_hash = compute_checksum(encode(record), expected_hash);
    extend_ballot_ends(expected_ballot_ends, record.lsn);
  }
  EXPECT_EQ(state_hash_, expected_hash);
  EXPECT_EQ(storage->get_log().get_ballot_ends(), expected_ballot_ends);
  Image& image = storage->get_image();
  ASSERT_EQ(image.get_size(), expected_image.size());
  ASSERT_TRUE(world.run_until([&] { return image.load_range(0, image.get_size()); }, kTestTimeout))
      << failure.message();
  EXPECT_TRUE(image.read(0, image.get_size()) == expected_image);
}

}  // namespace minitx

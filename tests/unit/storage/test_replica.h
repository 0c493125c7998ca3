// A Storage on a simulated disk, with a model of what it must contain.
#pragma once

#include <gmock/gmock.h>

#include <optional>

#include "simulated_env/disk.h"
#include "storage/storage.h"

namespace minitx {

inline constexpr uint64_t kTestImageBytes = 200'000;
inline constexpr Duration kTestTimeout = 60s;

// Sizes at which a few hundred records exercise recycling, checkpoints and compaction.
StorageOptions make_tiny_options();

// Each record overwrites a range of the image. The snapshot is a hash of all records.
class TestReplica final : public StorageHandler {
 public:
  struct Record {
    Lsn lsn = 0;
    uint64_t offset = 0;
    Bytes data;
    MINITX_FIELDS(lsn, offset, data)
  };

  explicit TestReplica(SimulatedWorld& world, const StorageOptions& options = make_tiny_options());

  // Starts a process, opens or formats the directory and reloads. Forgets the records that the log
  // has lost, and fails the test if one of them was synced.
  Status start();
  // Starts a process with a Storage that is not open.
  void start_process();
  void kill();
  void lose_power();
  // Runs the exclusive operation that `operation` starts, and then reloads.
  Status run_exclusive(absl::FunctionRef<void(StorageCallback)> operation);
  // Call this before starting an exclusive operation that a crash will interrupt.
  void begin_interrupted_operation() { is_loaded_ = false; }

  void append_write(uint64_t offset, Bytes data);
  void append_random_write(uint64_t max_length = 300);
  // Appends and syncs `count` random writes, one frame each.
  void sync_random_writes(int count);
  void append_batch(ByteView batch);
  void sync_log();
  void begin_checkpoint();
  void complete_checkpoint();
  void drop_records_after(Lsn lsn);

  // Loads the image, and compares it and the state hash with `records`.
  void check_contents();

  SimulatedWorld& world;
  SimulatedDisk disk;
  StorageOptions options;
  std::optional<SimulatedProcess> process;
  std::unique_ptr<Disk> mount;
  std::optional<Storage> storage;

  std::vector<Record> records;
  Ballot ballot = 1;
  // The highest LSN that the storage has reported as synced.
  Lsn synced_lsn = 0;
  // If set, a checkpoint starts whenever one is due, and every synced record counts as persisted.
  bool runs_checkpoints = true;
  std::vector<Bytes> sealed_batches;
  Status failure;

 private:
  void handle_sealed_batch(ByteView batch) override { sealed_batches.emplace_back(batch); }
  void handle_storage_progress() override;
  void handle_image_progress() override {}
  void handle_storage_failure(const Status& status) override { failure = status; }

  Status reload();
  Status apply_record(Lsn lsn, ByteView payload);

  bool is_loaded_ = false;
  uint64_t state_hash_ = 0;
};

MATCHER(IsOk, "") {
  *result_listener << arg.message();
  return arg.ok();
}

MATCHER_P2(HasError, code, text, "") {
  *result_listener << "code=" << static_cast<int>(arg.code()) << " message=" << arg.message();
  return arg.code() == code && arg.message().find(text) != std::string::npos;
}

}  // namespace minitx

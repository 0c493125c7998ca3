// Edits the metadata, manifest, extents and log segments of a data directory, which is also the
// format of a backup. Inspection, recovery, loading and export must succeed or return a Status.
#include "base/errors.h"
#include "fuzz/fuzzed_cluster.h"
#include "storage/directory_inspection.h"

namespace minitx {
namespace {

// Headers are at the start of a block.
constexpr size_t kHeaderRegionBytes = 192;

Bytes read_block(const FileContent& file, uint64_t offset) {
  Bytes block(kDiskBlockBytes, 0);
  file.read(offset, block);
  return block;
}

void apply_edit(Edit edit, SimulatedDisk::Snapshot& files) {
  const auto entry = std::next(files.begin(), edit.group % files.size());
  FileContent& file = entry->second;
  const uint64_t block_count = file.get_size() / kDiskBlockBytes;
  if (block_count == 0) return;
  const uint64_t offset = edit.occurrence % block_count * kDiskBlockBytes;
  Bytes block = read_block(file, offset);
  if (edit.operation == 255 && files.size() > 1) {
    files.erase(entry);
    return;
  }
  if (edit.operation % 16 == 15) {
    block = read_block(file, edit.position % block_count * kDiskBlockBytes);
  } else {
    if (edit.operation % 2 == 0) edit.position %= kHeaderRegionBytes;
    edit_bytes(edit, block);
  }
  file.write_durably(offset, block);
}

class DirectoryReader final : private FailureOnlyStorageHandler {
 public:
  explicit DirectoryReader(const SimulatedDisk::Snapshot& files) {
    disk_.restore_snapshot(files);
    mount_ = disk_.mount(process_);
  }

  void read_directory() {
    const auto skip_snapshot = [](ByteView) { return Status(); };
    const auto skip_record = [](Lsn, ByteView) { return Status(); };
    std::ignore = inspect_directory(*mount_, {skip_snapshot, skip_record});
    Storage storage({}, *mount_, process_, *this);
    storage.open([this](const Status& status) { finish_operation(status); });
    if (!wait_for_operation() || !storage.reload(skip_snapshot, skip_record).ok()) return;
    const std::unique_ptr<CheckpointExport> source = storage.export_checkpoint();
    while (!source->is_finished()) {
      source->read_piece(
          [this](const StatusOr<Bytes>& piece) { finish_operation(piece.status()); });
      if (!wait_for_operation()) return;
    }
    // The image loads in the background.
    world_.run_for(20ms);
  }

 private:
  void handle_storage_failure(const Status& status) override { finish_operation(status); }

  void finish_operation(const Status& status) {
    is_finished_ = true;
    has_failed_ = has_failed_ || !status.ok();
  }

  bool wait_for_operation() {
    MINITX_CHECK(world_.run_until([this] { return is_finished_; }, 10s),
                 "a storage operation is incomplete after timeout=10s");
    is_finished_ = false;
    return !has_failed_;
  }

  SimulatedWorld world_{1};
  SimulatedDisk disk_{world_, "/data"};
  SimulatedProcess process_{world_, "host"};
  std::unique_ptr<Disk> mount_;
  bool is_finished_ = false;
  bool has_failed_ = false;
};

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  static const SimulatedDisk::Snapshot valid_files = FuzzedCluster(1).create_data_files();
  SimulatedDisk::Snapshot files = valid_files;
  for (const Edit& edit : parse_edits(data, size)) apply_edit(edit, files);
  DirectoryReader(files).read_directory();
  return 0;
}

}  // namespace minitx

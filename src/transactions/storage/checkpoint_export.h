// A copy of the latest complete checkpoint, as a sequence of opaque pieces for
// Storage::import_piece. Later checkpoints do not disturb it.
#pragma once

#include <optional>

#include "storage/checkpoint_store.h"

namespace minitx {

// The pieces are consecutive parts of one stream: the 64-bit size of the encoded manifest, the
// manifest, and its padded extents in order. A piece holds whole extents or none.
//
// The destructor, which may run inside the callback, suppresses the callback.
class CheckpointExport {
 public:
  using Callback = absl::AnyInvocable<void(StatusOr<Bytes> piece)>;

  // Calls `on_damage` when it has read a damaged extent.
  CheckpointExport(StorageContext& context, CheckpointStore& store, Task on_damage);
  ~CheckpointExport();

  // The copy needs the log after this LSN: create a LogReader for it together with the export.
  Lsn get_lsn() const { return lsn_; }
  // The copy is consistent once its log has reached this LSN.
  Lsn get_consistent_lsn() const { return consistent_lsn_; }
  uint64_t get_total_bytes() const { return total_bytes_; }
  uint64_t get_exported_bytes() const { return exported_bytes_; }
  // Whether the last piece has been delivered. There is at least one piece.
  bool is_finished() const { return exported_bytes_ == total_bytes_; }

  // Delivers the next piece, at most a few MiB. Fails with kCorruption if the checkpoint is
  // damaged; see Storage::is_repairing. Precondition: !is_finished(), and no read is in progress.
  void read_piece(Callback callback);

 private:
  uint64_t get_piece_bytes() const;
  // Reads the next extents into buffer_, while the caller still sends the previous piece.
  void start_read();
  void deliver_piece();

  StorageContext& context_;
  CheckpointStore& store_;
  Task on_damage_;
  const uint64_t pinned_version_;
  const Lsn lsn_;
  const Lsn consistent_lsn_;
  const Bytes header_;
  const std::vector<Extent> extents_;
  const uint64_t total_bytes_;
  uint64_t exported_bytes_ = 0;
  size_t next_extent_index_ = 0;
  Callback callback_;
  // Set once buffer_ holds the next piece of extents, or reading it has failed.
  std::optional<Status> read_status_;
  AlignedBuffer buffer_;
  std::unique_ptr<File> file_;
  Timer timer_;
};

}  // namespace minitx

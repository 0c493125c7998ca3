// Writes the pieces of a CheckpointExport to the free space of a CheckpointStore, and stages its
// manifest.
#pragma once

#include "storage/checkpoint_store.h"

namespace minitx {

class CheckpointImport {
 public:
  // `on_done` runs once: when the extents are durable and the manifest is staged, or at the first
  // invalid piece.
  CheckpointImport(StorageContext& context, StorageCallback on_done);

  // Queues untrusted `piece`. `on_written` runs unless it is invalid or the last one, and may
  // destroy this object.
  void add_piece(ByteView piece, Task on_written);
  // Starts to write. Precondition: `store` is durable.
  void start(CheckpointStore& store);

 private:
  struct Piece {
    AlignedBuffer contents;
    Task on_written;
  };

  void process_next_piece();
  Status add_header_piece(ByteView piece);
  Status write_extent_piece(ByteView piece);
  void finish_piece();

  StorageContext& context_;
  StorageCallback on_done_;
  CheckpointStore* store_ = nullptr;
  std::deque<Piece> pieces_;
  bool is_busy_ = true;
  Bytes header_;
  std::optional<Manifest> manifest_;
  // The extents of `manifest_`, which have their offsets in this directory.
  std::vector<Extent> extents_;
  size_t next_extent_index_ = 0;
  std::unique_ptr<File> file_;
  Timer timer_;
  DiskQueue queue_;
};

}  // namespace minitx

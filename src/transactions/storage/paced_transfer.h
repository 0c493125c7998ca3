// Background I/O in rounds of a few small pieces. A log sync waits for whatever the device has in
// its queue or its write cache, so the size of a round and the SyncWindow bound what it adds to a
// commit.
#pragma once

#include <deque>

#include "storage/extent.h"
#include "storage/storage_context.h"

namespace minitx {

// Returns the pause after background I/O that took `elapsed`, which leaves the disk to the log for
// most of the time.
Duration get_background_pause(Duration elapsed);

// Runs one transfer at a time, and ends it at the first error. To abandon one, destroy its file,
// this object and its buffer, in that order.
class PacedTransfer {
 public:
  // Returns the pause after a round that took `elapsed`.
  using PausePolicy = absl::AnyInvocable<Duration(Duration elapsed)>;

  // Without `get_pause`, each round follows the previous one at once.
  explicit PacedTransfer(StorageContext& context, PausePolicy get_pause = nullptr);

  uint64_t get_piece_bytes() const { return piece_bytes_; }
  // A round has about `piece_count` whole pieces, or twice as many small ones. Initially 1.
  void set_round_size(uint64_t piece_count) { round_bytes_ = piece_count * piece_bytes_; }
  // Like the functions of these names in extent.h.
  void read_extents(File& file, std::span<const Extent> extents, AlignedBuffer& buffer,
                    DiskCallback callback);
  void write_extents(File& file, std::span<const Extent> extents, ByteView buffer,
                     DiskCallback callback);
  // Like File::write. Precondition: !data.empty().
  void write(File& file, uint64_t offset, ByteView data, DiskCallback callback);

 private:
  struct Piece {
    uint64_t file_offset = 0;
    size_t buffer_offset = 0;
    size_t size = 0;
  };
  using PieceTransfer = absl::AnyInvocable<void(const Piece&, DiskCallback)>;

  void add_pieces(uint64_t file_offset, size_t size);
  void start_transfer(PieceTransfer transfer_piece, DiskCallback callback);
  void start_writes(File& file, ByteView buffer, DiskCallback callback);
  void start_round();
  void finish_round(Duration elapsed);

  Scheduler& scheduler_;
  const uint64_t piece_bytes_;
  uint64_t round_bytes_;
  PausePolicy get_pause_;
  std::deque<Piece> pieces_;
  PieceTransfer transfer_piece_;
  File* written_file_ = nullptr;  // Null during reads.
  SyncWindow window_;
  size_t running_count_ = 0;
  Status status_;
  DiskCallback callback_;
  Timer timer_;
};

}  // namespace minitx

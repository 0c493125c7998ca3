// Background I/O in small pieces, one at a time. A log sync waits for whatever the device has in
// its queue or its write cache, so the size of a piece bounds what it adds to a commit.
#pragma once

#include <deque>

#include "storage/extent.h"
#include "storage/storage_context.h"

namespace minitx {

// Runs one transfer at a time, and ends it at the first error. To abandon one, destroy its file,
// this object and its buffer, in that order.
class PacedTransfer {
 public:
  // Returns the pause after a piece that took `elapsed`.
  using PausePolicy = absl::AnyInvocable<Duration(Duration elapsed)>;

  // Without `get_pause`, each piece follows the previous one at once.
  explicit PacedTransfer(StorageContext& context, PausePolicy get_pause = nullptr);

  uint64_t get_piece_bytes() const { return piece_bytes_; }
  // Like the function of this name in extent.h.
  void read_extents(File& file, std::span<const Extent> extents, AlignedBuffer& buffer,
                    DiskCallback callback);
  // Like File::write. Precondition: !data.empty().
  void write(File& file, uint64_t offset, ByteView data, DiskCallback callback);

 private:
  using Piece = absl::AnyInvocable<void(DiskCallback)>;

  void start_piece();
  void finish_piece(const Status& status, TimePoint start_time);
  void continue_transfer();

  Scheduler& scheduler_;
  const uint64_t piece_bytes_;
  PausePolicy get_pause_;
  std::deque<Piece> pieces_;
  DiskCallback callback_;
  Timer timer_;
};

}  // namespace minitx

// A copy of the latest complete checkpoint, as a sequence of opaque pieces for
// Storage::import_piece. Later checkpoints do not disturb it.
#pragma once

#include "base/lsn.h"
#include "storage/storage_handler.h"

namespace minitx {

// The destructor, which may run inside the callback, suppresses the callback.
class CheckpointExport {
 public:
  using Callback = absl::AnyInvocable<void(StatusOr<Bytes> piece)>;

  ~CheckpointExport();

  // The copy needs the log after this LSN: create a LogReader for it together with the export.
  Lsn get_lsn() const;
  // The copy is consistent once its log has reached this LSN.
  Lsn get_consistent_lsn() const;
  uint64_t get_total_bytes() const;
  uint64_t get_exported_bytes() const;
  // Whether the last piece has been delivered. There is at least one piece.
  bool is_finished() const;

  // Delivers the next piece, at most a few MiB. Fails with kCorruption if the checkpoint is
  // damaged. Precondition: !is_finished(), and no read is in progress.
  void read_piece(Callback callback);
};

}  // namespace minitx

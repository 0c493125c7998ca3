// The format of a host journal: a ring of frames that hold the latest batches of many logs, and
// one further block whose removal seals the file. See docs/file-formats.md.
//
// A position counts the bytes of all frames so far and of the gaps at the end of the ring. A frame
// starts on a block boundary, and is written only after the previous one is synced.
#pragma once

#include <vector>

#include "base/codec.h"
#include "storage/aligned_buffer.h"
#include "storage/log_batch.h"

namespace minitx {

inline constexpr uint64_t kMaxJournalRingBytes = uint64_t{64} << 20;

// What the metadata of a data directory knows of the journal that extends its log.
struct JournalReference {
  uint64_t file_id = 0;  // 0 if there is no journal.
  uint64_t ring_bytes = 0;
  uint64_t synced_position = 0;  // A file whose newest frame is below it is old.
  uint64_t grant_id = 0;         // Selects the entries of this directory.
  uint64_t log_id = 0;
  MINITX_FIELDS(file_id, ring_bytes, synced_position, grant_id, log_id)

  bool extends_log(uint64_t id) const { return file_id != 0 && log_id == id; }
  bool has_valid_size() const {
    return ring_bytes % kDiskBlockBytes == 0 && ring_bytes <= kMaxJournalRingBytes;
  }
};

struct JournalFrameHeader {
  // Covers the rest of the header and the entries. Its seed is the random file id, so user data
  // cannot pass as a frame.
  uint64_t checksum = 0;
  uint64_t position = 0;
  uint64_t previous_position = 0;
  // The frames from this position on may hold the only copy of an entry. The next frame overwrites
  // none of them.
  uint64_t required_position = 0;
  uint64_t entry_bytes = 0;
};

// Followed by one batch.
struct JournalEntryHeader {
  uint64_t grant_id = 0;
  // 1 if the follower is known to accept this batch and the earlier ones, otherwise 0. Only such an
  // entry gets a receipt.
  uint64_t is_verified = 0;
};

// Completes `frame`, which holds room for the header followed by entries.
void finish_journal_frame(AlignedBuffer& frame, JournalFrameHeader header, uint64_t file_id);

// Returns the concatenated batches in the untrusted `ring` that continue a log after `last_lsn`.
// Fails with kCorruption if the ring is damaged, old, or that of another file.
StatusOr<Bytes> extract_journal_batches(ByteView ring, const JournalReference& reference,
                                        Lsn last_lsn);

// Visits each batch of such a concatenation. Stops at, and returns, the first error of `visitor`.
Status visit_batches(ByteView batches, absl::FunctionRef<Status(ByteView batch)> visitor);

}  // namespace minitx

// The format of a host journal: a ring of frames that hold the latest batches of many logs. See
// docs/file-formats.md.
//
// A frame starts on a block boundary, and is written only after every earlier frame is synced. The
// frames need no order, because each batch names the record before it.
#pragma once

#include <vector>

#include "storage/aligned_buffer.h"
#include "storage/log_batch.h"

namespace minitx {

inline constexpr std::string_view kJournalNamePrefix = "journal-";

struct JournalFrameHeader {
  // Of the rest of the header and the entries. Its seed depends on the file's random name and the
  // frame's offset, so user data cannot pass as a frame.
  uint64_t checksum = 0;
  uint32_t format_version = 1;
  uint32_t entry_bytes = 0;
};

// Followed by one batch.
struct JournalEntryHeader {
  uint64_t log_id = 0;
  // Every batch from this LSN up to the entry's own was written to this file.
  Lsn start_lsn = 0;
};

struct JournalEntry {
  Lsn start_lsn = 0;
  Bytes batch;
};

// Completes `frame`, which holds room for the header followed by entries.
void finish_journal_frame(AlignedBuffer& frame, std::string_view file_name, uint64_t offset);

// Appends the entries of `log_id` in the valid frames of the untrusted `content` to `entries`.
Status collect_journal_entries(ByteView content, std::string_view file_name, uint64_t log_id,
                               std::vector<JournalEntry>& entries);

// Returns the batches of `entries` that continue a log within the ballot of its `last_lsn`, in
// order. Fails with kCorruption if a later entry shows that one of them is missing.
StatusOr<std::vector<Bytes>> select_next_batches(std::vector<JournalEntry> entries, Lsn last_lsn);

}  // namespace minitx

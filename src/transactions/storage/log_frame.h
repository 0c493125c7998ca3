// A frame: one synced write to a log segment. It starts on a block boundary, and holds a header and
// any number of batches. A frame is written only after every earlier frame is synced.
#pragma once

#include <optional>

#include "storage/aligned_buffer.h"
#include "storage/log_batch.h"

namespace minitx {

struct FrameHeader {
  // The checksum of the rest of the header. Its seed depends on the log id and the frame's offset,
  // so neither another log's frame nor user data can pass as a header.
  uint64_t checksum = 0;
  // The checksum of the previous frame of the segment, or 0.
  uint64_t previous_checksum = 0;
  // Numbers the segments of a log. It excludes the stale frames of a recycled file.
  uint64_t segment_sequence = 0;
  // The record before the frame, which is also the last synced record. In the first frame of a
  // segment, it removes any later record from the earlier segments.
  Lsn synced_lsn = 0;
  Lsn last_lsn = 0;
  uint64_t batch_bytes = 0;
  // The chained checksums of the batches.
  uint64_t batch_digest = 0;

  uint64_t get_frame_bytes() const { return round_up_to_block(sizeof(*this) + batch_bytes); }
};

// Completes `frame`, which holds room for the header followed by batches. Sets the checksum,
// batch_bytes and batch_digest of `header`. Stores `persisted_lsn` in the padding, if it fits.
void finish_frame(AlignedBuffer& frame, FrameHeader& header, uint64_t log_id, uint64_t offset,
                  Lsn persisted_lsn);

// Returns the header at the start of untrusted `input`, read from `offset`, if it is valid.
std::optional<FrameHeader> decode_frame_header(ByteView input, uint64_t log_id, uint64_t offset);

// Verifies the frame at the start of untrusted `input`, and returns its concatenated batches.
StatusOr<ByteView> decode_frame_batches(ByteView input, const FrameHeader& header);

// Returns the persisted LSN in the padding of that verified frame, or 0 if it has no valid one.
Lsn decode_persisted_lsn(ByteView input, const FrameHeader& header);

}  // namespace minitx

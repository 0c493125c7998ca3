// Removes the runs of zeros from log records. Most data structures have some, and each record is
// written by every replica and sent to every follower.
#pragma once

#include "base/zero_runs.h"
#include "node/state/records.h"

namespace minitx {

// A returned view is valid until the next call.
class RecordPacker {
 public:
  // Bulk data is rarely sparse, and not worth a further copy.
  static constexpr size_t kMaxPayloadBytes = size_t{64} << 10;

  // Returns the payload of `record`, or a shorter PackedRecord. `max_bytes` bounds the former.
  template <typename Record>
  ByteView pack_record(const Record& record, size_t max_bytes) {
    if (payload_.size() < max_bytes) payload_.resize(max_bytes);
    const ByteView payload(payload_.data(), encode_to(payload_.data(), Record::kType, record));
    const bool has_data = Record::kType == RecordType::kVote ||
                          Record::kType == RecordType::kCommit ||
                          Record::kType == RecordType::kVoteCommit;
    return has_data && payload.size() >= kMinPackedBytes && payload.size() <= kMaxPackedBytes
               ? pack_payload(payload)
               : payload;
  }

  // Returns the payload for which `payload` stands if it is a valid PackedRecord, or `payload`.
  ByteView unpack_record(ByteView payload);

 private:
  static constexpr size_t kMinPackedBytes = 128;
  static constexpr size_t kMaxPackedBytes = size_t{16} << 10;

  ByteView pack_payload(ByteView payload);

  Bytes payload_;
};

}  // namespace minitx

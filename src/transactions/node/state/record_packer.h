// Removes the runs of zeros from log records. Most data structures have some, and each record is
// written by every replica and sent to every follower.
#pragma once

#include "base/zero_runs.h"
#include "node/state/records.h"

namespace minitx {

// A returned view is valid until the next call.
class RecordPacker {
 public:
  // Returns whether pack_record is worth its copy for a payload of `payload_bytes`.
  template <typename Record>
  static bool is_packable(size_t payload_bytes) {
    return (Record::kType == RecordType::kVote || Record::kType == RecordType::kCommit ||
            Record::kType == RecordType::kVoteCommit) &&
           payload_bytes >= kMinPayloadBytes && payload_bytes <= kMaxPayloadBytes;
  }

  // Returns the payload of `record`, which has `payload_bytes`, or a shorter PackedRecord.
  template <typename Record>
  ByteView pack_record(const Record& record, size_t payload_bytes) {
    payload_.resize(payload_bytes);
    encode_to(payload_.data(), Record::kType, record);
    return pack_payload();
  }

  // Returns the payload for which `payload` stands if it is a valid PackedRecord, or `payload`.
  ByteView unpack_record(ByteView payload);

 private:
  static constexpr size_t kMinPayloadBytes = 128;
  // Bulk data is rarely sparse.
  static constexpr size_t kMaxPayloadBytes = size_t{16} << 10;

  ByteView pack_payload();

  Bytes payload_;
  Bytes packed_payload_;
};

}  // namespace minitx

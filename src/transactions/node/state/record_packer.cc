#include "node/state/record_packer.h"

namespace minitx {

ByteView RecordPacker::pack_payload() {
  if (!pack_zero_runs(payload_, packed_payload_)) return payload_;
  const PackedRecord record{static_cast<uint32_t>(payload_.size()), packed_payload_};
  const size_t packed_bytes = get_encoded_size(PackedRecord::kType, record);
  if (packed_bytes >= payload_.size()) return payload_;
  encode_to(payload_.data(), PackedRecord::kType, record);
  return {payload_.data(), packed_bytes};
}

ByteView RecordPacker::unpack_record(ByteView payload) {
  PackedRecord record;
  const bool is_packed = decode_record(payload, record) &&
                         unpack_zero_runs(record.packed_payload, record.payload_bytes, payload_);
  return is_packed ? payload_ : payload;
}

}  // namespace minitx

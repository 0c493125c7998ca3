#include "node/state/record_packer.h"

#include "base/scratch_buffer.h"

namespace minitx {

ByteView RecordPacker::pack_payload(ByteView payload) {
  ScratchBuffer buffer(payload.size());
  const PackedRecord record{static_cast<uint32_t>(payload.size()),
                            pack_zero_runs(payload, buffer.get_data())};
  if (get_encoded_size(PackedRecord::kType, record) >= payload.size()) return payload;
  return {payload_.data(), encode_to(payload_.data(), PackedRecord::kType, record)};
}

ByteView RecordPacker::unpack_record(ByteView payload) {
  PackedRecord record;
  const bool is_packed = decode_record(payload, record) &&
                         unpack_zero_runs(record.packed_payload, record.payload_bytes, payload_);
  return is_packed ? payload_ : payload;
}

}  // namespace minitx

#include "storage/log_batch.h"

#include "base/codec.h"
#include "base/errors.h"
#include "storage/checksum.h"

namespace minitx {
namespace {

// Returns false unless the bytes after `header` are exactly header.record_count records.
bool has_valid_records(const BatchHeader& header, ByteView batch) {
  Decoder decoder(batch.substr(sizeof(header)));
  ByteView payload;
  for (uint32_t index = 0; index < header.record_count; ++index) {
    if (!decoder.read(payload)) return false;
  }
  return decoder.get_remainder().empty();
}

bool has_valid_lsns(const BatchHeader& header) {
  const bool is_later_ballot =
      get_lsn_ballot(header.first_lsn) > get_lsn_ballot(header.previous_lsn);
  return header.record_count > 0 && header.first_lsn > header.previous_lsn &&
         (is_later_ballot || header.first_lsn == header.previous_lsn + 1) &&
         get_lsn_ballot(header.get_last_lsn()) == get_lsn_ballot(header.first_lsn);
}

}  // namespace

BatchHeader get_batch_header(ByteView batch) { return load_fixed<BatchHeader>(batch); }

StatusOr<BatchHeader> verify_batch(ByteView input) {
  const BatchHeader header =
      input.size() < sizeof(BatchHeader) ? BatchHeader{} : get_batch_header(input);
  if (header.size < sizeof(header) || header.size > input.size()) {
    return make_error(StatusCode::kCorruption, "invalid log batch size: size={} available_bytes={}",
                      header.size, input.size());
  }
  const ByteView batch = input.substr(0, header.size);
  if (header.checksum != compute_leading_checksum(batch)) {
    return Status(StatusCode::kCorruption, "log batch checksum mismatch");
  }
  if (!has_valid_lsns(header) || !has_valid_records(header, batch)) {
    return make_error(StatusCode::kCorruption,
                      "malformed log batch: previous_lsn={} first_lsn={} record_count={}",
                      header.previous_lsn, header.first_lsn, header.record_count);
  }
  return header;
}

Status visit_records(ByteView batch, RecordVisitor visitor) {
  const BatchHeader header = get_batch_header(batch);
  Decoder decoder(batch.substr(sizeof(header), header.size - sizeof(header)));
  ByteView payload;
  for (Lsn lsn = header.first_lsn; decoder.read(payload); ++lsn) {
    MINITX_RETURN_IF_ERROR(visitor(lsn, payload));
  }
  return {};
}

Bytes slice_batch(ByteView batch, Lsn after_lsn, Lsn last_lsn) {
  BatchHeader header = get_batch_header(batch);
  if (header.first_lsn > after_lsn && header.get_last_lsn() <= last_lsn) {
    return Bytes(batch.substr(0, header.size));
  }
  header.record_count = 0;
  Bytes slice(sizeof(header), '\0');
  std::ignore = visit_records(batch, [&](Lsn lsn, ByteView payload) {
    if (lsn <= after_lsn) {
      header.previous_lsn = lsn;
      header.first_lsn = lsn + 1;
    } else if (lsn <= last_lsn) {
      slice += encode(payload);
      ++header.record_count;
    }
    return Status();
  });
  if (header.record_count == 0) return {};
  header.size = static_cast<uint32_t>(slice.size());
  store_fixed(slice.data(), header);
  set_batch_checksum(slice.data());
  return slice;
}

void set_batch_checksum(char* batch) {
  const BatchHeader header = get_batch_header({batch, sizeof(BatchHeader)});
  store_fixed(batch, compute_leading_checksum({batch, header.size}));
}

ByteView take_batch(ByteView& batches) {
  const ByteView batch = batches.substr(0, get_batch_header(batches).size);
  batches.remove_prefix(batch.size());
  return batch;
}

}  // namespace minitx

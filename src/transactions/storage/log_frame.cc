#include "storage/log_frame.h"

#include "base/errors.h"
#include "storage/checksum.h"

namespace minitx {
namespace {

// Directly follows the batches. The frames of releases up to 0.5.0 have zeros there.
struct FrameTrailer {
  // Its seed is the checksum of the header.
  uint64_t checksum = 0;
  Lsn persisted_lsn = 0;
};

bool has_room_for_trailer(const FrameHeader& header) {
  return sizeof(header) + header.batch_bytes + sizeof(FrameTrailer) <= header.get_frame_bytes();
}

uint64_t compute_header_checksum(ByteView frame, uint64_t log_id, uint64_t offset) {
  return compute_leading_checksum(frame.substr(0, sizeof(FrameHeader)), log_id + offset);
}

uint64_t extend_digest(uint64_t digest, ByteView batch) {
  return compute_checksum(batch.substr(0, sizeof(BatchHeader::checksum)), digest);
}

}  // namespace

void finish_frame(AlignedBuffer& frame, FrameHeader& header, uint64_t log_id, uint64_t offset,
                  Lsn persisted_lsn) {
  ByteView batches = frame.get_view().substr(sizeof(header));
  header.batch_bytes = batches.size();
  header.batch_digest = 0;
  while (!batches.empty()) {
    header.batch_digest = extend_digest(header.batch_digest, take_batch(batches));
  }
  store_fixed(frame.get_data(), header);
  header.checksum = compute_header_checksum(frame.get_view(), log_id, offset);
  store_fixed(frame.get_data(), header.checksum);
  if (persisted_lsn != 0 && has_room_for_trailer(header)) {
    char* trailer = frame.extend(sizeof(FrameTrailer));
    store_fixed(trailer, FrameTrailer{.persisted_lsn = persisted_lsn});
    store_fixed(trailer,
                compute_leading_checksum({trailer, sizeof(FrameTrailer)}, header.checksum));
  }
  frame.pad_to_block();
}

Lsn decode_persisted_lsn(ByteView input, const FrameHeader& header) {
  const ByteView bytes = input.substr(sizeof(header) + header.batch_bytes, sizeof(FrameTrailer));
  if (!has_room_for_trailer(header) || bytes.size() < sizeof(FrameTrailer)) return 0;
  const auto trailer = load_fixed<FrameTrailer>(bytes);
  return trailer.checksum == compute_leading_checksum(bytes, header.checksum)
             ? trailer.persisted_lsn
             : 0;
}

std::optional<FrameHeader> decode_frame_header(ByteView input, uint64_t log_id, uint64_t offset) {
  if (input.size() < sizeof(FrameHeader)) return std::nullopt;
  const auto header = load_fixed<FrameHeader>(input);
  if (header.checksum != compute_header_checksum(input, log_id, offset)) return std::nullopt;
  return header;
}

StatusOr<ByteView> decode_frame_batches(ByteView input, const FrameHeader& header) {
  if (header.batch_bytes > input.size() - sizeof(header)) {
    return make_error(StatusCode::kCorruption, "incomplete log frame: batch_bytes={}",
                      header.batch_bytes);
  }
  const ByteView batches = input.substr(sizeof(header), header.batch_bytes);
  uint64_t digest = 0;
  Lsn lsn = header.synced_lsn;
  ByteView remainder = batches;
  while (!remainder.empty()) {
    const StatusOr<BatchHeader> batch = verify_batch(remainder);
    if (!batch.ok()) return batch.status();
    if (batch->previous_lsn != lsn) break;
    lsn = batch->get_last_lsn();
    digest = extend_digest(digest, take_batch(remainder));
  }
  if (!remainder.empty() || digest != header.batch_digest || lsn != header.last_lsn) {
    return Status(StatusCode::kCorruption, "log frame holds a batch of another frame");
  }
  return batches;
}

}  // namespace minitx

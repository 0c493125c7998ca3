#include "node/serving/write_stager.h"

#include <algorithm>

namespace minitx {
namespace {

// A piece counts as at least this much of a slice, since each replica may take a page fault for it.
constexpr uint64_t kMinPieceBytes = 4096;

}  // namespace

bool WriteStager::check_progress(const Request& request) {
  if (owner_ == &request) return !is_finished();
  // A request that has waited for locks or points would lose its position.
  const bool may_queue = request.stage == Request::Stage::kRunning ||
                         request.stage == Request::Stage::kQueued ||
                         request.stage == Request::Stage::kAwaitingResource;
  return may_queue && context_.log.get_write_status().ok() &&
         load_items(request.prepare, context_.state.get_image());
}

void WriteStager::stage_slice(const Request& request) {
  StageRecord record{.is_first = std::exchange(owner_, &request) != &request};
  if (record.is_first) item_position_ = item_offset_ = 0;
  std::deque<Bytes> buffers;
  for (uint64_t free_bytes = context_.settings.write_slice_bytes;
       free_bytes > 0 && !is_finished();) {
    const PrepareItem& item = request.prepare.items[item_position_];
    if (item.kind == ItemKind::kWrite) {
      const auto length =
          static_cast<uint32_t>(std::min<uint64_t>(item.length - item_offset_, free_bytes));
      record.pieces.push_back({item.offset + item_offset_, predict_bytes(item, length, buffers)});
      free_bytes -= std::min(free_bytes, std::max<uint64_t>(length, kMinPieceBytes));
      item_offset_ += length;
      if (item_offset_ < item.length) continue;
    }
    ++item_position_;
    item_offset_ = 0;
  }
  context_.scheduler.charge_request(get_encoded_size(record));
  context_.apply_record(record, Urgency::kImmediate);
}

// Returns the `length` bytes at item_offset_ as they would be if `item` were written now.
ByteView WriteStager::predict_bytes(const PrepareItem& item, uint32_t length,
                                    std::deque<Bytes>& buffers) {
  const ByteView data = item.data.substr(item_offset_, length);
  const uint64_t offset = item.offset + item_offset_;
  Image& image = context_.state.get_image();
  if (item.mask.empty() || !image.load_range(offset, length)) return data;
  Bytes& bytes = buffers.emplace_back(image.read(offset, length));
  write_bits(bytes.data(), data.data(),
             {offset, length, AccessMode::kWrite, item.mask.data() + item_offset_});
  return bytes;
}

void WriteStager::discard_writes() {
  owner_ = nullptr;
  if (!context_.state.get_staged_writes().empty()) {
    context_.apply_record(StageRecord{.is_first = true}, Urgency::kLazy);
  }
}

}  // namespace minitx

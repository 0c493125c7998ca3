#include "storage/checkpoint_export.h"

#include "base/errors.h"

namespace minitx {
namespace {

// The size of a piece, in units of step_bytes.
constexpr uint64_t kPieceStepCount = 4;

}  // namespace

CheckpointExport::CheckpointExport(StorageContext& context, CheckpointStore& store)
    : context_(context),
      store_(store),
      pinned_version_(store.pin_extents()),
      lsn_(store.get_manifest().anchor.checkpoint_lsn),
      consistent_lsn_(store.get_manifest().consistent_lsn),
      header_(encode(uint64_t{get_encoded_size(store.get_manifest())}, store.get_manifest())),
      extents_(store.get_manifest().list_extents()),
      total_bytes_(header_.size() + sum_padded_sizes(extents_)),
      timer_(context.scheduler) {}

CheckpointExport::~CheckpointExport() { store_.unpin_extents(pinned_version_); }

void CheckpointExport::read_piece(Callback callback) {
  MINITX_CHECK(!callback_ && !is_finished(), "invalid read: exported_bytes={} total_bytes={}",
               exported_bytes_, total_bytes_);
  callback_ = std::move(callback);
  timer_.defer([this] { start_read(); });
}

void CheckpointExport::start_read() {
  const uint64_t piece_bytes = kPieceStepCount * context_.options.step_bytes;
  if (exported_bytes_ < header_.size()) {
    return deliver_piece({}, ByteView(header_).substr(exported_bytes_, piece_bytes));
  }
  if (file_ == nullptr) {
    auto file = open_extent_file(context_.disk);
    if (!file.ok()) return deliver_piece(file.status(), {});
    file_ = std::move(*file);
  }
  const size_t first_index = next_extent_index_;
  for (uint64_t size = 0; size < piece_bytes && next_extent_index_ < extents_.size();) {
    size += extents_[next_extent_index_++].get_padded_size();
  }
  const auto extents = std::span(extents_).subspan(first_index, next_extent_index_ - first_index);
  read_extents(*file_, extents, buffer_, [this, extents](Status status) {
    if (status.ok()) {
      status = verify_extents(context_.disk, extents, buffer_.get_view(),
                              store_.get_manifest().chunk_bytes);
    }
    deliver_piece(status, buffer_.get_view());
  });
}

void CheckpointExport::deliver_piece(const Status& status, ByteView piece) {
  Callback callback = std::exchange(callback_, nullptr);
  if (!status.ok()) return callback(status);
  exported_bytes_ += piece.size();
  callback(Bytes(piece));
}

}  // namespace minitx

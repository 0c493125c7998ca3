#include "storage/checkpoint_export.h"

#include "base/errors.h"

namespace minitx {
namespace {

// The size of a piece, in units of step_bytes.
constexpr uint64_t kPieceStepCount = 4;

Bytes encode_header(const Manifest& manifest) {
  const uint64_t manifest_bytes = get_manifest_size(manifest);
  Bytes header = encode(manifest_bytes);
  header.resize(sizeof(manifest_bytes) + manifest_bytes);
  encode_manifest(manifest, header.data() + sizeof(manifest_bytes));
  return header;
}

}  // namespace

CheckpointExport::CheckpointExport(StorageContext& context, CheckpointStore& store, Task on_damage)
    : context_(context),
      store_(store),
      on_damage_(std::move(on_damage)),
      pinned_version_(store.pin_extents()),
      lsn_(store.get_manifest().anchor.checkpoint_lsn),
      consistent_lsn_(store.get_manifest().consistent_lsn),
      header_(encode_header(store.get_manifest())),
      extents_(store.get_manifest().list_extents()),
      total_bytes_(header_.size() + sum_padded_sizes(extents_)),
      timer_(context.scheduler) {}

CheckpointExport::~CheckpointExport() { store_.unpin_extents(pinned_version_); }

void CheckpointExport::read_piece(Callback callback) {
  MINITX_CHECK(!callback_ && !is_finished(), "invalid read: exported_bytes={} total_bytes={}",
               exported_bytes_, total_bytes_);
  callback_ = std::move(callback);
  timer_.defer([this] { deliver_piece(); });
}

uint64_t CheckpointExport::get_piece_bytes() const {
  return kPieceStepCount * context_.options.step_bytes;
}

void CheckpointExport::start_read() {
  read_status_.reset();
  if (file_ == nullptr) {
    auto file = open_extent_file(context_.disk);
    if (!file.ok()) {
      read_status_ = file.status();
      if (read_status_->code() == StatusCode::kCorruption) on_damage_();
      return;
    }
    file_ = std::move(*file);
  }
  const size_t first_index = next_extent_index_;
  for (uint64_t size = 0; size < get_piece_bytes() && next_extent_index_ < extents_.size();) {
    size += extents_[next_extent_index_++].get_padded_size();
  }
  const auto extents = std::span(extents_).subspan(first_index, next_extent_index_ - first_index);
  read_extents(*file_, extents, buffer_, [this, extents](const Status& status) {
    read_status_ = !status.ok() ? convert_read_error(status)
                                : verify_extents(context_.disk, extents, buffer_.get_view(),
                                                 store_.get_manifest().chunk_bytes);
    if (!read_status_->ok()) on_damage_();
    deliver_piece();
  });
}

void CheckpointExport::deliver_piece() {
  const bool is_header = exported_bytes_ < header_.size();
  if (!callback_ || !(is_header || read_status_)) return;
  timer_.cancel();
  Callback callback = std::exchange(callback_, nullptr);
  if (!is_header && !read_status_->ok()) return callback(Status(*read_status_));
  Bytes piece(is_header ? ByteView(header_).substr(exported_bytes_, get_piece_bytes())
                        : buffer_.get_view());
  exported_bytes_ += piece.size();
  if (exported_bytes_ >= header_.size() && !is_finished()) start_read();
  callback(std::move(piece));
}

}  // namespace minitx

#include "storage/checkpoint_import.h"

#include "base/errors.h"
#include "storage/checksum.h"

namespace minitx {

CheckpointImport::CheckpointImport(StorageContext& context, StorageCallback on_done)
    : context_(context), on_done_(std::move(on_done)), timer_(context.scheduler), queue_(context) {}

void CheckpointImport::add_piece(ByteView piece, Task on_written) {
  pieces_.push_back({.on_written = std::move(on_written)});
  pieces_.back().contents.append(piece);
  if (!is_busy_) timer_.defer([this] { process_next_piece(); });
  is_busy_ = true;
}

void CheckpointImport::start(CheckpointStore& store) {
  store_ = &store;
  queue_.push_create(kExtentFileName, file_);
  queue_.push_directory_sync();
  queue_.push_task([this] { process_next_piece(); });
}

void CheckpointImport::process_next_piece() {
  is_busy_ = !pieces_.empty();
  if (!is_busy_) return;
  const ByteView piece = pieces_.front().contents.get_view();
  const Status status = manifest_ ? write_extent_piece(piece) : add_header_piece(piece);
  if (!status.ok()) return on_done_(status);
  queue_.push_task([this] { finish_piece(); });
}

Status CheckpointImport::add_header_piece(ByteView piece) {
  header_ += piece;
  if (header_.size() < sizeof(uint64_t)) return {};
  const auto manifest_bytes = load_fixed<uint64_t>(header_);
  const ByteView payload = ByteView(header_).substr(sizeof(uint64_t));
  if (payload.size() < manifest_bytes) return {};
  StatusOr<Manifest> manifest = decode_manifest(payload);
  if (!manifest.ok()) return manifest.status();
  manifest_ = *std::move(manifest);
  for (ChunkRecord& chunk : manifest_->chunks) {
    for (Extent& extent : chunk.extents) {
      extent.file_offset = store_->get_allocator().allocate_range(extent.get_padded_size());
    }
  }
  extents_ = manifest_->list_extents();
  return {};
}

Status CheckpointImport::write_extent_piece(ByteView piece) {
  const size_t first_index = next_extent_index_;
  uint64_t size = 0;
  while (size < piece.size() && next_extent_index_ < extents_.size()) {
    size += extents_[next_extent_index_++].get_padded_size();
  }
  if (size != piece.size() || size == 0) {
    return make_error(StatusCode::kCorruption, "imported piece holds a partial extent: size={}",
                      piece.size());
  }
  const auto extents = std::span(extents_).subspan(first_index, next_extent_index_ - first_index);
  MINITX_RETURN_IF_ERROR(verify_extents(context_.disk, extents, piece, manifest_->chunk_bytes));
  queue_.push([this, extents, piece](DiskCallback callback) {
    write_extents(*file_, extents, piece, std::move(callback));
  });
  return {};
}

void CheckpointImport::finish_piece() {
  Task on_written = std::move(pieces_.front().on_written);
  pieces_.pop_front();
  if (!manifest_ || next_extent_index_ < extents_.size()) {
    timer_.defer([this] { process_next_piece(); });
    return on_written();
  }
  queue_.push_sync(file_);
  queue_.push_task([this] {
    // The imported checkpoint continues with a new, empty log.
    LogAnchor& anchor = manifest_->anchor;
    anchor.log_id = context_.scheduler.generate_random();
    anchor.first_segment_sequence = 1;
    anchor.synced_lsn = anchor.checkpoint_lsn;
    store_->stage_manifest(*std::move(manifest_));
    on_done_({});
  });
}

}  // namespace minitx

#include "storage/image_loader.h"

namespace minitx {

ImageLoader::ImageLoader(StorageContext& context, const Manifest& manifest, MemoryImage& image,
                         std::unique_ptr<File> file)
    : context_(context),
      manifest_(manifest),
      image_(image),
      file_(std::move(file)),
      timer_(context.scheduler) {
  image_.reset(manifest);
  for (const ChunkRecord& chunk : manifest.chunks) {
    unread_chunks_.insert(unread_chunks_.end(), chunk.chunk_index);
  }
  context_.statistics.unloaded_bytes = context_.statistics.checkpoint_stored_bytes;
  // Deferred so that the reads do not compete with those of log replay.
  timer_.defer([this] { start_reads(); });
}

void ImageLoader::request_chunk(uint32_t chunk_index) {
  if (unread_chunks_.erase(chunk_index) == 0) return;
  requested_chunks_.push_back(chunk_index);
  start_reads();
}

void ImageLoader::start_reads() {
  for (size_t index = 0; index < slots_.size(); ++index) {
    Slot& slot = slots_[index];
    if (slot.is_busy) continue;
    const std::optional<uint32_t> chunk_index = take_next_chunk(index < kBackgroundSlotCount);
    if (!chunk_index) {
      slot.buffer.clear(0);
      continue;
    }
    slot.is_busy = true;
    read_extents(*file_, manifest_.find_extents(*chunk_index), slot.buffer,
                 [this, &slot, chunk_index](Status status) {
                   finish_read(slot, *chunk_index, std::move(status));
                 });
  }
}

std::optional<uint32_t> ImageLoader::take_next_chunk(bool allows_background) {
  if (!requested_chunks_.empty()) {
    const uint32_t chunk_index = requested_chunks_.front();
    requested_chunks_.pop_front();
    return chunk_index;
  }
  if (!allows_background || unread_chunks_.empty()) return std::nullopt;
  return unread_chunks_.extract(unread_chunks_.begin()).value();
}

void ImageLoader::finish_read(Slot& slot, uint32_t chunk_index, Status status) {
  const std::span<const Extent> extents = manifest_.find_extents(chunk_index);
  const ByteView contents = slot.buffer.get_view();
  if (status.ok()) status = verify_extents(context_.disk, extents, contents, manifest_.chunk_bytes);
  if (status.ok()) {
    image_.install_chunk(chunk_index, extents, contents);
    context_.statistics.unloaded_bytes -= contents.size();
  }
  slot.is_busy = false;
  start_reads();
  if (status.ok()) {
    context_.handler.handle_image_progress();
  } else {
    context_.handler.handle_storage_failure(status);
  }
}

}  // namespace minitx

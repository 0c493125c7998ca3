#include "storage/image_loader.h"

#include <algorithm>

#include "base/errors.h"

namespace minitx {

ImageLoader::ImageLoader(StorageContext& context, const Manifest& manifest, MemoryImage& image,
                         std::unique_ptr<File> file)
    : context_(context),
      manifest_(manifest),
      image_(image),
      transfer_(context),
      file_(std::move(file)),
      timer_(context.scheduler),
      open_timer_(context.scheduler) {
  image_.reset(manifest);
  context_.statistics.unloaded_bytes = context_.statistics.checkpoint_stored_bytes;
}

ImageLoader::~ImageLoader() { context_.statistics.loading_chunk_count = 0; }

void ImageLoader::request_chunk(uint32_t chunk_index) {
  ++context_.statistics.loading_chunk_count;
  requested_chunks_.push_back(chunk_index);
  if (!is_blocking_) start_reads();
}

void ImageLoader::load_requested_chunks() {
  while (requested_chunks_.size() > failed_chunk_count_) {
    Slot& slot = slots_.front();
    const auto request = requested_chunks_.begin() + static_cast<ptrdiff_t>(failed_chunk_count_);
    slot.chunk_index = *request;
    const std::span<const Extent> extents = manifest_.find_extents(slot.chunk_index);
    slot.extents.assign(extents.begin(), extents.end());
    std::span<char> buffer = slot.buffer.reset(sum_padded_sizes(extents));
    const auto read_extent = [&](const Extent& extent) {
      const std::span<char> part = buffer.first(extent.get_padded_size());
      buffer = buffer.subspan(part.size());
      return file_->read_blocking(extent.file_offset, part).ok();
    };
    if (!std::ranges::all_of(extents, read_extent) ||
        !fill_chunk(slot, manifest_.chunk_bytes).ok()) {
      ++failed_chunk_count_;
      continue;
    }
    context_.statistics.checkpoint_read_bytes += slot.buffer.get_size();
    requested_chunks_.erase(request);
    record_load(slot.chunk_index);
  }
}

void ImageLoader::end_blocking_loads() {
  is_blocking_ = false;
  start_reads();
}

void ImageLoader::start_background_load() {
  image_.advise_huge_pages(manifest_);
  timer_.start_after(context_.options.background_load_delay, [this] {
    for (auto chunk = manifest_.chunks.rbegin(); chunk != manifest_.chunks.rend(); ++chunk) {
      background_chunks_.push_back(chunk->chunk_index);
    }
    start_reads();
  });
}

void ImageLoader::stop_background_load() {
  timer_.cancel();
  background_chunks_.clear();
}

bool ImageLoader::open_file_if_closed() {
  if (file_ != nullptr) return true;
  auto file = open_extent_file(context_.disk);
  if (file.ok()) {
    file_ = *std::move(file);
  } else if (file.status().code() == StatusCode::kResourceExhausted) {
    open_timer_.start_after(context_.options.full_disk_retry_delay, [this] { start_reads(); });
  } else {
    open_timer_.defer(
        [this, status = file.status()] { context_.handler.handle_storage_failure(status); });
  }
  return file_ != nullptr;
}

void ImageLoader::start_reads() {
  for (size_t index = 0; index < slots_.size(); ++index) {
    Slot& slot = slots_[index];
    if (slot.is_busy) continue;
    if (index < kBackgroundSlotCount && read_count_ < kMaxBackgroundReadCount) {
      request_background_chunk();
    }
    if (!requested_chunks_.empty()) {
      if (!open_file_if_closed()) return;
      const uint32_t chunk_index = requested_chunks_.front();
      requested_chunks_.pop_front();
      start_read(slot, chunk_index);
    } else if (background_chunks_.empty() && context_.statistics.loading_chunk_count == 0 &&
               (index > 0 || context_.statistics.unloaded_bytes == 0)) {
      // Compaction loads one chunk after another, into the first slot.
      slot.buffer.clear(0);
    }
  }
}

void ImageLoader::request_background_chunk() {
  for (; requested_chunks_.empty() && !background_chunks_.empty(); background_chunks_.pop_back()) {
    if (!image_.mark_requested(background_chunks_.back())) continue;
    ++context_.statistics.loading_chunk_count;
    requested_chunks_.push_back(background_chunks_.back());
  }
}

void ImageLoader::start_read(Slot& slot, uint32_t chunk_index) {
  const std::span<const Extent> extents = manifest_.find_extents(chunk_index);
  slot.is_busy = true;
  slot.chunk_index = chunk_index;
  slot.extents.assign(extents.begin(), extents.end());
  ++read_count_;
  auto callback = [this, &slot](const Status& status) { finish_read(slot, status); };
  // No request waits for an image on disk.
  if (image_.is_on_disk() && &slot == slots_.data()) {
    transfer_.set_round_size(context_.checkpoint_round_size);
    return transfer_.read_extents(*file_, slot.extents, slot.buffer, callback);
  }
  read_extents(*file_, slot.extents, slot.buffer, callback);
}

void ImageLoader::finish_read(Slot& slot, const Status& status) {
  --read_count_;
  if (!status.ok()) return finish_load(slot, convert_read_error(status));
  context_.statistics.checkpoint_read_bytes += slot.buffer.get_size();
  file_->run_computation(
      [this, &slot, chunk_bytes = manifest_.chunk_bytes] { return fill_chunk(slot, chunk_bytes); },
      [this, &slot](const Status& result) { finish_load(slot, result); });
  start_reads();
}

Status ImageLoader::fill_chunk(Slot& slot, uint64_t chunk_bytes) {
  const ByteView contents = slot.buffer.get_view();
  MINITX_RETURN_IF_ERROR(verify_extents(context_.disk, slot.extents, contents, chunk_bytes));
  image_.fill_chunk(slot.chunk_index, slot.extents,
                    get_base_extents(slot.extents, context_.options.step_bytes).size(), contents);
  return {};
}

void ImageLoader::record_load(uint32_t chunk_index) {
  image_.finish_load(chunk_index);
  --context_.statistics.loading_chunk_count;
  context_.statistics.unloaded_bytes -= sum_padded_sizes(manifest_.find_extents(chunk_index));
}

void ImageLoader::finish_load(Slot& slot, const Status& status) {
  if (status.ok()) record_load(slot.chunk_index);
  slot.is_busy = false;
  start_reads();
  if (status.ok()) {
    context_.handler.handle_image_progress();
  } else {
    ++context_.statistics.damaged_chunk_count;
    context_.handler.handle_storage_failure(status);
  }
}

}  // namespace minitx

#include "storage/image_evictor.h"

namespace minitx {
namespace {

// Freeing a chunk of small pages takes about 100 us.
constexpr size_t kStepChunkCount = 4;
constexpr Duration kStepPause = 500us;

}  // namespace

void ImageEvictor::schedule_step(uint32_t chunk_index) {
  timer_.start_after(kStepPause, [this, chunk_index] { run_step(chunk_index); });
}

void ImageEvictor::run_step(uint32_t chunk_index) {
  for (size_t count = 0; chunk_index < image_.get_chunk_count(); ++chunk_index) {
    if (count == kStepChunkCount) return schedule_step(chunk_index);
    if (!image_.is_chunk_loaded(chunk_index) ||
        !image_.may_have_data(chunk_index * manifest_.chunk_bytes, 1)) {
      continue;
    }
    ++count;
    const ChunkRecord* chunk = manifest_.find_chunk(chunk_index);
    if (chunk == nullptr) {
      image_.discard_zero_chunk(chunk_index);
    } else if (image_.evict_chunk(chunk_index)) {
      context_.statistics.unloaded_bytes += sum_padded_sizes(chunk->extents);
    }
  }
  // A checkpoint may have become due during the pass.
  context_.handler.handle_storage_progress();
}

}  // namespace minitx

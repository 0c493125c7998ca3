#include "storage/image_evictor.h"

namespace minitx {
namespace {

// Freeing a chunk of small pages takes about 100 us.
constexpr size_t kStepChunkCount = 4;
constexpr Duration kStepPause = 500us;

}  // namespace

void ImageEvictor::schedule_step(size_t record_index) {
  timer_.start_after(kStepPause, [this, record_index] { run_step(record_index); });
}

void ImageEvictor::run_step(size_t record_index) {
  for (size_t count = 0; record_index < manifest_.chunks.size(); ++record_index) {
    if (count == kStepChunkCount) return schedule_step(record_index);
    const ChunkRecord& chunk = manifest_.chunks[record_index];
    if (!image_.is_chunk_loaded(chunk.chunk_index)) continue;
    ++count;
    if (image_.evict_chunk(chunk.chunk_index)) {
      context_.statistics.unloaded_bytes += sum_padded_sizes(chunk.extents);
    }
  }
  // A checkpoint may have become due during the pass.
  context_.handler.handle_storage_progress();
}

}  // namespace minitx

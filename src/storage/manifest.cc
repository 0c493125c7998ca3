#include "storage/manifest.h"

#include <algorithm>

#include "base/errors.h"

namespace minitx {
namespace {

// A chunk with a run header for every line is still smaller.
constexpr uint64_t kMaxExtentBytes = 2 * kMaxChunkBytes;
constexpr uint64_t kMaxExtentFileBytes = 64 * kMaxNodeBytes;

bool is_valid_extent(const Extent& extent) {
  return extent.size > 0 && extent.size <= kMaxExtentBytes &&
         extent.file_offset % kDiskBlockBytes == 0 && extent.file_offset < kMaxExtentFileBytes;
}

bool has_valid_chunks(const Manifest& manifest) {
  uint64_t min_chunk_index = 0;
  for (const ChunkRecord& chunk : manifest.chunks) {
    if (chunk.chunk_index < min_chunk_index ||
        chunk.chunk_index * manifest.chunk_bytes >= manifest.image_bytes || chunk.extents.empty() ||
        !std::ranges::all_of(chunk.extents, is_valid_extent)) {
      return false;
    }
    min_chunk_index = uint64_t{chunk.chunk_index} + 1;
  }
  return true;
}

}  // namespace

const ChunkRecord* Manifest::find_chunk(uint32_t chunk_index) const {
  const auto chunk = std::ranges::lower_bound(chunks, chunk_index, {}, &ChunkRecord::chunk_index);
  return chunk == chunks.end() || chunk->chunk_index != chunk_index ? nullptr : &*chunk;
}

std::span<const Extent> Manifest::find_extents(uint32_t chunk_index) const {
  const ChunkRecord* chunk = find_chunk(chunk_index);
  if (chunk == nullptr) return {};
  return chunk->extents;
}

std::vector<Extent> Manifest::list_extents() const {
  std::vector<Extent> extents;
  for (const ChunkRecord& chunk : chunks) {
    extents.insert(extents.end(), chunk.extents.begin(), chunk.extents.end());
  }
  return extents;
}

StatusOr<Manifest> decode_manifest(ByteView payload) {
  std::optional<Manifest> manifest = decode<Manifest>(payload);
  if (!manifest || !std::has_single_bit(manifest->chunk_bytes) ||
      manifest->chunk_bytes < kDiskBlockBytes || manifest->chunk_bytes > kMaxChunkBytes ||
      manifest->image_bytes > kMaxNodeBytes || manifest->anchor.first_segment_sequence == 0 ||
      manifest->anchor.synced_lsn < manifest->anchor.checkpoint_lsn ||
      !has_valid_chunks(*manifest)) {
    return make_error(StatusCode::kCorruption, "malformed checkpoint manifest: size={}",
                      payload.size());
  }
  return *std::move(manifest);
}

}  // namespace minitx

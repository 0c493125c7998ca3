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

Bytes encode_prefix(const Manifest& manifest) {
  return encode(manifest.anchor, manifest.consistent_lsn,
                static_cast<uint32_t>(manifest.snapshot.size()));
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

size_t get_manifest_size(const Manifest& manifest) {
  const size_t suffix_bytes = get_encoded_size(manifest.image_bytes, manifest.chunk_bytes,
                                               manifest.chunks, manifest.persisted_lsn);
  codec::check_length(suffix_bytes);
  return encode_prefix(manifest).size() + manifest.snapshot.size() + suffix_bytes;
}

void encode_manifest(const Manifest& manifest, char* output) {
  output = std::ranges::copy(encode_prefix(manifest), output).out;
  output += manifest.snapshot.copy(output, manifest.snapshot.size());
  encode_to(output, manifest.image_bytes, manifest.chunk_bytes, manifest.chunks,
            manifest.persisted_lsn);
}

Bytes encode_manifest(const Manifest& manifest) {
  Bytes payload(get_manifest_size(manifest), '\0');
  encode_manifest(manifest, payload.data());
  return payload;
}

std::optional<ByteView> decode_manifest_fields(ByteView payload, Manifest& manifest) {
  Decoder prefix(payload);
  uint32_t stored_size = 0;
  if (!prefix.read(manifest.anchor) || !prefix.read(manifest.consistent_lsn) ||
      !prefix.read(stored_size) || stored_size > prefix.get_remainder().size()) {
    return std::nullopt;
  }
  const ByteView remainder = prefix.get_remainder();
  const size_t snapshot_bytes =
      remainder.size() - static_cast<uint32_t>(remainder.size() - stored_size);
  Decoder suffix(remainder.substr(snapshot_bytes));
  if (!suffix.read(manifest.image_bytes) || !suffix.read(manifest.chunk_bytes) ||
      !suffix.read(manifest.chunks)) {
    return std::nullopt;
  }
  manifest.persisted_lsn = manifest.consistent_lsn;
  if (!suffix.get_remainder().empty() &&
      !decode_into(suffix.get_remainder(), manifest.persisted_lsn)) {
    return std::nullopt;
  }
  return remainder.substr(0, snapshot_bytes);
}

StatusOr<Manifest> decode_manifest(ByteView payload) {
  Manifest manifest;
  const std::optional<ByteView> snapshot = decode_manifest_fields(payload, manifest);
  if (!snapshot || !std::has_single_bit(manifest.chunk_bytes) ||
      manifest.chunk_bytes < kDiskBlockBytes || manifest.chunk_bytes > kMaxChunkBytes ||
      manifest.image_bytes > kMaxNodeBytes || manifest.anchor.first_segment_sequence == 0 ||
      manifest.anchor.synced_lsn < manifest.anchor.checkpoint_lsn || !has_valid_chunks(manifest)) {
    return make_error(StatusCode::kCorruption, "malformed checkpoint manifest: size={}",
                      payload.size());
  }
  manifest.snapshot = *snapshot;
  return manifest;
}

}  // namespace minitx

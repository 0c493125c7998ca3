// The manifest: the root of a checkpoint and of the log. Replacing it completes a checkpoint.
#pragma once

#include "storage/extent.h"
#include "storage/log_scan.h"

namespace minitx {

inline constexpr const char* kManifestName = "manifest";
inline constexpr uint64_t kMaxChunkBytes = uint64_t{2} << 20;
// A chunk is dense if the pages that have been written have at least this size. A huge page then
// adds at most 1/15 to its resident memory.
inline constexpr uint64_t kMinDenseChunkBytes = kMaxChunkBytes / 16 * 15;

struct ChunkRecord {
  uint32_t chunk_index = 0;
  // Nearly all of its pages have been written, so it is loaded into a huge page.
  bool is_dense = false;
  std::vector<Extent> extents;  // Oldest first.
  MINITX_FIELDS(chunk_index, is_dense, extents)
};

struct Manifest {
  LogAnchor anchor;
  // No later record has changed the bytes in the extents.
  Lsn consistent_lsn = 0;
  // Meaningless if anchor.checkpoint_lsn is 0.
  Bytes snapshot;
  uint64_t image_bytes = 0;
  uint64_t chunk_bytes = 0;
  // The chunks that have extents, by ascending index.
  std::vector<ChunkRecord> chunks;
  // A majority had synced the log up to this LSN. It equals consistent_lsn, except after
  // Storage::expedite_repair. Format version 2 and earlier lack it.
  Lsn persisted_lsn = 0;

  // Returns nullptr if the chunk has no extents.
  const ChunkRecord* find_chunk(uint32_t chunk_index) const;
  std::span<const Extent> find_extents(uint32_t chunk_index) const;
  // Returns the extents of all chunks, in order.
  std::vector<Extent> list_extents() const;
};

// A manifest has the fixed encoding, except that the size of the snapshot is stored modulo 2^32.
// The fields after the snapshot are smaller than that, so the size of the payload gives the rest.

size_t get_manifest_size(const Manifest& manifest);
// Precondition: `output` has get_manifest_size(manifest) bytes.
void encode_manifest(const Manifest& manifest, char* output);
Bytes encode_manifest(const Manifest& manifest);
// Returns the snapshot inside untrusted `payload`, and decodes the other fields into `manifest`.
std::optional<ByteView> decode_manifest_fields(ByteView payload, Manifest& manifest);
// Decodes and validates untrusted `payload`. Fails with kCorruption.
StatusOr<Manifest> decode_manifest(ByteView payload);

}  // namespace minitx

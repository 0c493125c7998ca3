#include "storage/manifest.h"

#include <gtest/gtest.h>

#include "storage/sparse_memory.h"

namespace minitx {
namespace {

// The payload is what release 0.3.0 writes. Its snapshot is never resident.
TEST(ManifestTest, DecodesASnapshotOfMoreThan4GiB) {
  constexpr uint64_t k4GiB = uint64_t{1} << 32;
  for (const uint64_t snapshot_bytes : {k4GiB - 1, k4GiB, k4GiB + 5, 2 * k4GiB - 1}) {
    const Bytes prefix = encode(LogAnchor{}, Lsn{7}, static_cast<uint32_t>(snapshot_bytes));
    const Bytes suffix = encode(uint64_t{9}, kMaxChunkBytes, std::vector<ChunkRecord>(3));
    const size_t payload_bytes = prefix.size() + snapshot_bytes + suffix.size();
    SparseMemory payload;
    payload.grow(payload_bytes);
    prefix.copy(payload.get_data(), prefix.size());
    suffix.copy(payload.get_data() + prefix.size() + snapshot_bytes, suffix.size());

    Manifest manifest;
    const auto snapshot = decode_manifest_fields({payload.get_data(), payload_bytes}, manifest);
    EXPECT_EQ(snapshot.value_or("").size(), snapshot_bytes);
    EXPECT_EQ(manifest.consistent_lsn, 7);
    EXPECT_EQ(manifest.image_bytes, 9);
    EXPECT_EQ(manifest.chunks.size(), 3);
  }
}

}  // namespace
}  // namespace minitx

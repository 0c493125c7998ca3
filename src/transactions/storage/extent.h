// An extent: a checksummed list of byte runs of one image chunk, stored in the extent file. A chunk
// is zero-filled and then overwritten by each of its extents in turn.
#pragma once

#include <absl/functional/function_ref.h>

#include <span>

#include "base/codec.h"
#include "storage/aligned_buffer.h"

namespace minitx {

inline constexpr const char* kExtentFileName = "extents";

struct Extent {
  uint64_t file_offset = 0;  // On a block boundary.
  uint32_t size = 0;
  uint64_t checksum = 0;
  MINITX_FIELDS(file_offset, size, checksum)

  uint64_t get_padded_size() const { return round_up_to_block(size); }
};

// Followed by `length` bytes.
struct RunHeader {
  uint32_t chunk_offset = 0;
  uint32_t length = 0;
};

// Visits the runs in untrusted `runs`. Returns false at the first one that is incomplete or ends
// after `chunk_bytes`.
[[nodiscard]] bool visit_runs(ByteView runs, uint64_t chunk_bytes,
                              absl::FunctionRef<void(uint32_t chunk_offset, ByteView)> visitor);
// Like visit_runs, for `runs` that have been verified or were built by this process.
void visit_valid_runs(ByteView runs,
                      absl::FunctionRef<void(uint32_t chunk_offset, ByteView)> visitor);

// Returns a prefix of a chunk's `extents` that includes its last full copy, which ends with the
// first extent of less than `step_bytes`. Appending extents never shortens the prefix.
std::span<const Extent> get_base_extents(std::span<const Extent> extents, uint64_t step_bytes);

// Fails with kCorruption if the file is missing.
StatusOr<std::unique_ptr<File>> open_extent_file(Disk& disk);

// In the remaining functions, a buffer holds the contents of `extents` back to back, each padded.

uint64_t sum_padded_sizes(std::span<const Extent> extents);

// Fails with kCorruption, naming the offset in the extent file of `disk`.
Status verify_extents(const Disk& disk, std::span<const Extent> extents, ByteView buffer,
                      uint64_t chunk_bytes);

// These functions transfer all extents concurrently, and report the first error when all have
// finished. Precondition: !extents.empty().
void read_extents(File& file, std::span<const Extent> extents, AlignedBuffer& buffer,
                  DiskCallback callback);
void write_extents(File& file, std::span<const Extent> extents, ByteView buffer,
                   DiskCallback callback);

}  // namespace minitx

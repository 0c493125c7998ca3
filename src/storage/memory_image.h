// The Image in anonymous memory. It tracks changed 64-byte lines for checkpoints, and chunks that
// are not yet loaded from one.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/any_invocable.h>

#include <vector>

#include "storage/image.h"
#include "storage/manifest.h"
#include "storage/sparse_memory.h"

namespace minitx {

struct ChunkUsage {
  uint64_t changed_bytes = 0;
  uint64_t resident_bytes = 0;  // In pages that have ever been written.
  bool is_dense = false;        // A huge page would hardly add to resident_bytes.
};

class MemoryImage final : public Image {
 public:
  // Called once for each unloaded chunk that load_range needs.
  using LoadRequest = absl::AnyInvocable<void(uint32_t chunk_index)>;

  explicit MemoryImage(LoadRequest request_load) : request_load_(std::move(request_load)) {}

  uint64_t get_size() const override { return size_; }
  void grow(uint64_t size) override;
  bool load_range(uint64_t offset, uint64_t length) override;
  void prefetch_range(uint64_t offset, uint64_t length) override;
  ByteView read(uint64_t offset, uint64_t length) override;
  char* modify(uint64_t offset, uint64_t length) override;
  void write(uint64_t offset, ByteView data) override;

  // Gives the image the size of `manifest`, with zeros outside its chunks, which are unloaded.
  void reset(const Manifest& manifest);
  // Loads a chunk from `buffer`, the verified contents of `extents`, and then applies the writes
  // that it has received meanwhile.
  void install_chunk(uint32_t chunk_index, std::span<const Extent> extents, ByteView buffer);

  // Returns, in ascending order, the chunks that have changed since the last call.
  std::vector<uint32_t> take_changed_chunks();
  ChunkUsage measure_chunk(uint32_t chunk_index);
  void use_huge_page(uint32_t chunk_index);
  // Appends runs to `output`, from page `page_index` of the chunk on, until it has added about
  // `max_bytes`. The runs hold the changed lines, or under `is_full_copy` the non-zero lines, and
  // the pages then count as unchanged. Returns the next page index, or 0 at the end of the chunk.
  uint32_t copy_lines(uint32_t chunk_index, uint32_t page_index, bool is_full_copy,
                      uint64_t max_bytes, AlignedBuffer& output);

 private:
  struct ChunkState {
    bool is_changed : 1 = false;
    bool is_unloaded : 1 = false;
    bool is_requested : 1 = false;
    bool is_huge_page : 1 = false;
  };

  // Consecutive large writes, as in a bulk load.
  struct SequentialRun {
    uint64_t start_offset = 0;
    uint64_t end_offset = 0;
    uint64_t populated_end_offset = 0;
  };

  void check_range(uint64_t offset, uint64_t length) const;
  void mark_changed(uint64_t offset, uint64_t length);
  void populate_ahead_of_run(uint64_t offset, uint64_t length);
  uint64_t find_nonzero_lines(uint64_t page) const;
  uint64_t get_chunk_bytes() const { return uint64_t{1} << chunk_shift_; }
  // One bit per line, so one word per page.
  uint64_t* get_changed_lines() { return reinterpret_cast<uint64_t*>(changed_lines_.get_data()); }
  // Whether a page had been written when its chunk was last loaded or copied.
  bool* get_written_pages() { return reinterpret_cast<bool*>(written_pages_.get_data()); }

  LoadRequest request_load_;
  uint64_t size_ = 0;
  int chunk_shift_ = std::countr_zero(kHugePageBytes);
  SparseMemory bytes_;
  SparseMemory changed_lines_;
  SparseMemory written_pages_;
  std::vector<ChunkState> chunks_;
  std::vector<uint32_t> changed_chunks_;
  size_t unloaded_count_ = 0;
  SequentialRun sequential_run_;
  // For unloaded chunks, the runs written since the checkpoint.
  absl::flat_hash_map<uint32_t, Bytes> deferred_runs_;
};

}  // namespace minitx

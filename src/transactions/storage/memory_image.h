// The Image in anonymous memory. It tracks changed 64-byte lines for checkpoints, and chunks that
// are only in a checkpoint: not loaded yet, or evicted.
#pragma once

#include <absl/functional/any_invocable.h>

#include <optional>
#include <shared_mutex>
#include <vector>

#include "storage/deferred_writes.h"
#include "storage/image.h"
#include "storage/manifest.h"
#include "storage/sparse_memory.h"

namespace minitx {

struct ChunkUsage {
  uint64_t changed_bytes = 0;
  uint64_t resident_bytes = 0;  // In pages that have ever been written; estimated if unloaded.
  bool is_dense = false;        // It is loaded, and a huge page would hardly add to resident_bytes.
  bool is_damaged = false;      // It needs a full copy.
  // The size of a copy under CopyMode::kLinesSinceBase. Unknown if the chunk is unloaded.
  std::optional<uint64_t> merged_bytes;
};

// The lines of a chunk that a checkpoint copies.
enum class CopyMode : uint8_t {
  kChangedLines,
  kLinesSinceBase,  // These lines replace the extents after get_base_extents.
  kNonzeroLines,    // A full copy, which replaces all extents.
};

class MemoryImage final : public Image {
 public:
  // Called once for each unloaded chunk that is needed. It must not call back at once.
  using LoadRequest = absl::AnyInvocable<void(uint32_t chunk_index)>;

  explicit MemoryImage(LoadRequest request_load) : request_load_(std::move(request_load)) {}

  // Fails unless this process can map a further image of `size` bytes and still run a replica.
  // Growing needs as much, since it maps the new image before it releases the old one.
  static Status check_mappable(uint64_t size);

  uint64_t get_size() const override { return size_; }
  void grow(uint64_t size) override;
  bool load_range(uint64_t offset, uint64_t length) override;
  bool is_fully_loaded() const override { return unloaded_count_ == 0; }
  void prefetch_range(uint64_t offset, uint64_t length) override;
  void populate_page(uint64_t offset) override;
  void release_unwritten_page(uint64_t offset) override;
  bool may_have_data(uint64_t offset, uint64_t length) const override;
  ByteView read(uint64_t offset, uint64_t length) override;
  char* modify(uint64_t offset, uint64_t length) override;
  void write(uint64_t offset, ByteView data) override;

  // Gives the image the size of `manifest`, with zeros outside its chunks, which are unloaded.
  void reset(const Manifest& manifest);
  // An image on disk requests a chunk once its deferred writes are too large, and uses no huge
  // pages.
  void set_on_disk(bool is_on_disk) { is_on_disk_ = is_on_disk; }
  bool is_on_disk() const { return is_on_disk_; }
  // While the deferred writes occupy more than `max_bytes`, each write requests its chunk, and no
  // chunk with changes is evicted.
  void limit_deferred_writes(uint64_t max_bytes) { max_total_deferred_bytes_ = max_bytes; }
  bool has_too_many_deferred_writes() const {
    return deferred_writes_.get_allocated_bytes() > max_total_deferred_bytes_;
  }
  // Makes each later mapping fit an image of `size` bytes, so that a growth up to that size needs
  // no second mapping. Lasts across reset.
  void reserve_size(uint64_t size) { reserved_size_ = size; }
  // Makes the dense, unloaded chunks of `manifest` load into huge pages.
  void advise_huge_pages(const Manifest& manifest);

  bool is_chunk_loaded(uint32_t chunk_index) const { return !chunks_[chunk_index].is_unloaded; }
  // Returns false if the chunk is loaded or requested already. If not, the caller must load it.
  bool mark_requested(uint32_t chunk_index);
  // Copies `buffer`, the verified contents of `extents`, into a requested chunk, whose base has
  // `base_extent_count` extents. Any thread may call this, while the others call anything but
  // reset.
  void fill_chunk(uint32_t chunk_index, std::span<const Extent> extents, size_t base_extent_count,
                  ByteView buffer);
  // Applies the deferred writes to the filled chunk, which is then loaded.
  void finish_load(uint32_t chunk_index);
  // Turns the changed lines of a loaded chunk into deferred writes and frees it, unless they are
  // too many. Precondition: the manifest has the chunk, with everything that was copied from it.
  bool evict_chunk(uint32_t chunk_index);
  // Frees a chunk that the manifest lacks, and which therefore holds only zeros, unless it has
  // changed since. Precondition: no checkpoint is running.
  void discard_zero_chunk(uint32_t chunk_index);
  size_t get_chunk_count() const { return chunks_.size(); }

  // Marks a loaded chunk whose extents are damaged as changed, and keeps it in memory
  // until a full copy begins.
  void mark_damaged(uint32_t chunk_index);

  // Returns, in ascending order, the chunks that have changed since the last call.
  std::vector<uint32_t> take_changed_chunks();
  // Returns the total length of the writes since take_changed_chunks.
  uint64_t get_written_bytes() const { return written_bytes_; }
  ChunkUsage measure_chunk(uint32_t chunk_index);
  void use_huge_page(uint32_t chunk_index);
  // Appends runs to `output`, from page `page_index` of the chunk on, until it has added about
  // `max_bytes`. The pages then count as unchanged. Returns the next page index, or 0 at the end of
  // the chunk.
  uint32_t copy_lines(uint32_t chunk_index, uint32_t page_index, CopyMode mode, uint64_t max_bytes,
                      AlignedBuffer& output);
  // Returns whether the deferred writes of an unloaded chunk are few enough for one extent.
  bool can_copy_deferred_writes(uint32_t chunk_index) const;
  // Like copy_lines for the changes to a whole unloaded chunk.
  void copy_deferred_writes(uint32_t chunk_index, AlignedBuffer& output);
  // Declares that the manifest has everything that was copied from the chunk.
  void release_copied_writes(uint32_t chunk_index);

 private:
  struct ChunkState {
    bool is_changed : 1 = false;
    bool is_unloaded : 1 = false;
    bool is_requested : 1 = false;
    bool is_huge_page : 1 = false;
    bool is_damaged : 1 = false;
    bool was_ever_written : 1 = false;
    // At the latest eviction; 0 if there was none.
    uint16_t resident_page_count = 0;
  };

  // Consecutive large writes, as in a bulk load.
  struct SequentialRun {
    uint64_t start_offset = 0;
    uint64_t end_offset = 0;
    uint64_t populated_end_offset = 0;
  };

  void check_range(uint64_t offset, uint64_t length) const;
  void apply_runs(uint32_t chunk_index, ByteView runs, bool is_delta);
  void free_pages(uint32_t chunk_index);
  void mark_changed(uint64_t offset, uint64_t length);
  void mark_chunk_changed(uint32_t chunk_index);
  void populate_covered_chunks(uint64_t offset, uint64_t length);
  void populate_ahead_of_run(uint64_t offset, uint64_t length);
  uint64_t find_nonzero_lines(uint64_t page) const;
  uint64_t get_chunk_bytes() const { return uint64_t{1} << chunk_shift_; }
  uint64_t get_max_deferred_bytes() const { return get_chunk_bytes() / 4; }
  // One bit per line, so one word per page.
  uint64_t* get_changed_lines() { return reinterpret_cast<uint64_t*>(changed_lines_.get_data()); }
  // Includes every line that the extents after the base of its chunk contain.
  uint64_t* get_delta_lines() { return reinterpret_cast<uint64_t*>(delta_lines_.get_data()); }
  // Whether a page had been written when its chunk was last loaded or copied. Only fill_chunk
  // accesses this, the delta lines and the bytes of an unloaded chunk.
  bool* get_written_pages() { return reinterpret_cast<bool*>(written_pages_.get_data()); }

  LoadRequest request_load_;
  uint64_t size_ = 0;
  uint64_t reserved_size_ = 0;
  uint64_t max_total_deferred_bytes_ = UINT64_MAX;
  int chunk_shift_ = std::countr_zero(kHugePageBytes);
  bool is_on_disk_ = false;
  // Shared by fill_chunk, and exclusive while grow moves the mappings.
  std::shared_mutex mapping_mutex_;
  SparseMemory bytes_;
  SparseMemory changed_lines_;
  SparseMemory delta_lines_;
  SparseMemory written_pages_;
  // Stands for unwritten chunks in reads, each of which would otherwise get a page table. It is
  // smaller than those page tables can be.
  SparseMemory zeros_;
  uint64_t zero_bytes_ = 0;
  std::vector<ChunkState> chunks_;
  std::vector<uint32_t> changed_chunks_;
  uint64_t written_bytes_ = 0;
  size_t unloaded_count_ = 0;
  SequentialRun sequential_run_;
  DeferredWrites deferred_writes_;
};

}  // namespace minitx

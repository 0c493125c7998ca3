// The bytes that a plan gives one node. The checkpoint stays on the source's disk, and only the
// later writes are in memory. Every function blocks.
#pragma once

#include "salvage/plan.h"
#include "salvage/stored_copy.h"
#include "storage/deferred_writes.h"

namespace minitx {

class SalvagedImage final : private Image {
 public:
  using RepairImages = std::vector<std::unique_ptr<SalvagedImage>>;
  using DiskFinder = absl::FunctionRef<Disk*(const std::string& address)>;

  // `source` is the directory of plan.source_address, or null if there is none. It must outlive the
  // image. Fails with kFailedPrecondition if its log has changed since the summary.
  // `repair_images` has the image of make_repair_plan for each of plan.repairs.
  static StatusOr<std::unique_ptr<SalvagedImage>> load(const NodePlan& plan, Disk* source,
                                                       RepairImages repair_images = {});
  // Returns those images if `find_disk` has the directories of all their sources.
  static StatusOr<RepairImages> load_repairs(const NodePlan& plan, DiskFinder find_disk);

  uint64_t get_size() const override { return size_bytes_; }
  uint64_t get_chunk_bytes() const { return chunk_bytes_; }
  // Returns false only if every byte of the chunk is zero, or if the plan omits the chunk.
  bool has_data(uint32_t chunk_index) const;
  // These functions let the caller read ahead for read_chunk. The file may be null.
  std::span<const Extent> find_extents(uint32_t chunk_index) const;
  File* get_extent_file() const { return copy_ ? copy_->get_extent_file() : nullptr; }

  // Both fail with kCorruption at damage that the plan does not list.
  // See StoredCopy::apply_extents for `contents`. The result is valid until the next call.
  StatusOr<ByteView> read_chunk(uint32_t chunk_index, ByteView contents = {});
  StatusOr<Bytes> read_range(uint64_t offset, uint64_t length);

 private:
  SalvagedImage(const NodePlan& plan, RepairImages repair_images)
      : size_bytes_(plan.size_bytes),
        damaged_ranges_(plan.damaged_ranges),
        selected_ranges_(plan.selected_ranges),
        repairs_(plan.repairs),
        repair_images_(std::move(repair_images)) {}

  void grow(uint64_t size) override { size_bytes_ = std::max(size_bytes_, size); }
  bool load_range(uint64_t, uint64_t) override { return true; }
  ByteView read(uint64_t offset, uint64_t length) override {
    return {modify(offset, length), length};
  }
  char* modify(uint64_t offset, uint64_t length) override;
  void write(uint64_t offset, ByteView data) override;

  Status apply_plan(const NodePlan& plan);
  void store_modified_range();
  // Returns the parts of `ranges` that are in the chunk.
  std::vector<NodeRange> clip_ranges(std::span<const NodeRange> ranges, uint32_t chunk_index) const;
  // Copies the repaired ranges into cached_chunk_, and returns whether it has any.
  StatusOr<bool> apply_repairs(uint32_t chunk_index);

  uint64_t size_bytes_;
  uint64_t chunk_bytes_ = kMaxChunkBytes;
  const std::vector<NodeRange> damaged_ranges_;
  const std::vector<NodeRange> selected_ranges_;
  const std::vector<ChunkRepair> repairs_;
  const RepairImages repair_images_;
  std::optional<StoredCopy> copy_;
  DeferredWrites writes_;
  // The latest result of read_chunk, which write keeps current.
  std::optional<uint32_t> cached_chunk_index_;
  Bytes cached_chunk_;
  // The latest result of modify, which is not in `writes_` yet.
  uint64_t modified_offset_ = 0;
  Bytes modified_range_;
  Status modify_error_;
};

}  // namespace minitx

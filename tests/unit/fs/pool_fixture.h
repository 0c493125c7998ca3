// A file system with one external pool and one file in it.
#pragma once

#include "process_fixture.h"

namespace minitx::fs {

inline constexpr uint64_t kPoolBlockBytes = 64 << 10;
inline constexpr uint64_t kBytesPerBitmap = kBlocksPerBitmap * kPoolBlockBytes;

// Allocates and publishes exactly `length` bytes, and returns their first pool offset.
inline Task<uint64_t> write_extents(FileSystem& file_system, InodeId file, uint64_t offset,
                                    uint64_t length) {
  std::vector<WrittenExtent> extents;
  while (length > 0) {
    const ExtentAllocation allocation = co_await file_system.allocate_extent(file, length);
    extents.push_back({allocation, offset, std::min(length, allocation.length)});
    offset += extents.back().length;
    length -= extents.back().length;
  }
  co_await file_system.publish_extents(file, extents);
  co_return extents[0].allocation.pool_offset;
}

class PoolFixture : public ProcessFixture {
 protected:
  InodeId create_external_file(const std::string& name, const Pool& pool) {
    return run_task(fs_->create(root_, name, {.pool = pool.id})).inode;
  }

  // Publishes `extent_count` extents of one block, with a hole after each.
  void write_fragments(InodeId file, uint64_t extent_count) {
    std::vector<WrittenExtent> extents;
    for (uint64_t index = 0; index < extent_count; ++index) {
      extents.push_back(
          {run_task(fs_->allocate_extent(file, 1)), 2 * index * kPoolBlockBytes, kPoolBlockBytes});
      if (extents.size() == kMaxPublishedExtentCount || index + 1 == extent_count) {
        run_task(fs_->publish_extents(file, std::exchange(extents, {})));
      }
    }
  }

  uint64_t get_used_block_count(const Pool& pool) {
    return run_task(fs_->get_pool_usage(pool.id)).used_bytes / pool.block_bytes;
  }
  uint64_t get_used_block_count() { return get_used_block_count(pool_); }

  // Frees the allocations of all clients, none of which may be running.
  void free_all_abandoned_extents(const Pool& pool) {
    for (const UnpublishedExtent& extent : run_task(fs_->list_unpublished_extents(pool.id))) {
      run_task(fs_->free_abandoned_extents(pool.id, extent.client_id));
    }
  }

  Pool pool_ = run_task(fs_->create_pool("disks", 16 * kBytesPerBitmap, kPoolBlockBytes));
  InodeId file_ = create_external_file("file", pool_);
};

}  // namespace minitx::fs

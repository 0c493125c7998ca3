// The latest checkpoint on disk: its manifest and the space of its extent file.
//
// A new checkpoint writes only to free space, so a crash at any moment leaves the previous one.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <set>

#include "storage/extent_allocator.h"
#include "storage/manifest.h"
#include "storage/mirrored_file.h"

namespace minitx {

// The new extent list of one chunk. It is complete, so that a commit only has to move it.
struct ChunkUpdate {
  uint32_t chunk_index = 0;
  bool is_dense = false;
  // This many extents at the start of the current list remain.
  size_t kept_extent_count = 0;
  std::vector<Extent> extents;
  // The padded size of those that the current manifest lacks.
  uint64_t added_bytes = 0;
};

class CheckpointStore {
 public:
  // `manifest` is the decoded payload of `stored`.
  CheckpointStore(StorageContext& context, const MirroredValue& stored, Manifest manifest);
  ~CheckpointStore();

  // Runs `task` once the manifest is durable; possibly inside this call.
  void wait_until_durable(Task task) { manifest_file_.wait_until_durable(std::move(task)); }
  const Manifest& get_manifest() const { return manifest_; }
  bool has_removed_manifest_copy() const { return manifest_file_.has_removed_copy(); }
  void verify_manifest_copies(Task on_verified) {
    manifest_file_.verify_copies(std::move(on_verified));
  }

  // Returns an extent for `runs` in free space.
  Extent allocate_extent(ByteView runs);
  ExtentAllocator& get_allocator() { return allocator_; }
  // Replaces the manifest by `manifest`, with the chunks of the current one changed by `updates`,
  // which are in ascending order. Precondition: the new extents are synced, and the previous
  // manifest is durable.
  void commit_manifest(Manifest manifest, std::vector<ChunkUpdate> updates, Task on_durable);

  // Replaces the manifest in memory only, by one that shares no extent with it. The stored one
  // keeps its extents until commit_staged_manifest, which must precede any commit_manifest.
  void stage_manifest(Manifest manifest);
  void commit_staged_manifest(Task on_durable) {
    store_manifest(std::exchange(replaced_extents_, {}), std::move(on_durable));
  }

  // Keeps the extents of the current manifest from being reused, until the result is unpinned.
  uint64_t pin_extents();
  void unpin_extents(uint64_t pinned_version);

 private:
  // Extents that the manifests before `version` use.
  struct RetiredExtents {
    uint64_t version = 0;
    std::vector<Extent> extents;
  };

  void count_stored_bytes();
  void store_manifest(std::vector<Extent> retired_extents, Task on_durable);
  void free_retired_extents();

  StorageContext& context_;
  Manifest manifest_;
  uint64_t version_ = 0;
  ExtentAllocator allocator_;
  // The extents of the stored manifest, while another is staged.
  std::vector<Extent> replaced_extents_;
  std::multiset<uint64_t> pinned_versions_;
  std::deque<RetiredExtents> retired_;
  // By file offset, the first manifest with each extent that was allocated during a pin.
  absl::flat_hash_map<uint64_t, uint64_t> first_versions_;
  // Retired extents, by the latest pinned manifest that has them.
  std::map<uint64_t, std::vector<Extent>> pinned_extents_;
  Timer free_timer_;
  MirroredFile manifest_file_;
};

// Reads the manifest of `disk` into `stored`, and decodes it. Fails with kCorruption if it is
// missing.
StatusOr<Manifest> read_manifest(Disk& disk, MirroredValue& stored);

}  // namespace minitx

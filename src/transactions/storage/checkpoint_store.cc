#include "storage/checkpoint_store.h"

#include <algorithm>

#include "base/errors.h"
#include "storage/checksum.h"

namespace minitx {
namespace {

// Freeing an extent takes about 0.5 us, and a checkpoint of 10 GiB retires over 10,000.
constexpr size_t kFreeStepExtentCount = 256;
constexpr Duration kFreeStepPause = 200us;

}  // namespace

StatusOr<Manifest> read_manifest(Disk& disk, MirroredValue& stored) {
  StatusOr<MirroredValue> value = read_mirrored_value(disk, kManifestName);
  if (value.status().code() == StatusCode::kNotFound) {
    return Status(StatusCode::kCorruption, value.status().message());
  }
  if (!value.ok()) return value.status();
  stored = *std::move(value);
  return decode_manifest(stored.payload);
}

CheckpointStore::CheckpointStore(StorageContext& context, const MirroredValue& stored,
                                 Manifest manifest)
    : context_(context),
      manifest_(std::move(manifest)),
      allocator_(manifest_.list_extents()),
      free_timer_(context.scheduler),
      manifest_file_(context, kManifestName, stored) {
  count_stored_bytes();
}

void CheckpointStore::count_stored_bytes() {
  uint64_t& stored_bytes = context_.statistics.checkpoint_stored_bytes;
  stored_bytes = 0;
  for (const ChunkRecord& chunk : manifest_.chunks) stored_bytes += sum_padded_sizes(chunk.extents);
}

CheckpointStore::~CheckpointStore() {
  MINITX_CHECK(pinned_versions_.empty(), "a CheckpointExport outlives its storage: export_count={}",
               pinned_versions_.size());
}

Extent CheckpointStore::allocate_extent(ByteView runs) {
  const uint64_t file_offset = allocator_.allocate_range(round_up_to_block(runs.size()));
  if (!pinned_versions_.empty()) first_versions_[file_offset] = version_ + 1;
  return {file_offset, static_cast<uint32_t>(runs.size()), compute_checksum(runs)};
}

void CheckpointStore::commit_manifest(Manifest manifest, std::vector<ChunkUpdate> updates,
                                      Task on_durable) {
  std::vector<Extent> retired_extents;
  manifest.chunks.reserve(manifest_.chunks.size() + updates.size());
  auto old_chunk = manifest_.chunks.begin();
  for (ChunkUpdate& update : updates) {
    while (old_chunk != manifest_.chunks.end() && old_chunk->chunk_index <= update.chunk_index) {
      manifest.chunks.push_back(std::move(*old_chunk++));
    }
    if (manifest.chunks.empty() || manifest.chunks.back().chunk_index != update.chunk_index) {
      manifest.chunks.push_back({update.chunk_index});
    }
    manifest.chunks.back().is_dense = update.is_dense;
    std::vector<Extent>& extents = manifest.chunks.back().extents;
    const auto replaced = std::span(extents).subspan(update.kept_extent_count);
    retired_extents.insert(retired_extents.end(), replaced.begin(), replaced.end());
    context_.statistics.checkpoint_stored_bytes -= sum_padded_sizes(replaced);
    context_.statistics.checkpoint_stored_bytes += update.added_bytes;
    extents = std::move(update.extents);
    if (extents.empty()) manifest.chunks.pop_back();
  }
  std::move(old_chunk, manifest_.chunks.end(), std::back_inserter(manifest.chunks));
  manifest_ = std::move(manifest);
  store_manifest(std::move(retired_extents), std::move(on_durable));
}

void CheckpointStore::stage_manifest(Manifest manifest) {
  replaced_extents_ = std::exchange(manifest_, std::move(manifest)).list_extents();
  count_stored_bytes();
}

void CheckpointStore::store_manifest(std::vector<Extent> retired_extents, Task on_durable) {
  RetiredExtents retired{++version_, std::move(retired_extents)};
  const size_t manifest_bytes = get_manifest_size(manifest_);
  manifest_file_.store_encoded(manifest_bytes,
                               [this](char* output) { encode_manifest(manifest_, output); });
  wait_until_durable([this, manifest_bytes, retired = std::move(retired),
                      on_durable = std::move(on_durable)]() mutable {
    context_.statistics.checkpoint_written_bytes += 2 * manifest_bytes;
    retired_.push_back(std::move(retired));
    free_retired_extents();
    on_durable();
  });
}

uint64_t CheckpointStore::pin_extents() { return *pinned_versions_.insert(version_); }

void CheckpointStore::unpin_extents(uint64_t pinned_version) {
  pinned_versions_.erase(pinned_versions_.find(pinned_version));
  if (pinned_versions_.empty()) first_versions_.clear();
  if (auto entry = pinned_extents_.extract(pinned_version)) {
    retired_.push_back({pinned_version + 1, std::move(entry.mapped())});
  }
  free_retired_extents();
}

void CheckpointStore::free_retired_extents() {
  size_t freed_count = 0;
  for (; !retired_.empty(); retired_.pop_front()) {
    for (std::vector<Extent>& extents = retired_.front().extents; !extents.empty();
         extents.pop_back()) {
      if (freed_count++ == kFreeStepExtentCount) {
        return free_timer_.start_after(kFreeStepPause, [this] { free_retired_extents(); });
      }
      const Extent& extent = extents.back();
      const auto later_pin = pinned_versions_.lower_bound(retired_.front().version);
      const auto first = first_versions_.find(extent.file_offset);
      const uint64_t first_version = first == first_versions_.end() ? 0 : first->second;
      if (later_pin != pinned_versions_.begin() && *std::prev(later_pin) >= first_version) {
        pinned_extents_[*std::prev(later_pin)].push_back(extent);
      } else {
        allocator_.free_range(extent.file_offset, extent.get_padded_size());
      }
    }
  }
}

}  // namespace minitx

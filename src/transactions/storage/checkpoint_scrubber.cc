#include "storage/checkpoint_scrubber.h"

namespace minitx {
namespace {

constexpr Duration kFullPassInterval = 10us;

}  // namespace

CheckpointScrubber::CheckpointScrubber(StorageContext& context, CheckpointStore& store,
                                       DamageCallback on_damage)
    : context_(context),
      store_(store),
      on_damage_(std::move(on_damage)),
      next_record_index_(context.scheduler.generate_random()),
      transfer_(context),
      timer_(context.scheduler) {
  schedule_next_chunk();
}

CheckpointScrubber::~CheckpointScrubber() {
  if (pinned_version_) store_.unpin_extents(*pinned_version_);
}

void CheckpointScrubber::start_full_pass() {
  for (const ChunkRecord& chunk : store_.get_manifest().chunks) {
    pass_chunk_indexes_.insert(pass_chunk_indexes_.end(), chunk.chunk_index);
  }
  if (!pinned_version_) schedule_next_chunk();
}

void CheckpointScrubber::schedule_next_chunk() {
  timer_.start_after(is_in_full_pass() ? kFullPassInterval : context_.options.scrub_interval,
                     [this] { start_read(); });
}

void CheckpointScrubber::start_read() {
  const std::vector<ChunkRecord>& chunks = store_.get_manifest().chunks;
  if (is_in_full_pass()) {
    const uint32_t chunk_index = *pass_chunk_indexes_.begin();
    const ChunkRecord* chunk = store_.get_manifest().find_chunk(chunk_index);
    chunk_ = chunk != nullptr ? *chunk : ChunkRecord{chunk_index};
  } else {
    if (chunks.empty()) return schedule_next_chunk();
    next_record_index_ %= chunks.size();
    chunk_ = chunks[next_record_index_++];
  }
  pinned_version_ = store_.pin_extents();
  if (chunk_.extents.empty()) return finish_chunk({});
  // An open descriptor would hide that the file has been removed or replaced.
  auto file = open_extent_file(context_.disk);
  if (!file.ok()) {
    // The process may be short of descriptors, which says nothing about the data.
    return finish_chunk(file.status().code() == StatusCode::kCorruption ? file.status() : Status());
  }
  file_ = *std::move(file);
  transfer_.read_extents(*file_, chunk_.extents, buffer_, [this](const Status& status) {
    if (!status.ok()) return finish_chunk(convert_read_error(status));
    file_->run_computation(
        [this, chunk_bytes = store_.get_manifest().chunk_bytes] {
          return verify_extents(context_.disk, chunk_.extents, buffer_.get_view(), chunk_bytes);
        },
        [this](const Status& result) { finish_chunk(result); });
  });
}

void CheckpointScrubber::finish_chunk(const Status& status) {
  context_.statistics.scrubbed_bytes += buffer_.get_size();
  file_.reset();
  buffer_.clear(0);
  // A full copy replaces all extents of a chunk, and cannot reuse the pinned ones.
  const std::span<const Extent> extents = store_.get_manifest().find_extents(chunk_.chunk_index);
  const bool is_current =
      !extents.empty() && extents.front().file_offset == chunk_.extents.front().file_offset;
  store_.unpin_extents(*std::exchange(pinned_version_, std::nullopt));
  const bool is_damaged = !status.ok() && is_current;
  if (is_damaged && !is_in_full_pass()) start_full_pass();
  const bool has_pass_ended =
      pass_chunk_indexes_.erase(chunk_.chunk_index) > 0 && !is_in_full_pass();
  schedule_next_chunk();
  if (is_damaged) on_damage_(chunk_.chunk_index, status);
  if (has_pass_ended) context_.handler.handle_storage_progress();
}

}  // namespace minitx

#include "storage/deferred_writes.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "storage/checksum.h"

namespace minitx {
namespace {

// Runs are merged when they have doubled and grown by this much, so they stay within about twice
// the size of their chunk, however often a replay overwrites it.
constexpr size_t kMinMergeBytes = size_t{256} << 10;

// A maximal range of written bytes, and the position of its data in the merged runs.
struct MergedRange {
  uint32_t start_offset = 0;
  uint32_t end_offset = 0;
  size_t output_offset = 0;
};

std::vector<MergedRange> merge_ranges(ByteView runs) {
  std::vector<MergedRange> ranges;
  visit_valid_runs(runs, [&](uint32_t offset, ByteView data) {
    ranges.push_back({offset, offset + static_cast<uint32_t>(data.size())});
  });
  std::ranges::sort(ranges, {}, &MergedRange::start_offset);
  std::vector<MergedRange> merged;
  for (const MergedRange& range : ranges) {
    if (merged.empty() || merged.back().end_offset < range.start_offset) merged.push_back(range);
    merged.back().end_offset = std::max(merged.back().end_offset, range.end_offset);
  }
  return merged;
}

// Appends `runs` to `output` as ascending runs without overlaps.
void merge_runs(ByteView runs, AlignedBuffer& output) {
  std::vector<MergedRange> ranges = merge_ranges(runs);
  for (MergedRange& range : ranges) {
    const RunHeader run{range.start_offset, range.end_offset - range.start_offset};
    store_fixed(output.extend(sizeof(run) + run.length), run);
    range.output_offset = output.get_size() - run.length;
  }
  visit_valid_runs(runs, [&](uint32_t offset, ByteView data) {
    const MergedRange& range =
        *std::ranges::upper_bound(ranges, offset, {}, &MergedRange::end_offset);
    std::ranges::copy(data,
                      output.get_data() + range.output_offset + (offset - range.start_offset));
  });
}

}  // namespace

void DeferredWrites::add_write(uint32_t chunk_index, uint32_t chunk_offset, ByteView data) {
  const RunHeader run{chunk_offset, static_cast<uint32_t>(data.size())};
  ChunkRuns& chunk = chunks_[chunk_index];
  Bytes& runs = chunk.uncopied;
  runs.append(reinterpret_cast<const char*>(&run), sizeof(run)).append(data);
  if (runs.size() >= 2 * chunk.merged_bytes + kMinMergeBytes) {
    AlignedBuffer merged;
    merge_runs(runs, merged);
    runs = merged.get_view();
    chunk.merged_bytes = runs.size();
  }
  update_allocated_bytes(chunk);
}

void DeferredWrites::update_allocated_bytes(ChunkRuns& chunk) {
  const size_t byte_count = chunk.copied.capacity() + chunk.uncopied.capacity();
  allocated_bytes_ += byte_count - std::exchange(chunk.allocated_bytes, byte_count);
}

uint64_t DeferredWrites::get_uncopied_bytes(uint32_t chunk_index) const {
  const auto chunk = chunks_.find(chunk_index);
  return chunk == chunks_.end() ? 0 : chunk->second.uncopied.size();
}

void DeferredWrites::copy_runs(uint32_t chunk_index, AlignedBuffer& output) {
  ChunkRuns& chunk = chunks_[chunk_index];
  Bytes runs;
  runs.swap(chunk.uncopied);
  chunk.merged_bytes = 0;
  const size_t start_size = output.get_size();
  merge_runs(runs, output);
  chunk.copied += output.get_view().substr(start_size);
  update_allocated_bytes(chunk);
}

void DeferredWrites::drop_copied_runs(uint32_t chunk_index) {
  const auto chunk = chunks_.find(chunk_index);
  if (chunk == chunks_.end()) return;
  Bytes().swap(chunk->second.copied);
  update_allocated_bytes(chunk->second);
  if (chunk->second.uncopied.empty()) take_runs(chunk_index);
}

void DeferredWrites::visit_writes(uint32_t chunk_index,
                                  absl::FunctionRef<void(uint32_t, ByteView)> visitor) const {
  const auto chunk = chunks_.find(chunk_index);
  if (chunk == chunks_.end()) return;
  visit_valid_runs(chunk->second.copied, visitor);
  visit_valid_runs(chunk->second.uncopied, visitor);
}

Bytes DeferredWrites::take_runs(uint32_t chunk_index) {
  auto chunk = chunks_.extract(chunk_index);
  if (!chunk) return {};
  allocated_bytes_ -= chunk.mapped().allocated_bytes;
  return std::move(chunk.mapped().copied) + std::move(chunk.mapped().uncopied);
}

}  // namespace minitx

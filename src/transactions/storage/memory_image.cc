#include "storage/memory_image.h"

#include <unistd.h>

#include <algorithm>
#include <mutex>
#include <utility>

#include "base/errors.h"
#include "minitx/minitransaction.h"
#include "storage/run_writer.h"

namespace minitx {
namespace {

constexpr uint64_t kPageLineCount = 64;
constexpr uint64_t kPageBytes = kLineBytes * kPageLineCount;
// The processor prefetches the rest of a longer range by itself.
constexpr uint64_t kMaxPrefetchBytes = 4 * kLineBytes;
// Huge pages are made resident ahead of consecutive writes of at least kMinSequentialWriteBytes, by
// at most 1/kPopulateAheadDivisor of their total length.
constexpr uint64_t kMinSequentialWriteBytes = uint64_t{32} << 10;
constexpr uint64_t kPopulateAheadDivisor = 16;
constexpr uint64_t kMaxPopulateAheadBytes = 32 * kHugePageBytes;

// Returns a word with bits `first` to `last` set.
uint64_t make_mask(uint64_t first, uint64_t last) {
  return (~uint64_t{0} << first) & (~uint64_t{0} >> (kPageLineCount - 1 - last));
}

// Sets the bits of the lines that overlap a range. Precondition: length > 0.
void set_line_bits(uint64_t* bitmap, uint64_t offset, uint64_t length) {
  const uint64_t last_line = (offset + length - 1) / kLineBytes;
  for (uint64_t line = offset / kLineBytes; line <= last_line;) {
    const uint64_t page_last_line = std::min(last_line, line | (kPageLineCount - 1));
    bitmap[line / kPageLineCount] |=
        make_mask(line % kPageLineCount, page_last_line % kPageLineCount);
    line = page_last_line + 1;
  }
}

void clear_line_bits(uint64_t* bitmap, uint64_t first_page, uint64_t page_count) {
  for (uint64_t& lines : std::span(bitmap + first_page, page_count)) {
    // Writing a zero would make an untouched page of the bitmap resident.
    if (lines != 0) lines = 0;
  }
}

// Passes `visitor` the offset and length of each series of set bits in `lines`, which describes the
// page at `page_offset`.
template <typename Visitor>
void visit_line_runs(uint64_t lines, uint32_t page_offset, Visitor visitor) {
  while (lines != 0) {
    const int first_line = std::countr_zero(lines);
    const int line_count = std::countr_one(lines >> first_line);
    lines &= ~make_mask(first_line, first_line + line_count - 1);
    visitor(static_cast<uint32_t>(page_offset + first_line * kLineBytes), line_count * kLineBytes);
  }
}

}  // namespace

void MemoryImage::reset(const Manifest& manifest) {
  size_ = 0;
  chunk_shift_ = std::countr_zero(manifest.chunk_bytes);
  bytes_.clear();
  changed_lines_.clear();
  delta_lines_.clear();
  written_pages_.clear();
  chunks_.clear();
  changed_chunks_.clear();
  written_bytes_ = 0;
  deferred_writes_.clear();
  sequential_run_ = {};
  grow(manifest.image_bytes);
  unloaded_count_ = manifest.chunks.size();
  for (const ChunkRecord& chunk : manifest.chunks) {
    chunks_[chunk.chunk_index] = {.is_unloaded = true, .was_ever_written = true};
  }
}

void MemoryImage::advise_huge_pages(const Manifest& manifest) {
  if (get_chunk_bytes() != kHugePageBytes) return;
  std::vector<size_t> offsets;
  for (const ChunkRecord& chunk : manifest.chunks) {
    if (!chunk.is_dense || is_chunk_loaded(chunk.chunk_index)) continue;
    chunks_[chunk.chunk_index].is_huge_page = true;
    offsets.push_back(chunk.chunk_index * kHugePageBytes);
  }
  bytes_.advise_huge_pages(std::move(offsets));
}

Status MemoryImage::check_mappable(uint64_t size) {
  // Thread stacks, heap arenas and the log cache of a restart. A busy replica maps 440 MB of these.
  constexpr uint64_t kReservedBytes = uint64_t{768} << 20;
  const uint64_t required_bytes =
      size + size / kPageBytes * (2 * sizeof(uint64_t) + sizeof(bool)) + kReservedBytes;
  if (SparseMemory::can_map(required_bytes)) return {};
  return make_error(StatusCode::kResourceExhausted,
                    "has too little address space: node_size_bytes={} required_bytes={}; {}", size,
                    required_bytes, kMappingLimitAdvice);
}

void MemoryImage::grow(uint64_t size) {
  if (size <= size_) return;
  MINITX_CHECK(size <= kMaxNodeBytes, "image too large: size={} limit={}", size, kMaxNodeBytes);
  const std::lock_guard lock(mapping_mutex_);
  size_ = size;
  chunks_.resize(((size - 1) >> chunk_shift_) + 1);
  const uint64_t page_count = round_up_to_huge_page(std::max(size, reserved_size_)) / kPageBytes;
  bytes_.grow(page_count * kPageBytes);
  changed_lines_.grow(page_count * sizeof(uint64_t));
  delta_lines_.grow(page_count * sizeof(uint64_t));
  written_pages_.grow(page_count);
  if (const uint64_t page_table_bytes = page_count * sizeof(uint64_t);
      page_table_bytes >= kHugePageBytes) {
    zero_bytes_ = std::min<uint64_t>(page_table_bytes, kMaxTransactionBytes);
    zeros_.grow(zero_bytes_);
  }
}

void MemoryImage::check_range(uint64_t offset, uint64_t length) const {
  MINITX_CHECK(length <= size_ && offset <= size_ - length,
               "range outside the image: offset={} length={} size={}", offset, length, size_);
}

bool MemoryImage::load_range(uint64_t offset, uint64_t length) {
  if (unloaded_count_ == 0 || length == 0) return true;
  check_range(offset, length);
  bool is_loaded = true;
  const uint64_t last_index = (offset + length - 1) >> chunk_shift_;
  for (uint64_t index = offset >> chunk_shift_; index <= last_index; ++index) {
    is_loaded = is_loaded && is_chunk_loaded(index);
    if (mark_requested(index)) request_load_(index);
  }
  return is_loaded;
}

bool MemoryImage::mark_requested(uint32_t chunk_index) {
  ChunkState& chunk = chunks_[chunk_index];
  if (!chunk.is_unloaded || chunk.is_requested) return false;
  chunk.is_requested = true;
  return true;
}

void MemoryImage::prefetch_range(uint64_t offset, uint64_t length) {
  if (offset >= size_) return;
  const uint64_t end = std::min(size_, offset + std::min(length, kMaxPrefetchBytes));
  for (uint64_t line = offset / kLineBytes; line * kLineBytes < end; ++line) {
    __builtin_prefetch(bytes_.get_data() + line * kLineBytes);
  }
  __builtin_prefetch(get_changed_lines() + offset / kPageBytes);
}

void MemoryImage::populate_page(uint64_t offset) {
  if (offset < size_ && is_chunk_loaded(offset >> chunk_shift_)) bytes_.populate_page(offset);
}

void MemoryImage::release_unwritten_page(uint64_t offset) {
  const uint64_t page = offset / kPageBytes;
  if (offset >= size_ || !is_chunk_loaded(offset >> chunk_shift_) ||
      chunks_[offset >> chunk_shift_].is_huge_page || get_changed_lines()[page] != 0 ||
      get_written_pages()[page] || std::cmp_not_equal(getpagesize(), kPageBytes)) {
    return;
  }
  bytes_.discard_range(page * kPageBytes, kPageBytes);
}

bool MemoryImage::may_have_data(uint64_t offset, uint64_t length) const {
  for (uint64_t index = offset >> chunk_shift_; index << chunk_shift_ < offset + length; ++index) {
    if (chunks_[index].was_ever_written) return true;
  }
  return false;
}

ByteView MemoryImage::read(uint64_t offset, uint64_t length) {
  check_range(offset, length);
  MINITX_CHECK(load_range(offset, length), "range not loaded: offset={} length={}", offset, length);
  if (length > 0 && length <= zero_bytes_ && !may_have_data(offset, length)) {
    return {zeros_.get_data(), length};
  }
  return {bytes_.get_data() + offset, length};
}

char* MemoryImage::modify(uint64_t offset, uint64_t length) {
  read(offset, length);
  if (length > 0) mark_changed(offset, length);
  return bytes_.get_data() + offset;
}

void MemoryImage::write(uint64_t offset, ByteView data) {
  check_range(offset, data.size());
  if (!data.empty()) mark_changed(offset, data.size());
  while (!data.empty()) {
    const auto chunk_index = static_cast<uint32_t>(offset >> chunk_shift_);
    const auto chunk_offset = static_cast<uint32_t>(offset & (get_chunk_bytes() - 1));
    const ByteView part = data.substr(0, get_chunk_bytes() - chunk_offset);
    if (unloaded_count_ > 0 && chunks_[chunk_index].is_unloaded) {
      deferred_writes_.add_write(chunk_index, chunk_offset, part);
      if (has_too_many_deferred_writes() ||
          (is_on_disk_ && !can_copy_deferred_writes(chunk_index))) {
        load_range(offset, 1);
      }
    } else {
      std::memcpy(bytes_.get_data() + offset, part.data(), part.size());
    }
    offset += part.size();
    data.remove_prefix(part.size());
  }
}

// Otherwise the event loop zeroes each byte twice: in a small page, and when a checkpoint moves the
// chunk to a huge page.
void MemoryImage::populate_ahead_of_run(uint64_t offset, uint64_t length) {
  SequentialRun& run = sequential_run_;
  if (offset != run.end_offset) run = {.start_offset = offset};
  run.end_offset = offset + length;
  const uint64_t ahead_bytes =
      std::min((run.end_offset - run.start_offset) / kPopulateAheadDivisor, kMaxPopulateAheadBytes);
  if (unloaded_count_ > 0 || is_on_disk_) return;
  if (run.end_offset + ahead_bytes / 2 < run.populated_end_offset) return;
  const uint64_t start_offset =
      round_up_to_huge_page(std::max(run.end_offset, run.populated_end_offset));
  const uint64_t end_offset =
      std::min(run.end_offset + ahead_bytes, size_) / kHugePageBytes * kHugePageBytes;
  if (start_offset >= end_offset) return;
  run.populated_end_offset = end_offset;
  bytes_.populate_huge_pages(start_offset, end_offset - start_offset);
}

// The whole huge pages of a write take one fault each in place of 512, on several threads.
void MemoryImage::populate_covered_chunks(uint64_t offset, uint64_t length) {
  const uint64_t start_offset = round_up_to_huge_page(offset);
  const uint64_t end_offset = (offset + length) / kHugePageBytes * kHugePageBytes;
  if (start_offset >= end_offset || unloaded_count_ > 0 || is_on_disk_ ||
      chunks_[(end_offset - 1) >> chunk_shift_].was_ever_written) {
    return;
  }
  bytes_.populate_huge_pages(start_offset, end_offset - start_offset, /*is_urgent=*/true);
}

void MemoryImage::mark_changed(uint64_t offset, uint64_t length) {
  if (length >= kHugePageBytes) populate_covered_chunks(offset, length);
  if (length >= kMinSequentialWriteBytes) populate_ahead_of_run(offset, length);
  set_line_bits(get_changed_lines(), offset, length);
  written_bytes_ += length;
  const uint64_t last_index = (offset + length - 1) >> chunk_shift_;
  for (uint64_t index = offset >> chunk_shift_; index <= last_index; ++index) {
    mark_chunk_changed(index);
  }
}

void MemoryImage::mark_chunk_changed(uint32_t chunk_index) {
  if (chunks_[chunk_index].is_changed) return;
  chunks_[chunk_index].is_changed = true;
  chunks_[chunk_index].was_ever_written = true;
  changed_chunks_.push_back(chunk_index);
}

void MemoryImage::mark_damaged(uint32_t chunk_index) {
  chunks_[chunk_index].is_damaged = true;
  mark_chunk_changed(chunk_index);
}

void MemoryImage::use_huge_page(uint32_t chunk_index) {
  if (chunks_[chunk_index].is_huge_page || is_on_disk_) return;
  chunks_[chunk_index].is_huge_page = true;
  bytes_.collapse_huge_page(uint64_t{chunk_index} << chunk_shift_);
}

void MemoryImage::apply_runs(uint32_t chunk_index, ByteView runs, bool is_delta) {
  visit_valid_runs(runs, [&](uint32_t offset, ByteView data) {
    const uint64_t start = (uint64_t{chunk_index} << chunk_shift_) + offset;
    std::fill(get_written_pages() + start / kPageBytes,
              get_written_pages() + (start + data.size() - 1) / kPageBytes + 1, true);
    if (is_delta) set_line_bits(get_delta_lines(), start, data.size());
    std::memcpy(bytes_.get_data() + start, data.data(), data.size());
  });
}

void MemoryImage::fill_chunk(uint32_t chunk_index, std::span<const Extent> extents,
                             size_t base_extent_count, ByteView buffer) {
  const std::shared_lock lock(mapping_mutex_);
  for (size_t index = 0; index < extents.size(); ++index) {
    apply_runs(chunk_index, buffer.substr(0, extents[index].size), index >= base_extent_count);
    buffer.remove_prefix(extents[index].get_padded_size());
  }
}

void MemoryImage::finish_load(uint32_t chunk_index) {
  // A checkpoint may have stored some of these as a delta during the load.
  apply_runs(chunk_index, deferred_writes_.take_runs(chunk_index), /*is_delta=*/true);
  chunks_[chunk_index].is_unloaded = false;
  chunks_[chunk_index].is_requested = false;
  --unloaded_count_;
}

bool MemoryImage::evict_chunk(uint32_t chunk_index) {
  const ChunkUsage usage = measure_chunk(chunk_index);
  if (usage.is_damaged || 2 * usage.changed_bytes > get_max_deferred_bytes()) return false;
  if (usage.changed_bytes > 0 && has_too_many_deferred_writes()) return false;
  const uint64_t base = uint64_t{chunk_index} << chunk_shift_;
  for (uint32_t offset = 0; offset < get_chunk_bytes(); offset += kPageBytes) {
    visit_line_runs(get_changed_lines()[(base + offset) / kPageBytes], offset,
                    [&](uint32_t start, size_t length) {
                      deferred_writes_.add_write(chunk_index, start,
                                                 {bytes_.get_data() + base + start, length});
                    });
  }
  free_pages(chunk_index);
  chunks_[chunk_index].is_unloaded = true;
  chunks_[chunk_index].resident_page_count = usage.resident_bytes / kPageBytes;
  ++unloaded_count_;
  return true;
}

void MemoryImage::discard_zero_chunk(uint32_t chunk_index) {
  if (chunks_[chunk_index].is_changed) return;
  chunks_[chunk_index].was_ever_written = false;
  free_pages(chunk_index);
}

void MemoryImage::free_pages(uint32_t chunk_index) {
  const uint64_t base = uint64_t{chunk_index} << chunk_shift_;
  bytes_.discard_range(base, get_chunk_bytes());
  clear_line_bits(get_delta_lines(), base / kPageBytes, get_chunk_bytes() / kPageBytes);
  std::fill_n(get_written_pages() + base / kPageBytes, get_chunk_bytes() / kPageBytes, false);
}

bool MemoryImage::can_copy_deferred_writes(uint32_t chunk_index) const {
  return deferred_writes_.get_uncopied_bytes(chunk_index) <= get_max_deferred_bytes();
}

void MemoryImage::copy_deferred_writes(uint32_t chunk_index, AlignedBuffer& output) {
  deferred_writes_.copy_runs(chunk_index, output);
  const uint64_t page_count = get_chunk_bytes() / kPageBytes;
  clear_line_bits(get_changed_lines(), chunk_index * page_count, page_count);
}

void MemoryImage::release_copied_writes(uint32_t chunk_index) {
  // A load in progress may be reading the extents of the previous manifest.
  if (!chunks_[chunk_index].is_requested) deferred_writes_.drop_copied_runs(chunk_index);
}

std::vector<uint32_t> MemoryImage::take_changed_chunks() {
  for (const uint32_t index : changed_chunks_) chunks_[index].is_changed = false;
  std::ranges::sort(changed_chunks_);
  written_bytes_ = 0;
  return std::exchange(changed_chunks_, {});
}

ChunkUsage MemoryImage::measure_chunk(uint32_t chunk_index) {
  const uint64_t base = uint64_t{chunk_index} << chunk_shift_;
  const ChunkState chunk = chunks_[chunk_index];
  ChunkUsage usage{.is_damaged = chunk.is_damaged};
  uint64_t merged_line_count = 0;
  for (uint64_t page = base / kPageBytes; page < (base + get_chunk_bytes()) / kPageBytes; ++page) {
    const uint64_t lines = get_changed_lines()[page];
    if (lines != 0) usage.changed_bytes += std::popcount(lines) * kLineBytes;
    const uint64_t merged_lines = chunk.is_unloaded ? 0 : lines | get_delta_lines()[page];
    if (merged_lines != 0) merged_line_count += std::popcount(merged_lines);
    if (lines != 0 || (!chunk.is_unloaded && get_written_pages()[page])) {
      usage.resident_bytes += kPageBytes;
    }
  }
  if (chunk.is_unloaded) {
    const uint64_t known_bytes = chunk.resident_page_count * kPageBytes;
    usage.resident_bytes =
        known_bytes == 0 ? get_chunk_bytes() : std::max(known_bytes, usage.resident_bytes);
    return usage;
  }
  usage.merged_bytes = merged_line_count * kLineBytes;
  usage.is_dense = usage.resident_bytes >= kMinDenseChunkBytes;
  return usage;
}

uint64_t MemoryImage::find_nonzero_lines(uint64_t page) const {
  const auto* words = reinterpret_cast<const uint64_t*>(bytes_.get_data() + page * kPageBytes);
  uint64_t lines = 0;
  for (uint64_t line = 0; line < kPageLineCount; ++line) {
    uint64_t union_bits = 0;
    for (size_t index = 0; index < kLineBytes / sizeof(uint64_t); ++index) union_bits |= *words++;
    lines |= uint64_t{union_bits != 0} << line;
  }
  return lines;
}

uint32_t MemoryImage::copy_lines(uint32_t chunk_index, uint32_t page_index, CopyMode mode,
                                 uint64_t max_bytes, AlignedBuffer& output) {
  const uint64_t base = uint64_t{chunk_index} << chunk_shift_;
  const uint64_t size_limit = output.get_size() + max_bytes;
  RunWriter writer(output);
  if (mode == CopyMode::kNonzeroLines) chunks_[chunk_index].is_damaged = false;
  for (; page_index < get_chunk_bytes() / kPageBytes; ++page_index) {
    if (output.get_size() >= size_limit) return page_index;
    const uint64_t page = base / kPageBytes + page_index;
    uint64_t lines = get_changed_lines()[page];
    if (lines != 0) {
      get_changed_lines()[page] = 0;
      get_written_pages()[page] = true;
      if (mode != CopyMode::kNonzeroLines) get_delta_lines()[page] |= lines;
    }
    if (mode == CopyMode::kLinesSinceBase) lines = get_delta_lines()[page];
    if (mode == CopyMode::kNonzeroLines && get_written_pages()[page]) {
      clear_line_bits(get_delta_lines(), page, 1);
      lines = find_nonzero_lines(page);
    }
    visit_line_runs(lines, page_index * kPageBytes, [&](uint32_t offset, size_t length) {
      writer.add_run(offset, {bytes_.get_data() + base + offset, length});
    });
  }
  return 0;
}

}  // namespace minitx

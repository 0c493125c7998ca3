#include "storage/span_cache.h"

#include <algorithm>

namespace minitx {

SpanCache::SpanCache(uint64_t max_bytes)
    : max_bytes_(max_bytes), memory_(std::make_unique<SparseMemory>()) {
  memory_->grow(max_bytes);
  // Faults on small pages would cost about as much as a second read. A short log needs few.
  std::vector<size_t> offsets;
  for (size_t offset = kHugePageBytes; offset + kHugePageBytes < max_bytes;
       offset += kHugePageBytes) {
    offsets.push_back(offset);
  }
  memory_->advise_huge_pages(std::move(offsets));
}

void SpanCache::add_frame(const LogSpan& span, uint64_t frame_offset, ByteView batches) {
  const std::pair key(span.segment_sequence, span.offset);
  if (frame_offset == span.offset && max_bytes_ > 0) ranges_[key] = {used_bytes_, 0};
  const auto range = ranges_.find(key);
  if (range == ranges_.end()) return;
  if (batches.size() > max_bytes_ - used_bytes_) {
    ranges_.erase(range);
    return;
  }
  std::ranges::copy(batches, memory_->get_data() + used_bytes_);
  used_bytes_ += batches.size();
  range->second.size += batches.size();
}

std::optional<ByteView> SpanCache::find_batches(const LogSpan& span) const {
  const auto range = ranges_.find({span.segment_sequence, span.offset});
  if (range == ranges_.end()) return std::nullopt;
  return ByteView(memory_->get_data() + range->second.offset, range->second.size);
}

}  // namespace minitx

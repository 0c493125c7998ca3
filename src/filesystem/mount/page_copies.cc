#include "mount/page_copies.h"

#include <algorithm>

namespace minitx::mount {

std::optional<uint64_t> PageCopies::find_next_page(uint64_t first_offset) const {
  const auto entry = pages_.lower_bound(first_offset);
  return entry != pages_.end() ? std::optional(entry->first) : std::nullopt;
}

void PageCopies::record_fill(uint64_t offset, size_t length, ByteView data) {
  for (size_t position = 0; position < length; position += kPageBytes) {
    Page& page = pages_[offset + position] = {.sequence = ++sequence_};
    if (position < data.size()) data.copy(page.bytes.data(), kPageBytes, position);
  }
}

void PageCopies::record_write(uint64_t offset, ByteView data) {
  while (!data.empty()) {
    const size_t begin = offset % kPageBytes;
    const ByteView piece = data.substr(0, kPageBytes - begin);
    // After a partial write of an absent page, the kernel still has to read it.
    if (piece.size() == kPageBytes || pages_.contains(offset - begin)) {
      Page& page = pages_[offset - begin];
      page.sequence = ++sequence_;
      page.known_length = std::max(page.known_length, begin + piece.size());
      piece.copy(page.bytes.data() + begin, piece.size());
    }
    offset += piece.size();
    data.remove_prefix(piece.size());
  }
}

Bytes PageCopies::record_writeback(uint64_t offset, ByteView data) {
  Bytes mask(data.size(), '\xff');
  for (size_t position = 0; position < data.size(); position += kPageBytes) {
    const auto entry = pages_.find(offset + position);
    if (entry == pages_.end()) continue;
    Page& page = entry->second;
    const ByteView piece = data.substr(position, kPageBytes);
    for (size_t index = 0; index < piece.size(); ++index) {
      if (piece[index] != page.bytes[index] && (index < page.known_length || piece[index] != 0)) {
        page.is_unconfirmed.set(index);
      }
      if (!page.is_unconfirmed[index]) mask[position + index] = 0;
    }
    page.known_length = piece.copy(page.bytes.data(), kPageBytes);
  }
  return mask;
}

void PageCopies::record_time_change(uint64_t offset, ByteView data) {
  for (size_t position = 0; position < data.size(); position += kPageBytes) {
    const auto entry = pages_.find(offset + position);
    if (entry == pages_.end()) continue;
    entry->second.time_change_hash = std::hash<ByteView>()(data.substr(position, kPageBytes));
  }
}

bool PageCopies::take_time_change(uint64_t offset, ByteView data, ByteView mask) {
  bool precedes_change = true;
  for (size_t position = 0; position < data.size(); position += kPageBytes) {
    if (mask.substr(position, kPageBytes).find('\xff') == ByteView::npos) continue;
    const auto entry = pages_.find(offset + position);
    const std::optional<size_t> hash =
        entry != pages_.end() ? std::exchange(entry->second.time_change_hash, {}) : std::nullopt;
    if (!hash || *hash != std::hash<ByteView>()(data.substr(position, kPageBytes)))
      precedes_change = false;
  }
  return precedes_change;
}

void PageCopies::confirm_writeback(uint64_t offset, size_t length) {
  for (size_t position = 0; position < length; position += kPageBytes) {
    const auto entry = pages_.find(offset + position);
    if (entry != pages_.end()) entry->second.is_unconfirmed.reset();
  }
}

bool PageCopies::differs_from(uint64_t offset, ByteView data) const {
  const auto entry = pages_.find(offset);
  std::array<char, kPageBytes> bytes = {};
  data.copy(bytes.data(), kPageBytes);
  return entry != pages_.end() && entry->second.bytes != bytes;
}

void PageCopies::mark_stale_page(uint64_t offset) {
  if (contains_page(offset)) pages_.at(offset).is_stale = true;
}

bool PageCopies::has_stale_page(uint64_t offset, size_t length) const {
  for (size_t position = 0; position < length; position += kPageBytes) {
    if (contains_page(offset + position) && pages_.at(offset + position).is_stale) return true;
  }
  return false;
}

uint64_t PageCopies::find_sequence(double share) const {
  std::vector<uint64_t> sequences;
  sequences.reserve(pages_.size());
  for (const auto& entry : pages_) sequences.push_back(entry.second.sequence);
  const auto position =
      sequences.begin() + static_cast<ptrdiff_t>(share * static_cast<double>(sequences.size()));
  std::ranges::nth_element(sequences, position);
  return *position;
}

std::vector<uint64_t> PageCopies::list_offsets(uint64_t sequence) const {
  std::vector<uint64_t> offsets;
  for (const auto& [offset, page] : pages_) {
    if (page.sequence <= sequence) offsets.push_back(offset);
  }
  return offsets;
}

void PageCopies::erase_pages(uint64_t sequence) {
  std::erase_if(pages_, [&](const auto& entry) { return entry.second.sequence <= sequence; });
}

void PageCopies::erase_page(uint64_t offset, uint64_t sequence) {
  if (contains_page(offset, sequence)) pages_.erase(offset);
}

}  // namespace minitx::mount

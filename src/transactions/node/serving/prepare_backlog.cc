#include "node/serving/prepare_backlog.h"

#include <algorithm>

namespace minitx {
namespace {

constexpr size_t kMaxIdleCapacityBytes = 4096;

}  // namespace

// Taken entries can occupy as much as the others.
size_t PrepareBacklog::get_memory_bytes(size_t entry_count, size_t byte_count) {
  return 2 * (entry_count * sizeof(Entry) + byte_count);
}

void PrepareBacklog::add_prepare(uint64_t sequence, const MessageBody& body) {
  entries_.push_back(
      {sequence, body.arrival_time, body.clock_offset, bytes_.size(), body.bytes.size()});
  bytes_.insert(bytes_.end(), body.bytes.begin(), body.bytes.end());
  ++prepare_count_;
  memory_bytes_ += get_memory_bytes(1, body.bytes.size());
  total_bytes_ += get_memory_bytes(1, body.bytes.size());
}

std::optional<MessageBody> PrepareBacklog::take_prepare(uint64_t sequence, Bytes& buffer) {
  auto entry = entries_.begin() + static_cast<ptrdiff_t>(first_index_);
  if (entry != entries_.end() && entry->sequence < sequence) {
    entry = std::ranges::lower_bound(entry, entries_.end(), sequence, {}, &Entry::sequence);
  }
  if (entry == entries_.end() || entry->sequence != sequence || entry->size == 0)
    return std::nullopt;
  const size_t size = std::exchange(entry->size, 0);
  if (buffer.size() < size) buffer.resize(size);
  std::memcpy(buffer.data(), &bytes_[entry->position], size);
  const MessageBody body{{buffer.data(), size}, entry->arrival_time, entry->clock_offset};
  --prepare_count_;
  memory_bytes_ -= get_memory_bytes(1, size);
  total_bytes_ -= get_memory_bytes(1, size);
  while (first_index_ < entries_.size() && entries_[first_index_].size == 0) ++first_index_;
  if (prepare_count_ == 0 ||
      (bytes_.size() > kMaxIdleCapacityBytes &&
       get_memory_bytes(entries_.size(), bytes_.size()) > 2 * memory_bytes_)) {
    remove_taken_entries();
  }
  return body;
}

void PrepareBacklog::remove_taken_entries() {
  std::erase_if(entries_, [](const Entry& entry) { return entry.size == 0; });
  first_index_ = 0;
  size_t byte_count = 0;
  for (Entry& entry : entries_) {
    std::memmove(&bytes_[byte_count], &bytes_[entry.position], entry.size);
    entry.position = byte_count;
    byte_count += entry.size;
  }
  bytes_.resize(byte_count);
  if (bytes_.capacity() > std::max(4 * byte_count, kMaxIdleCapacityBytes)) {
    bytes_.shrink_to_fit();
    entries_.shrink_to_fit();
  }
}

}  // namespace minitx

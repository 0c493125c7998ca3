#include "transport/buffer_cache.h"

#include <algorithm>

#include "base/errors.h"

namespace minitx {

void Buffer::resize(size_t new_capacity) {
  data.reset(static_cast<char*>(std::realloc(data.release(), new_capacity)));
  MINITX_CHECK(data != nullptr, "out of memory: capacity={}", new_capacity);
  capacity = new_capacity;
}

Buffer BufferCache::take_buffer(size_t min_capacity) {
  if (min_capacity < kMinBufferBytes) return {};
  // The newest is the most likely to be in the processor's cache.
  const auto found = std::find_if(entries_.rbegin(), entries_.rend(), [&](const Entry& entry) {
    return entry.buffer.capacity >= min_capacity && entry.buffer.capacity / 2 <= min_capacity;
  });
  return found == entries_.rend() ? Buffer() : remove_entry(std::prev(found.base()));
}

void BufferCache::add_buffer(Buffer buffer) {
  if (buffer.capacity < kMinBufferBytes || buffer.capacity > kMaxTotalBytes) return;
  total_bytes_ += buffer.capacity;
  entries_.push_back({std::move(buffer)});
  while (total_bytes_ > kMaxTotalBytes) {
    remove_entry(std::ranges::min_element(
        entries_, {}, [](const Entry& entry) { return entry.buffer.capacity; }));
  }
}

void BufferCache::free_unused_buffers() {
  while (!entries_.empty() && entries_.front().is_unused) remove_entry(entries_.begin());
  for (Entry& entry : entries_) entry.is_unused = true;
}

Buffer BufferCache::remove_entry(std::vector<Entry>::iterator entry) {
  Buffer buffer = std::move(entry->buffer);
  entries_.erase(entry);
  total_bytes_ -= buffer.capacity;
  return buffer;
}

}  // namespace minitx

// Keeps recently used large buffers, whose pages are resident: filling a new page costs about ten
// times as much, and an application's allocator may unmap a large buffer each time. Not
// thread-safe.
#pragma once

#include <cstdlib>
#include <memory>
#include <vector>

namespace minitx {

// Uninitialised memory from malloc.
struct Buffer {
  struct Deleter {
    void operator()(char* data) const { std::free(data); }
  };

  // Keeps the contents that fit.
  void resize(size_t new_capacity);

  std::unique_ptr<char, Deleter> data;
  size_t capacity = 0;
};

class BufferCache {
 public:
  static constexpr size_t kMinBufferBytes = size_t{64} << 10;
  // Fits the largest minitransaction.
  static constexpr size_t kMaxTotalBytes = size_t{36} << 20;

  // Returns a buffer of `min_capacity` to 2 * `min_capacity` bytes, or an empty one.
  Buffer take_buffer(size_t min_capacity);
  // Beyond kMaxTotalBytes it frees the smallest buffers, which malloc is most likely to reuse.
  void add_buffer(Buffer buffer);
  // Frees the buffers that have been in the cache since before the previous call.
  void free_unused_buffers();
  size_t get_total_bytes() const { return total_bytes_; }

 private:
  struct Entry {
    Buffer buffer;
    bool is_unused = false;
  };

  Buffer remove_entry(std::vector<Entry>::iterator entry);

  std::vector<Entry> entries_;  // Oldest first.
  size_t total_bytes_ = 0;
};

}  // namespace minitx

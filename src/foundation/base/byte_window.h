// Counts the bytes that have entered a pipeline and not yet left it.
#pragma once

#include <cstdint>
#include <deque>
#include <utility>

namespace minitx {

class ByteWindow {
 public:
  // Precondition: `position` is at least that of the previous call.
  void add_bytes(uint64_t position, uint64_t byte_count) {
    entries_.emplace_back(position, byte_count);
    byte_count_ += byte_count;
  }
  // Removes the bytes that were added at or before `position`.
  void release_bytes(uint64_t position) {
    for (; !entries_.empty() && entries_.front().first <= position; entries_.pop_front()) {
      byte_count_ -= entries_.front().second;
    }
  }
  uint64_t get_byte_count() const { return byte_count_; }

 private:
  std::deque<std::pair<uint64_t, uint64_t>> entries_;
  uint64_t byte_count_ = 0;
};

}  // namespace minitx

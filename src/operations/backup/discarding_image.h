// An image for code that needs only the tables of a NodeState.
#pragma once

#include <algorithm>

#include "storage/image.h"

namespace minitx {

// Keeps no bytes. That suffices for replay, which never reads the image.
class DiscardingImage final : public Image {
 public:
  uint64_t get_size() const override { return size_; }
  void grow(uint64_t size) override { size_ = std::max(size_, size); }
  bool load_range(uint64_t, uint64_t) override { return false; }
  ByteView read(uint64_t, uint64_t) override { return {}; }
  char* modify(uint64_t, uint64_t) override { return nullptr; }
  void write(uint64_t, ByteView data) override {
    ++write_count_;
    written_bytes_ += data.size();
  }

  uint64_t get_write_count() const { return write_count_; }
  uint64_t get_written_bytes() const { return written_bytes_; }

 private:
  uint64_t size_ = 0;
  uint64_t write_count_ = 0;
  uint64_t written_bytes_ = 0;
};

}  // namespace minitx

// An image for code that needs only the tables of a NodeState.
#pragma once

#include <algorithm>

#include "storage/image.h"

namespace minitx {

// Keeps only its size. That suffices for replay, which never reads the image.
class DiscardingImage final : public Image {
 public:
  uint64_t get_size() const override { return size_; }
  void grow(uint64_t size) override { size_ = std::max(size_, size); }
  bool load_range(uint64_t, uint64_t) override { return false; }
  ByteView read(uint64_t, uint64_t) override { return {}; }
  char* modify(uint64_t, uint64_t) override { return nullptr; }
  void write(uint64_t, ByteView) override {}

 private:
  uint64_t size_ = 0;
};

}  // namespace minitx

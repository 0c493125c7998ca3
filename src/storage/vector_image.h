// An Image that is always loaded.
#pragma once

#include "storage/image.h"

namespace minitx {

class VectorImage final : public Image {
 public:
  uint64_t get_size() const override { return bytes_.size(); }
  void grow(uint64_t size) override { bytes_.resize(std::max<size_t>(size, bytes_.size())); }
  bool load_range(uint64_t /*offset*/, uint64_t /*length*/) override { return true; }
  ByteView read(uint64_t offset, uint64_t length) override {
    return ByteView(bytes_).substr(offset, length);
  }
  char* modify(uint64_t offset, uint64_t /*length*/) override { return bytes_.data() + offset; }
  void write(uint64_t offset, ByteView data) override { bytes_.replace(offset, data.size(), data); }

 private:
  Bytes bytes_;
};

}  // namespace minitx

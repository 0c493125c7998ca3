// An Image that is always loaded.
#pragma once

#include <set>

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
  void populate_page(uint64_t offset) override { populated_offsets_.insert(offset); }
  void release_unwritten_page(uint64_t offset) override { populated_offsets_.erase(offset); }

  size_t get_populated_count() const { return populated_offsets_.size(); }

 private:
  std::set<uint64_t> populated_offsets_;
  Bytes bytes_;
};

}  // namespace minitx

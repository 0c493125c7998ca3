// An image that is larger than memory.
#pragma once

#include <algorithm>

#include "runtime/temporary_file.h"
#include "storage/image.h"

namespace minitx {

// Keeps its bytes in a sparse file. A view or a pointer is valid only until the next call.
class FileImage final : public Image {
 public:
  explicit FileImage(TemporaryFile file) : file_(std::move(file)) {}

  uint64_t get_size() const override { return size_; }
  void grow(uint64_t size) override { size_ = std::max(size_, size); }
  bool load_range(uint64_t /*offset*/, uint64_t /*length*/) override { return true; }
  ByteView read(uint64_t offset, uint64_t length) override {
    write_modified_bytes();
    buffer_.resize(length);
    if (status_.ok()) status_ = file_.read_bytes(offset, buffer_);
    return buffer_;
  }
  char* modify(uint64_t offset, uint64_t length) override {
    read(offset, length);
    modified_offset_ = offset;
    return buffer_.data();
  }
  void write(uint64_t offset, ByteView data) override {
    write_modified_bytes();
    if (status_.ok()) status_ = file_.write_bytes(offset, data);
  }

  // The first I/O error. After it, the bytes are undefined.
  const Status& get_status() const { return status_; }

 private:
  void write_modified_bytes() {
    const std::optional<uint64_t> offset = std::exchange(modified_offset_, std::nullopt);
    if (offset && status_.ok()) status_ = file_.write_bytes(*offset, buffer_);
  }

  TemporaryFile file_;
  uint64_t size_ = 0;
  Bytes buffer_;
  std::optional<uint64_t> modified_offset_;
  Status status_;
};

}  // namespace minitx

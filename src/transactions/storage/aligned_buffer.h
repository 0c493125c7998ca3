// A growable byte buffer that is aligned for direct I/O.
#pragma once

#include <memory>
#include <span>

#include "env/disk.h"

namespace minitx {

constexpr uint64_t round_up_to_block(uint64_t size) {
  return (size + kDiskBlockBytes - 1) / kDiskBlockBytes * kDiskBlockBytes;
}

// Growing invalidates pointers and views. After a move, only assign to the source or destroy it.
class AlignedBuffer {
 public:
  // Adds `size` uninitialised bytes and returns their address.
  char* extend(size_t size) {
    if (size > capacity_ - size_) [[unlikely]] {
      reserve(size_ + size);
    }
    size_ += size;
    return data_ + size_ - size;
  }
  void append(ByteView data);
  // Adds zeros up to a multiple of kDiskBlockBytes.
  void pad_to_block();
  // Empties the buffer, and frees its memory if that exceeds `max_capacity`.
  void clear(size_t max_capacity = SIZE_MAX);
  // Replaces the contents by `size` uninitialised bytes.
  std::span<char> reset(size_t size);

  size_t get_size() const { return size_; }
  char* get_data() { return data_; }
  ByteView get_view() const { return {data_, size_}; }

 private:
  void reserve(size_t min_capacity);

  std::unique_ptr<char[]> allocation_;
  char* data_ = nullptr;  // The first aligned byte of allocation_.
  size_t size_ = 0;
  size_t capacity_ = 0;
};

}  // namespace minitx

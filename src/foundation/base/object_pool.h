// Reuses heap objects together with the capacity of their buffers.
#pragma once

#include <memory>
#include <utility>
#include <vector>

#include "base/prefetch.h"

namespace minitx {

// An object whose buffers are larger than this is not worth keeping.
inline constexpr size_t kMaxPooledBufferBytes = 16384;

template <typename T>
class ObjectPool {
 public:
  // Returns a new object, or a recycled one in the state in which it was returned.
  template <typename... Arguments>
  std::unique_ptr<T> take_object(Arguments&&... arguments) {
    if (objects_.empty()) return std::make_unique<T>(std::forward<Arguments>(arguments)...);
    std::unique_ptr<T> object = std::move(objects_.back());
    objects_.pop_back();
    if (!objects_.empty()) prefetch_bytes(objects_.back().get(), sizeof(T));
    return object;
  }

  void recycle_object(std::unique_ptr<T> object, size_t buffer_bytes) {
    if (objects_.size() < kMaxObjectCount && buffer_bytes <= kMaxPooledBufferBytes) {
      objects_.push_back(std::move(object));
    }
  }

 private:
  static constexpr size_t kMaxObjectCount = 1024;

  std::vector<std::unique_ptr<T>> objects_;
};

}  // namespace minitx

// Memory that a parent process shares with its children.
#pragma once

#include <sys/mman.h>

#include <cerrno>
#include <cstddef>
#include <cstring>
#include <span>
#include <type_traits>

#include "base/errors.h"

namespace minitx {

// A zero-filled array that stays shared across fork. No constructor runs, so all-zero bytes must be
// a valid T. Pages take memory only once touched. A write survives the death of its process.
template <typename T>
class SharedArray : public std::span<T> {
  static_assert(std::is_trivially_destructible_v<T>);

 public:
  explicit SharedArray(size_t element_count)
      : std::span<T>(map_elements(element_count), element_count) {}
  SharedArray(const SharedArray&) = delete;
  SharedArray& operator=(const SharedArray&) = delete;
  ~SharedArray() { munmap(this->data(), this->size_bytes()); }

 private:
  static T* map_elements(size_t element_count) {
    void* address = mmap(nullptr, element_count * sizeof(T), PROT_READ | PROT_WRITE,
                         MAP_SHARED | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
    MINITX_CHECK(address != MAP_FAILED, "mmap failed: element_count={} element_bytes={}: {}",
                 element_count, sizeof(T), std::strerror(errno));
    return static_cast<T*>(address);
  }
};

}  // namespace minitx

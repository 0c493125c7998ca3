// Temporary bytes of a size that is known only at run time.
#pragma once

#include <array>
#include <memory>

namespace minitx {

// Uninitialized, and on the stack unless it is large.
class ScratchBuffer {
 public:
  static constexpr size_t kMaxStackBytes = 2048;

  // NOLINTNEXTLINE(cppcoreguidelines-pro-type-member-init): the caller fills the bytes.
  explicit ScratchBuffer(size_t size) {
    if (size > kMaxStackBytes) heap_bytes_.reset(static_cast<char*>(operator new(size)));
  }

  char* get_data() { return heap_bytes_ ? heap_bytes_.get() : stack_bytes_.data(); }

 private:
  struct Deleter {
    void operator()(char* bytes) const { operator delete(bytes); }
  };

  std::unique_ptr<char, Deleter> heap_bytes_;
  std::array<char, kMaxStackBytes> stack_bytes_;
};

}  // namespace minitx

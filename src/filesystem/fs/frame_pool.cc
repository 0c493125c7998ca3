// The memory of coroutine frames. An operation has 10 to 30 of them. A thread reuses the frames
// that it freed last, which takes a few instructions and finds them in the CPU's cache more often.
#include <array>
#include <new>

#include "minitx/fs/task.h"

namespace minitx::fs::internal {
namespace {

constexpr size_t kSizeClassBytes = 128;
constexpr size_t kSizeClassCount = 32;
// AddressSanitizer must see each frame being freed.
#ifdef __has_feature
#if __has_feature(address_sanitizer)
#define MINITX_HAS_ADDRESS_SANITIZER
#endif
#endif
#if defined(__SANITIZE_ADDRESS__) || defined(MINITX_HAS_ADDRESS_SANITIZER)
constexpr size_t kMaxPooledBytes = 0;
#else
constexpr size_t kMaxPooledBytes = size_t{1} << 20;
#endif

struct FreeFrame {
  FreeFrame* next;
};

// Has no destructor, so that the destructors of other thread-local objects can still free frames.
struct FramePool {
  // 0 before the thread's first allocation and after its exit.
  size_t remaining_capacity_bytes;
  std::array<FreeFrame*, kSizeClassCount> free_lists;
};
thread_local constinit FramePool pool = {};

size_t get_size_class(size_t size) { return (size - 1) / kSizeClassBytes; }
size_t get_class_bytes(size_t size_class) { return (size_class + 1) * kSizeClassBytes; }

// Precondition: the free list is not empty.
void* pop_frame(size_t size_class) {
  FreeFrame* frame = pool.free_lists[size_class];
  pool.free_lists[size_class] = frame->next;
  pool.remaining_capacity_bytes += get_class_bytes(size_class);
  return frame;
}

struct FramePoolOwner {
  FramePoolOwner() { pool.remaining_capacity_bytes = kMaxPooledBytes; }
  ~FramePoolOwner() {
    for (size_t size_class = 0; size_class < kSizeClassCount; ++size_class) {
      while (pool.free_lists[size_class] != nullptr) ::operator delete(pop_frame(size_class));
    }
    pool.remaining_capacity_bytes = 0;
  }
};

}  // namespace

void* allocate_frame(size_t size) {
  const size_t size_class = get_size_class(size);
  if (size_class < kSizeClassCount && pool.free_lists[size_class] != nullptr) {
    return pop_frame(size_class);
  }
  thread_local const FramePoolOwner kOwner;
  return ::operator new(get_class_bytes(size_class));
}

void free_frame(void* frame, size_t size) noexcept {
  const size_t size_class = get_size_class(size);
  const size_t class_bytes = get_class_bytes(size_class);
  if (size_class >= kSizeClassCount || class_bytes > pool.remaining_capacity_bytes) {
    return ::operator delete(frame);
  }
  pool.remaining_capacity_bytes -= class_bytes;
  pool.free_lists[size_class] = new (frame) FreeFrame{pool.free_lists[size_class]};
}

}  // namespace minitx::fs::internal

#include "storage/sparse_memory.h"

#include <gtest/gtest.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdarg>
#include <fstream>

namespace {

// While this is set to /proc/self/maps, mremap behaves as before Linux 6.17.
std::ifstream* process_mappings = nullptr;

bool spans_several_mappings(uintptr_t start, size_t size) {
  process_mappings->clear();
  process_mappings->seekg(0);
  for (std::string line; std::getline(*process_mappings, line);) {
    const uintptr_t boundary = std::stoull(line, nullptr, 16);
    if (boundary > start && boundary < start + size) return true;
  }
  return false;
}

}  // namespace

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
void* mremap(void* source, size_t old_size, size_t new_size, int flags, ...) noexcept {
  va_list arguments;
  va_start(arguments, flags);
  void* const destination = (flags & MREMAP_FIXED) != 0 ? va_arg(arguments, void*) : nullptr;
  va_end(arguments);
  if (process_mappings != nullptr && destination != nullptr &&
      spans_several_mappings(reinterpret_cast<uintptr_t>(source), old_size)) {
    errno = EFAULT;
    return MAP_FAILED;
  }
  // NOLINTNEXTLINE(performance-no-int-to-ptr)
  return reinterpret_cast<void*>(
      syscall(SYS_mremap, source, old_size, new_size, flags, destination));
}

namespace minitx {
namespace {

TEST(DescriptorShortageTest, MemoryOfSeveralMappingsGrowsAndKeepsItsContents) {
  std::ifstream mappings("/proc/self/maps");
  rlimit original_limit{};
  getrlimit(RLIMIT_NOFILE, &original_limit);
  const rlimit zero_limit{0, original_limit.rlim_max};
  setrlimit(RLIMIT_NOFILE, &zero_limit);
  process_mappings = &mappings;

  // Each growth adds a mapping.
  constexpr size_t kStepBytes = 3 * kHugePageBytes;
  constexpr char kStepCount = 7;
  SparseMemory memory;
  for (char step = 1; step <= kStepCount; ++step) {
    memory.grow(step * kStepBytes);
    memory.get_data()[step * kStepBytes - 1] = step;
  }
  const auto start = reinterpret_cast<uintptr_t>(memory.get_data());
  EXPECT_TRUE(spans_several_mappings(start, kStepCount * kStepBytes));

  process_mappings = nullptr;
  setrlimit(RLIMIT_NOFILE, &original_limit);
  for (char step = 1; step <= kStepCount; ++step) {
    EXPECT_EQ(memory.get_data()[step * kStepBytes - 1], step);
  }
}

}  // namespace
}  // namespace minitx

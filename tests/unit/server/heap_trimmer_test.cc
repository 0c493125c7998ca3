#include "server/heap_trimmer.h"

#include <absl/base/config.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <fstream>
#include <string>
#include <vector>

#include "simulated_env/process.h"

namespace minitx {
namespace {

constexpr int64_t kMebibyte = 1 << 20;

int64_t read_resident_bytes() {
  int64_t total_page_count = 0;
  int64_t resident_page_count = 0;
  std::ifstream("/proc/self/statm") >> total_page_count >> resident_page_count;
  return resident_page_count * getpagesize();
}

TEST(HeapTrimmerTest, ReleasesABurstThatReusesTrimmedPages) {
#ifdef ABSL_HAVE_ADDRESS_SANITIZER
  GTEST_SKIP() << "AddressSanitizer replaces the heap";
#endif
  SimulatedWorld world(1);
  SimulatedProcess process(world, "server");
  const HeapTrimmer trimmer(process);
  const Bytes block(kMebibyte, 'x');
  std::vector<Bytes> blocks(64, block);
  // The block at the end of the heap keeps its size constant.
  const Bytes last_block = std::move(blocks.back());
  blocks.clear();
  world.run_for(62s);
  const int64_t trimmed_bytes = read_resident_bytes();

  blocks.assign(48, block);
  blocks.clear();
  ASSERT_GT(read_resident_bytes(), trimmed_bytes + 32 * kMebibyte);
  world.run_for(6s);
  EXPECT_LT(read_resident_bytes(), trimmed_bytes + 16 * kMebibyte);
}

}  // namespace
}  // namespace minitx

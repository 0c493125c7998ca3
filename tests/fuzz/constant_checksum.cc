// Replaces every checksum and chain hash in the fuzzers by 1, so that edited data reaches the code
// behind the check. With 0, zeroed disk blocks would pass as well.
#include <cstddef>
#include <cstdint>

extern "C" uint64_t __wrap_XXH3_64bits_withSeed(const void*, size_t, uint64_t) { return 1; }
// The name in storage/checksum.h on x86-64.
extern "C" uint64_t __wrap_XXH3_64bits_withSeed_dispatch(const void*, size_t, uint64_t) {
  return 1;
}

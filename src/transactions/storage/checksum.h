// The checksum of every stored structure, and access to fixed-layout headers.
#pragma once

#ifdef __x86_64__
// Redirects XXH3 to the library's vector code, which gives the same values 15 times as fast.
#include <xxh_x86dispatch.h>
#else
#include <xxhash.h>
#endif

#include <cstring>
#include <type_traits>

#include "minitx/types.h"

namespace minitx {

inline uint64_t compute_checksum(ByteView data, uint64_t seed = 0) {
  return XXH3_64bits_withSeed(data.data(), data.size(), seed);
}

// A type without padding, whose bytes in memory are its stored form.
template <typename T>
concept FixedLayout = std::has_unique_object_representations_v<T>;

// Precondition: input.size() >= sizeof(T).
template <FixedLayout T>
T load_fixed(ByteView input) {
  T value;
  std::memcpy(&value, input.data(), sizeof(T));
  return value;
}

template <FixedLayout T>
void store_fixed(char* output, const T& value) {
  std::memcpy(output, &value, sizeof(T));
}

// Returns the checksum of `data` without its first field, in which that checksum is stored.
inline uint64_t compute_leading_checksum(ByteView data, uint64_t seed = 0) {
  return compute_checksum(data.substr(sizeof(uint64_t)), seed);
}

}  // namespace minitx

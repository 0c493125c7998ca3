// The 64-bit words that the kv and hot workloads store.
//
// A word is a value times kWordFactor, so that it has no run of zeros for the log to omit. Sums of
// words are words, so add items and allocation references work on them.
#pragma once

#include <cstring>

#include "base/codec.h"

namespace minitx::bench {

inline constexpr uint64_t kWordBytes = sizeof(uint64_t);
inline constexpr int kValueBitCount = 40;
inline constexpr uint64_t kWordFactor = 0xb5e3'4c97'2ad1'68f3;
inline constexpr uint64_t kInverseWordFactor = 0x75e9'8a0a'3983'f03b;
static_assert(kWordFactor * kInverseWordFactor == 1);

// Returns the delta of an add item that changes a word's value by `value`.
constexpr int64_t encode_delta(int64_t value) { return static_cast<int64_t>(value * kWordFactor); }
inline Bytes encode_word(uint64_t value) { return encode(value * kWordFactor); }
// Returns a value from the high bits of `random_bits`.
constexpr uint64_t make_random_value(uint64_t random_bits) {
  return random_bits >> (64 - kValueBitCount + 1);
}

// Returns the stored bits. Precondition: `bytes` has a word at `word_index`.
inline uint64_t load_integer(ByteView bytes, size_t word_index = 0) {
  uint64_t integer = 0;
  std::memcpy(&integer, bytes.data() + word_index * kWordBytes, kWordBytes);
  return integer;
}

inline uint64_t decode_word(ByteView bytes, size_t word_index = 0) {
  return load_integer(bytes, word_index) * kInverseWordFactor;
}

}  // namespace minitx::bench

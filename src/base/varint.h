// LEB128 integers: seven bits per byte, lowest first. Every byte but the last has its top bit set.
//
// The functions are not inline: a replica runs with a cold instruction cache, and a message has
// dozens of integers.
#pragma once

#include <bit>
#include <cstdint>

#include "minitx/types.h"

namespace minitx {

constexpr size_t get_varint_size(uint64_t value) {
  return (std::bit_width(value | 1) * 9 + 64) / 64;  // Equals the width over 7, rounded up.
}

// Writes get_varint_size(value) bytes, and returns their end.
char* encode_varint(uint64_t value, char* output);

struct DecodedVarint {
  uint64_t value = 0;
  size_t size = 0;  // 0 if the input is truncated or the value exceeds 64 bits.
};

// Decodes the start of untrusted `input`.
[[gnu::pure]] DecodedVarint decode_varint(ByteView input);

}  // namespace minitx

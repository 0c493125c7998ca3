// LEB128 integers: seven bits per byte, lowest first. Every byte but the last has its top bit set.
//
// Only the case of one byte is inline: a message has dozens of integers, and a replica runs with a
// cold instruction cache.
#pragma once

#include <bit>
#include <cstdint>

#include "minitx/types.h"

namespace minitx {

constexpr size_t get_varint_size(uint64_t value) {
  return (std::bit_width(value | 1) * 9 + 64) / 64;  // Equals the width over 7, rounded up.
}

char* encode_long_varint(uint64_t value, char* output);

// Writes get_varint_size(value) bytes, and returns their end.
inline char* encode_varint(uint64_t value, char* output) {
  if (value >= 0x80) return encode_long_varint(value, output);
  *output = static_cast<char>(value);
  return output + 1;
}

struct DecodedVarint {
  uint64_t value = 0;
  size_t size = 0;  // 0 if the input is truncated or the value exceeds 64 bits.
};

[[gnu::pure]] DecodedVarint decode_long_varint(ByteView input);

// Decodes the start of untrusted `input`.
inline DecodedVarint decode_varint(ByteView input) {
  if (input.empty() || (input.front() & 0x80) != 0) return decode_long_varint(input);
  return {static_cast<uint8_t>(input.front()), 1};
}

}  // namespace minitx

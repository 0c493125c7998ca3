#include "base/varint.h"

#include <cstring>

namespace minitx {

char* encode_long_varint(uint64_t value, char* output) {
  // 4 to 8 bytes need no loop: two stores that may overlap write them.
  if (value >> 21 != 0 && value >> 56 == 0) {
    const size_t size = get_varint_size(value);
    value = (value & 0x000000000fffffff) | (value & 0x00fffffff0000000) << 4;
    value += 3 * (value & 0x0fffc0000fffc000);
    value += value & 0x3f803f803f803f80;
    value |= 0x0080808080808080 >> (64 - 8 * size);
    const auto last_bytes = static_cast<uint32_t>(value >> (8 * size - 32));
    std::memcpy(output, &value, sizeof(last_bytes));
    std::memcpy(output + size - sizeof(last_bytes), &last_bytes, sizeof(last_bytes));
    return output + size;
  }
  for (; value >= 0x80; value >>= 7) *output++ = static_cast<char>(value | 0x80);
  *output = static_cast<char>(value);
  return output + 1;
}

DecodedVarint decode_long_varint(ByteView input) {
  // Up to 8 bytes need no loop, whose end a CPU cannot predict.
  if (uint64_t word = 0; input.size() >= sizeof(word)) {
    std::memcpy(&word, input.data(), sizeof(word));
    if (const uint64_t end_bits = ~word & 0x8080808080808080; end_bits != 0) {
      word &= end_bits ^ (end_bits - 1);
      word = (word & 0x007f007f007f007f) | (word & 0x7f007f007f007f00) >> 1;
      word = (word & 0x00003fff00003fff) | (word & 0x3fff00003fff0000) >> 2;
      word = (word & 0x000000000fffffff) | (word & 0x0fffffff00000000) >> 4;
      return {word, static_cast<size_t>(std::countr_zero(end_bits)) / 8 + 1};
    }
  }
  constexpr size_t kMaxSize = get_varint_size(UINT64_MAX);
  uint64_t value = 0;
  for (size_t index = 0; index < input.size(); ++index) {
    const auto byte = static_cast<uint8_t>(input[index]);
    if (index == kMaxSize - 1 && byte > 1) break;
    value |= uint64_t{byte & 0x7fU} << (7 * index);
    if (byte < 0x80) return {value, index + 1};
  }
  return {};
}

}  // namespace minitx

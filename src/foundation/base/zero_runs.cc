#include "base/zero_runs.h"

#include <bit>
#include <cstring>

#include "base/varint.h"

namespace minitx {
namespace {

constexpr size_t kWordBytes = sizeof(uint64_t);
constexpr size_t kMaxLengthBytes = 3;
static_assert(kMaxPackedInputBytes < size_t{1} << (7 * kMaxLengthBytes));

uint64_t load_word(ByteView input, size_t position) {
  uint64_t word = 0;
  std::memcpy(&word, input.data() + position, kWordBytes);
  return word;
}

// Returns the position of the first nonzero byte from `position` on, or input.size().
size_t find_run_end(ByteView input, size_t position) {
  while (position + 4 * kWordBytes <= input.size() &&
         (load_word(input, position) | load_word(input, position + kWordBytes) |
          load_word(input, position + 2 * kWordBytes) |
          load_word(input, position + 3 * kWordBytes)) == 0) {
    position += 4 * kWordBytes;
  }
  for (; position + kWordBytes <= input.size(); position += kWordBytes) {
    if (const uint64_t word = load_word(input, position)) {
      return position + std::countr_zero(word) / 8;
    }
  }
  while (position < input.size() && input[position] == 0) ++position;
  return position;
}

// Returns the start of the first run from `position` on that contains an aligned zero word, or
// input.size(). Precondition: the byte at `position`, if any, is not zero.
size_t find_run_start(ByteView input, size_t position) {
  position = (position + kWordBytes - 1) / kWordBytes * kWordBytes;
  for (; position + kWordBytes <= input.size(); position += kWordBytes) {
    if (load_word(input, position) != 0) continue;
    return position == 0 ? 0
                         : position - std::countl_zero(load_word(input, position - kWordBytes)) / 8;
  }
  return input.size();
}

bool read_length(ByteView& input, size_t& length) {
  length = 0;
  for (size_t index = 0; index < kMaxLengthBytes && index < input.size(); ++index) {
    const auto byte = static_cast<uint8_t>(input[index]);
    length |= size_t{byte & 0x7fU} << (7 * index);
    if (byte >= 0x80) continue;
    input.remove_prefix(index + 1);
    return true;
  }
  return false;
}

}  // namespace

ByteView pack_zero_runs(ByteView input, char* output) {
  if (input.size() < 2 * kWordBytes || input.size() > kMaxPackedInputBytes) return input;
  char* end = output;
  for (size_t position = 0; position < input.size();) {
    const size_t literal_start = find_run_end(input, position);
    const size_t literal_count = find_run_start(input, literal_start) - literal_start;
    if (end - output + 2 * kMaxLengthBytes + literal_count >= input.size()) return input;
    end = encode_varint(literal_count, encode_varint(literal_start - position, end));
    if (literal_count > 0) std::memcpy(end, input.data() + literal_start, literal_count);
    end += literal_count;
    position = literal_start + literal_count;
  }
  return {output, end};
}

bool unpack_zero_runs(ByteView packed, size_t length, Bytes& output) {
  if (length > kMaxPackedInputBytes) return false;
  output.assign(length, '\0');
  size_t position = 0;
  while (!packed.empty()) {
    size_t zero_count = 0;
    size_t literal_count = 0;
    if (!read_length(packed, zero_count) || !read_length(packed, literal_count) ||
        literal_count > packed.size() || zero_count + literal_count > length - position) {
      return false;
    }
    position += zero_count;
    position += packed.copy(output.data() + position, literal_count);
    packed.remove_prefix(literal_count);
  }
  return position == length;
}

}  // namespace minitx

// One item of a Prepare, and its dense encoding.
#pragma once

#include "base/codec.h"
#include "minitx/minitransaction.h"

namespace minitx {

// The encoding starts with a tag byte: the kind in its low 3 bits, and the flags below. Then follow
// the offset in 4 or 8 bytes, the length and the operand as varints, the data and the mask. The
// last two have `length` bytes, unless the tag has kIrregularKind: then the kind, the size of the
// data and the size of the mask precede them, as varints.
struct PrepareItem {
  ItemKind kind = ItemKind::kRead;
  uint64_t offset = 0;
  uint32_t length = 0;
  uint64_t operand = 0;
  ByteView data;
  ByteView mask;
  MINITX_FIELDS(kind, offset, length, operand, data, mask)

  template <typename Sink>
  void write_dense(Sink& sink) const {
    const auto kind_value = static_cast<uint8_t>(kind);
    const bool is_regular = kind_value < kIrregularKind &&
                            (data.empty() || data.size() == length) &&
                            (mask.empty() || mask.size() == length);
    const uint8_t tag =
        (is_regular ? kind_value : kIrregularKind) | (offset > UINT32_MAX ? kHasLongOffset : 0) |
        (length != kDefaultLength ? kHasLength : 0) | (operand != 0 ? kHasOperand : 0) |
        (data.empty() ? 0 : kHasData) | (mask.empty() ? 0 : kHasMask);
    sink.write_bytes(&tag, sizeof(tag));
    if (offset > UINT32_MAX) {
      sink.write_bytes(&offset, sizeof(uint64_t));
    } else {
      sink.write_bytes(&offset, sizeof(uint32_t));
    }
    if (length != kDefaultLength) sink.write_varint(length);
    if (operand != 0) sink.write_varint(operand);
    if (!is_regular) {
      for (const size_t value : {size_t{kind_value}, data.size(), mask.size()})
        sink.write_varint(value);
    }
    write_string(data, sink);
    write_string(mask, sink);
  }

  // Removes one item from the start of untrusted `input`. Returns false if that is malformed.
  bool read_dense(ByteView& input) {
    if (input.size() < 1 + sizeof(uint32_t)) return false;
    const auto tag = static_cast<uint8_t>(input.front());
    input.remove_prefix(1);
    offset = take_uint32(input);
    if ((tag & kHasLongOffset) != 0) {
      if (input.size() < sizeof(uint32_t)) return false;
      offset |= uint64_t{take_uint32(input)} << 32;
    }
    length = kDefaultLength;
    operand = 0;
    if ((tag & kHasLength) != 0 && !read_integer(input, length)) return false;
    if ((tag & kHasOperand) != 0 && !read_integer(input, operand)) return false;
    uint8_t kind_value = tag & kIrregularKind;
    uint32_t data_bytes = (tag & kHasData) != 0 ? length : 0;
    uint32_t mask_bytes = (tag & kHasMask) != 0 ? length : 0;
    if (kind_value == kIrregularKind &&
        !(read_integer(input, kind_value) && read_integer(input, data_bytes) &&
          read_integer(input, mask_bytes))) {
      return false;
    }
    if (size_t{data_bytes} + mask_bytes > input.size()) return false;
    kind = static_cast<ItemKind>(kind_value);
    data = {input.data(), data_bytes};
    mask = {input.data() + data_bytes, mask_bytes};
    input.remove_prefix(size_t{data_bytes} + mask_bytes);
    return true;
  }

 private:
  static constexpr uint8_t kIrregularKind = 7;
  static constexpr uint8_t kHasLongOffset = 1 << 3;
  static constexpr uint8_t kHasLength = 1 << 4;
  static constexpr uint8_t kHasOperand = 1 << 5;
  static constexpr uint8_t kHasData = 1 << 6;
  static constexpr uint8_t kHasMask = 1 << 7;
  static constexpr uint32_t kDefaultLength = 8;

  template <typename Sink>
  static void write_string(ByteView bytes, Sink& sink) {
    // A copy of a constant size needs no call.
    if (bytes.size() == kDefaultLength) return sink.write_bytes(bytes.data(), kDefaultLength);
    if (!bytes.empty()) sink.write_bytes(bytes.data(), bytes.size());
  }

  static uint32_t take_uint32(ByteView& input) {
    uint32_t value = 0;
    std::memcpy(&value, input.data(), sizeof(value));
    input.remove_prefix(sizeof(value));
    return value;
  }

  template <typename Integer>
  static bool read_integer(ByteView& input, Integer& value) {
    const DecodedVarint varint = decode_varint(input);
    input.remove_prefix(varint.size);
    value = static_cast<Integer>(varint.value);
    return varint.size != 0 && value == varint.value;
  }
};

}  // namespace minitx

#include "fuzz/edit_script.h"

#include <algorithm>

namespace minitx {

uint64_t Edit::compute_integer(uint64_t current) const {
  const uint64_t power_of_two = uint64_t{1} << (value % 64);
  switch (value_kind % 7) {
    case 0:
      return value % 9;
    case 1:
      return current + 1 + value % 8;
    case 2:
      return current - 1 - value % 8;
    case 3:
      return current ^ power_of_two;
    case 4:
      return power_of_two - value / 64 % 9;
    case 5:
      return ~(value % 9);
    default:
      return value;
  }
}

std::vector<Edit> parse_edits(const uint8_t* data, size_t size) {
  Decoder decoder({reinterpret_cast<const char*>(data), size});
  std::vector<Edit> edits;
  for (Edit edit; decoder.read(edit);) edits.push_back(edit);
  return edits;
}

void edit_bytes(const Edit& edit, Bytes& data) {
  if (data.empty()) return;
  const size_t offset = edit.position % data.size();
  const size_t width = std::min(size_t{1} << (edit.value_kind / 64), data.size() - offset);
  uint64_t integer = 0;
  std::memcpy(&integer, &data[offset], width);
  integer = edit.compute_integer(integer);
  std::memcpy(&data[offset], &integer, width);
}

const Bytes& FieldEditor::edit_string(ByteView value) {
  constexpr size_t kMaxStringBytes = 8192;
  string_ = value;
  if (edit_.operation < 128 && !value.empty()) {
    Edit byte_edit = edit_;
    byte_edit.position = edit_.value >> 48;
    edit_bytes(byte_edit, string_);
  } else {
    string_.resize(edit_.compute_integer(value.size()) % kMaxStringBytes, 1);
  }
  return string_;
}

}  // namespace minitx

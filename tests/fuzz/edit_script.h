// The input of most fuzzers: a list of edits to valid data that the product's own code generated.
// The empty input is the valid run, so no seed corpus is needed.
#pragma once

#include <functional>
#include <vector>

#include "base/codec.h"

namespace minitx {

struct Edit {
  // Select the message, record or file block.
  uint8_t group = 0;
  uint8_t occurrence = 0;
  uint8_t operation = 0;
  uint16_t position = 0;  // Selects the field or byte.
  uint8_t value_kind = 0;
  uint64_t value = 0;
  MINITX_FIELDS(group, occurrence, operation, position, value_kind, value)

  // Returns the replacement of `current`, usually a nearby or a boundary value.
  uint64_t compute_integer(uint64_t current) const;
};

std::vector<Edit> parse_edits(const uint8_t* data, size_t size);

// Changes an integer of up to 8 bytes at any offset of `data`.
void edit_bytes(const Edit& edit, Bytes& data);

// Changes one scalar, or the length of one sequence, at any depth of a MINITX_FIELDS struct.
class FieldEditor {
 public:
  // A trusted source's durations stay below 2^56 ns, so that sums of a few do not overflow.
  FieldEditor(const Edit& edit, bool is_trusted) : edit_(edit), is_trusted_(is_trusted) {}

  // Returns false, and leaves `data` unchanged, if it does not encode one of each of Values.
  template <typename... Values>
  bool edit_encoding(Bytes& data) {
    return std::apply(
        [&](Values... values) {
          Decoder decoder(data);
          if (!(decoder.read(values) && ...) || !decoder.get_remainder().empty()) return false;
          actions_.clear();
          (collect_actions(values), ...);
          if (!actions_.empty()) actions_[edit_.position % actions_.size()]();
          data = encode(values...);
          return true;
        },
        std::tuple<Values...>());
  }

 private:
  static constexpr size_t kMaxSequenceLength = 80;

  template <typename T>
  void collect_actions(T& value) {
    if constexpr (codec::Scalar<T>) {
      actions_.emplace_back([this, &value] { edit_scalar(value); });
    } else if constexpr (codec::Struct<T>) {
      std::apply([this](auto&... fields) { (this->collect_actions(fields), ...); },
                 value.get_fields());
    } else if constexpr (codec::ByteString<T>) {
      actions_.emplace_back([this, &value] { value = edit_string(value); });
    } else {
      actions_.emplace_back([this, &value] {
        const auto element = value.empty() ? typename T::value_type{} : value.back();
        value.resize(edit_.compute_integer(value.size()) % kMaxSequenceLength, element);
      });
      for (auto& element : value) collect_actions(element);
    }
  }

  template <typename T>
  void edit_scalar(T& value) const {
    uint64_t bits = 0;
    std::memcpy(&bits, &value, sizeof(T));
    bits = edit_.compute_integer(bits);
    if constexpr (std::is_same_v<T, bool>) {
      bits = value ? 0 : 1;
    } else if constexpr (std::is_class_v<T>) {
      if (is_trusted_) bits = static_cast<int64_t>(bits) % (int64_t{1} << 56);
    }
    std::memcpy(static_cast<void*>(&value), &bits, sizeof(T));
  }

  const Bytes& edit_string(ByteView value);

  const Edit& edit_;
  const bool is_trusted_;
  std::vector<std::function<void()>> actions_;
  Bytes string_;  // An edited ByteView points here.
};

}  // namespace minitx

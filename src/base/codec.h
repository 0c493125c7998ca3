// The binary encoding of messages, log records and snapshots.
//
// Integers, enums, durations and time points are fixed-width little-endian. Byte strings and
// sequences have a 32-bit length prefix. A struct is the concatenation of the fields that it lists
// in MINITX_FIELDS. A decoded ByteView points into the input.
#pragma once

#include <bit>
#include <chrono>
#include <cstring>
#include <optional>
#include <tuple>
#include <type_traits>

#include "minitx/types.h"

#define MINITX_FIELDS(...)                            \
  auto get_fields() { return std::tie(__VA_ARGS__); } \
  auto get_fields() const { return std::tie(__VA_ARGS__); }

namespace minitx {

static_assert(std::endian::native == std::endian::little);

namespace codec {

template <typename T>
concept Scalar = std::is_arithmetic_v<T> || std::is_enum_v<T> || std::is_same_v<T, Duration> ||
    requires(T value) {
  value.time_since_epoch();
};
template <typename T>
concept ByteString = std::is_same_v<T, Bytes> || std::is_same_v<T, ByteView>;
template <typename T>
concept Struct = requires(T value) {
  value.get_fields();
};

// Calls `sink(data, size)` for each consecutive piece of the encoding of `value`.
template <typename T, typename Sink>
inline void visit_pieces(const T& value, Sink& sink) {
  if constexpr (Scalar<T>) {
    sink(&value, sizeof(T));
  } else if constexpr (Struct<T>) {
    std::apply([&](const auto&... fields) { (visit_pieces(fields, sink), ...); },
               value.get_fields());
  } else {
    visit_pieces(static_cast<uint32_t>(value.size()), sink);
    if constexpr (ByteString<T>) {
      if (!value.empty()) sink(value.data(), value.size());
    } else {
      for (const auto& element : value) visit_pieces(element, sink);
    }
  }
}

}  // namespace codec

template <typename... Values>
[[gnu::flatten]] size_t get_encoded_size(const Values&... values) {
  size_t total_size = 0;
  auto sink = [&](const void*, size_t size) { total_size += size; };
  (codec::visit_pieces(values, sink), ...);
  return total_size;
}

// Precondition: `output` has get_encoded_size(values...) bytes.
// Flattened, so that `output` stays in a register: in memory, every stored byte could alias it.
template <typename... Values>
[[gnu::flatten]] void encode_to(char* output, const Values&... values) {
  auto sink = [&](const void* data, size_t size) {
    std::memcpy(output, data, size);
    output += size;
  };
  (codec::visit_pieces(values, sink), ...);
}

template <typename... Values>
Bytes encode(const Values&... values) {
  Bytes output(get_encoded_size(values...), '\0');
  encode_to(output.data(), values...);
  return output;
}

// Reads values from untrusted input. Enum values are not checked against their enumerators.
class Decoder {
 public:
  explicit Decoder(ByteView input) : input_(input) {}

  // Returns false if the input is malformed. Reuses the capacity of the sequences in `value`.
  template <typename T>
  [[nodiscard]] bool read(T& value) {
    if constexpr (std::is_same_v<T, bool>) {
      uint8_t byte = 0;
      if (!read(byte)) return false;
      value = byte != 0;
      return true;
    } else if constexpr (codec::Scalar<T>) {
      if (input_.size() < sizeof(T)) return false;
      std::memcpy(static_cast<void*>(&value), input_.data(), sizeof(T));
      input_.remove_prefix(sizeof(T));
      return true;
    } else if constexpr (codec::Struct<T>) {
      return std::apply([&](auto&... fields) { return (read(fields) && ...); }, value.get_fields());
    } else {
      uint32_t count = 0;
      if (!read(count)) return false;
      if constexpr (codec::ByteString<T>) {
        if (count > input_.size()) return false;
        value = input_.substr(0, count);
        input_.remove_prefix(count);
        return true;
      } else {
        // The minimum element size bounds the allocation by a multiple of the input size.
        if (count > input_.size() / get_encoded_size(typename T::value_type{})) return false;
        value.resize(count);
        for (auto& element : value) {
          if (!read(element)) return false;
        }
        return true;
      }
    }
  }

  ByteView get_remainder() const { return input_; }

 private:
  ByteView input_;
};

// Returns false unless `input` is exactly the encoding of one value.
// Flattened for the same reason as encode_to.
template <typename T>
[[nodiscard, gnu::flatten]] bool decode_into(ByteView input, T& value) {
  Decoder decoder(input);
  return decoder.read(value) && decoder.get_remainder().empty();
}

template <typename T>
std::optional<T> decode(ByteView input) {
  T value{};
  if (!decode_into(input, value)) return std::nullopt;
  return value;
}

}  // namespace minitx

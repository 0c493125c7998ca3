// The two binary encodings of messages, log records and snapshots. The outermost struct selects one
// for everything in it. A decoded ByteView points into the input.
//
// Fixed, for MINITX_FIELDS and for values outside a struct: integers, enums, durations and time
// points are fixed-width little-endian. Byte strings and sequences have a 32-bit length prefix. A
// struct is the concatenation of its fields, unless it has the methods write_fixed and read_fixed.
//
// Compact, for MINITX_COMPACT_FIELDS: lengths and scalars are LEB128 varints, in zigzag form if
// signed. A uint64_t is its low 44 bits, shifted left over a flag, and then its high 20 bits if the
// flag is set, so that an LSN or a token is short too. A struct is a varint with one bit per field,
// and the fields whose bit is set. The others are zero or empty, and a bool is only its bit. A
// field that is added at the end therefore leaves stored encodings valid. In a sequence, each
// scalar element or scalar field of an element is XORed with its counterpart in the previous
// element. An element type may instead define its own dense encoding; see DenseElement.
#pragma once

#include <bit>
#include <chrono>
#include <cstring>
#include <optional>
#include <span>
#include <tuple>
#include <type_traits>
#include <utility>

#include "base/lsn.h"
#include "base/varint.h"
#include "minitx/types.h"

#define MINITX_FIELDS(...)                            \
  auto get_fields() { return std::tie(__VA_ARGS__); } \
  auto get_fields() const { return std::tie(__VA_ARGS__); }
#define MINITX_COMPACT_FIELDS(...)         \
  static constexpr bool kIsCompact = true; \
  MINITX_FIELDS(__VA_ARGS__)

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

template <typename T>
concept CompactStruct = T::kIsCompact;

// A sequence of these is a varint 0, the element count, and what `write_dense` writes for each.
// The decoder also accepts the ordinary form, which earlier releases have stored. The sequence must
// be a field of a struct, where the ordinary form never starts with 0.
template <typename T>
concept DenseElement = requires(T element, ByteView input) {
  element.read_dense(input);
};

// A byte string that is given in parts. Only for the compact encoder.
using ByteParts = std::span<const ByteView>;

// One byte of compact input can describe a whole struct, so the input size alone does not bound the
// memory of a decoded sequence. Every valid message and record has fewer structs in a sequence.
inline constexpr size_t kMaxCompactStructCount = size_t{1} << 18;
static_assert(kMaxCompactStructCount >= 2 * (kMaxItemCount + kMaxAllocatedBitCount));

// The encoders abort the process instead of writing a `length` that the decoder would refuse or
// misread. A stored value would otherwise replace readable data by unreadable data.
[[noreturn]] void fail_length_check(size_t length, size_t max_length);
inline void check_length(size_t length, size_t max_length = UINT32_MAX) {
  if (length > max_length) fail_length_check(length, max_length);
}

// The two sinks of the encoders.
struct SizeCounter {
  void write_bytes(const void* /*data*/, size_t byte_count) { size += byte_count; }
  void write_varint(uint64_t value) { size += get_varint_size(value); }
  size_t size = 0;
};
struct BufferWriter {
  void write_bytes(const void* data, size_t byte_count) {
    std::memcpy(output, data, byte_count);
    output += byte_count;
  }
  void write_varint(uint64_t value) { output = encode_varint(value, output); }
  char* output;
};

// Returns the integer that represents a scalar.
template <Scalar T>
constexpr auto get_integer(T value) {
  if constexpr (std::is_enum_v<T>) {
    return static_cast<std::underlying_type_t<T>>(value);
  } else if constexpr (std::is_integral_v<T>) {
    return value;
  } else if constexpr (std::is_same_v<T, Duration>) {
    return value.count();
  } else {
    return value.time_since_epoch().count();
  }
}

// Returns the XOR of two scalars, and otherwise a reference to `value`.
template <typename T>
decltype(auto) get_difference(const T& value, const T& previous) {
  if constexpr (Scalar<T>) {
    using Integer = decltype(get_integer(value));
    return std::bit_cast<T>(static_cast<Integer>(get_integer(value) ^ get_integer(previous)));
  } else {
    return value;
  }
}

// Calls `visitor` with a sequence of indexes, one for each field of T.
template <Struct T, typename Visitor>
auto visit_field_indexes(Visitor visitor) {
  return visitor(
      std::make_index_sequence<std::tuple_size_v<decltype(std::declval<T>().get_fields())>>());
}

// Returns whether the compact encoding of a struct includes a field with `value`.
template <typename T>
inline bool is_present(const T& value) {
  if constexpr (Scalar<T>) {
    return get_integer(value) != 0;
  } else if constexpr (Struct<T>) {
    return std::apply([](const auto&... fields) { return (is_present(fields) || ...); },
                      value.get_fields());
  } else {
    return !value.empty();
  }
}

template <typename T, typename Sink>
inline void write_compact(const T& value, Sink& sink);

template <typename Sink, typename... Fields>
inline void write_fields(Sink& sink, const Fields&... fields) {
  uint64_t presence_bits = 0;
  [[maybe_unused]] int index = 0;
  ((presence_bits |= uint64_t{is_present(fields)} << index++), ...);
  sink.write_varint(presence_bits);
  [[maybe_unused]] const auto write_field = [&]<typename Field>(const Field& field) {
    if constexpr (!std::is_same_v<Field, bool>) {
      if (is_present(field)) write_compact(field, sink);
    }
  };
  (write_field(fields), ...);
}

template <typename T, typename Sink>
inline void write_difference(const T& element, const T& previous, Sink& sink) {
  if constexpr (Struct<T>) {
    visit_field_indexes<T>([&]<size_t... Indexes>(std::index_sequence<Indexes...>) {
      write_fields(sink, get_difference(std::get<Indexes>(element.get_fields()),
                                        std::get<Indexes>(previous.get_fields()))...);
    });
  } else {
    write_compact(get_difference(element, previous), sink);
  }
}

// The inverse of write_difference for a decoded `element`.
template <typename T>
inline void apply_difference(T& element, const T& previous) {
  const auto restore_value = []<typename Value>(Value& value, const Value& previous_value) {
    if constexpr (Scalar<Value>) value = get_difference(value, previous_value);
  };
  if constexpr (Struct<T>) {
    visit_field_indexes<T>([&]<size_t... Indexes>(std::index_sequence<Indexes...>) {
      (restore_value(std::get<Indexes>(element.get_fields()),
                     std::get<Indexes>(previous.get_fields())),
       ...);
    });
  } else {
    restore_value(element, previous);
  }
}

template <typename T, typename Sink>
inline void write_compact(const T& value, Sink& sink) {
  if constexpr (std::is_same_v<T, uint64_t>) {
    const uint64_t high_bits = value >> kLsnIndexBits;
    sink.write_varint((value & kMaxLsnIndex) << 1 | uint64_t{high_bits != 0});
    if (high_bits != 0) sink.write_varint(high_bits);
  } else if constexpr (Scalar<T>) {
    const auto integer = get_integer(value);
    if constexpr (std::is_signed_v<decltype(integer)>) {
      sink.write_varint(static_cast<uint64_t>(integer) << 1 ^ (integer < 0 ? ~uint64_t{0} : 0));
    } else {
      sink.write_varint(integer);
    }
  } else if constexpr (Struct<T>) {
    std::apply([&](const auto&... fields) { write_fields(sink, fields...); }, value.get_fields());
  } else if constexpr (std::is_same_v<T, ByteParts>) {
    size_t total_bytes = 0;
    for (const ByteView part : value) total_bytes += part.size();
    check_length(total_bytes);
    sink.write_varint(total_bytes);
    for (const ByteView part : value) {
      if (!part.empty()) sink.write_bytes(part.data(), part.size());
    }
  } else {
    check_length(value.size(),
                 Scalar<typename T::value_type> ? UINT32_MAX : kMaxCompactStructCount);
    if constexpr (DenseElement<typename T::value_type>) sink.write_varint(0);
    sink.write_varint(value.size());
    if constexpr (ByteString<T>) {
      if (!value.empty()) sink.write_bytes(value.data(), value.size());
    } else if constexpr (DenseElement<typename T::value_type>) {
      for (const auto& element : value) element.write_dense(sink);
    } else {
      if (!value.empty()) write_compact(value[0], sink);
      for (size_t index = 1; index < value.size(); ++index) {
        write_difference(value[index], value[index - 1], sink);
      }
    }
  }
}

template <typename T, typename Sink>
inline void write_fixed(const T& value, Sink& sink) {
  if constexpr (Scalar<T>) {
    sink.write_bytes(&value, sizeof(T));
  } else if constexpr (requires { value.write_fixed(sink); }) {
    value.write_fixed(sink);
  } else if constexpr (Struct<T>) {
    std::apply([&](const auto&... fields) { (write_fixed(fields, sink), ...); },
               value.get_fields());
  } else {
    check_length(value.size());
    write_fixed(static_cast<uint32_t>(value.size()), sink);
    if constexpr (ByteString<T>) {
      if (!value.empty()) sink.write_bytes(value.data(), value.size());
    } else {
      for (const auto& element : value) write_fixed(element, sink);
    }
  }
}

template <typename T, typename Sink>
inline void write_value(const T& value, Sink& sink) {
  if constexpr (CompactStruct<T>) {
    write_compact(value, sink);
  } else {
    write_fixed(value, sink);
  }
}

// Returns an upper bound on the size of either encoding of `value`.
template <typename T>
inline size_t get_size_bound(const T& value) {
  constexpr size_t kMaxScalarBytes = get_varint_size(UINT64_MAX);
  if constexpr (Scalar<T>) {
    return kMaxScalarBytes;
  } else if constexpr (requires(SizeCounter counter) { value.write_fixed(counter); }) {
    SizeCounter counter;
    write_fixed(value, counter);
    write_compact(value, counter);
    return counter.size;
  } else if constexpr (Struct<T>) {
    return std::apply(
        [](const auto&... fields) { return (kMaxScalarBytes + ... + get_size_bound(fields)); },
        value.get_fields());
  } else if constexpr (ByteString<T>) {
    return kMaxScalarBytes + value.size();
  } else {
    size_t size = kMaxScalarBytes;
    for (const auto& element : value) size += get_size_bound(element);
    return size;
  }
}

}  // namespace codec

// Returns at least get_encoded_size(values...), and is much faster, since it reads no scalar.
template <typename... Values>
size_t get_max_encoded_size(const Values&... values) {
  return (codec::get_size_bound(values) + ...);
}

template <typename... Values>
[[gnu::flatten]] size_t get_encoded_size(const Values&... values) {
  codec::SizeCounter counter;
  (codec::write_value(values, counter), ...);
  return counter.size;
}

// Returns the end of the encoding. Precondition: `output` has get_encoded_size(values...) bytes.
// Flattened, so that `output` stays in a register: in memory, every stored byte could alias it.
template <typename... Values>
// NOLINTNEXTLINE(readability-non-const-parameter): `writer` writes through `output`.
[[gnu::flatten]] char* encode_to(char* output, const Values&... values) {
  codec::BufferWriter writer{output};
  (codec::write_value(values, writer), ...);
  return writer.output;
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
    if constexpr (codec::CompactStruct<T>) {
      return read_compact(value);
    } else {
      return read_fixed(value);
    }
  }

  // Like read, but in the fixed encoding even if T is compact.
  template <typename T>
  [[nodiscard]] bool read_fixed(T& value) {
    if constexpr (std::is_same_v<T, bool>) {
      uint8_t byte = 0;
      if (!read_fixed(byte)) return false;
      value = byte != 0;
      return true;
    } else if constexpr (codec::Scalar<T>) {
      if (input_.size() < sizeof(T)) return false;
      std::memcpy(static_cast<void*>(&value), input_.data(), sizeof(T));
      input_.remove_prefix(sizeof(T));
      return true;
    } else if constexpr (requires { value.read_fixed(*this); }) {
      return value.read_fixed(*this);
    } else if constexpr (codec::Struct<T>) {
      return std::apply([&](auto&... fields) { return (read_fixed(fields) && ...); },
                        value.get_fields());
    } else {
      uint32_t count = 0;
      if (!read_fixed(count)) return false;
      if constexpr (codec::ByteString<T>) {
        return read_bytes(count, value);
      } else {
        // The minimum element size bounds the allocation by a multiple of the input size.
        codec::SizeCounter min_element;
        codec::write_fixed(typename T::value_type{}, min_element);
        if (count > input_.size() / min_element.size) return false;
        value.resize(count);
        for (auto& element : value) {
          if (!read_fixed(element)) return false;
        }
        return true;
      }
    }
  }

  ByteView get_remainder() const { return input_; }

 private:
  template <typename T>
  bool read_bytes(uint64_t byte_count, T& value) {
    if (byte_count > input_.size()) return false;
    value = ByteView(input_.data(), byte_count);
    input_.remove_prefix(byte_count);
    return true;
  }

  // Fails if the varint has more than `bit_count` bits.
  bool read_varint(int bit_count, uint64_t& value) {
    const DecodedVarint varint = decode_varint(input_);
    input_.remove_prefix(varint.size);
    value = varint.value;
    return varint.size != 0 && (bit_count == 64 || value >> bit_count == 0);
  }

  template <typename T>
  bool read_compact(T& value) {
    uint64_t varint = 0;
    if constexpr (std::is_same_v<T, uint64_t>) {
      uint64_t high_bits = 0;
      if (!read_varint(kLsnIndexBits + 1, varint)) return false;
      if ((varint & 1) != 0 && !read_varint(64 - kLsnIndexBits, high_bits)) return false;
      value = high_bits << kLsnIndexBits | varint >> 1;
      return true;
    } else if constexpr (codec::Scalar<T>) {
      static_assert(!std::is_same_v<T, bool>, "a bool must be a field of a struct");
      using Integer = decltype(codec::get_integer(value));
      if (!read_varint(8 * sizeof(T), varint)) return false;
      if constexpr (std::is_signed_v<Integer>) varint = varint >> 1 ^ -(varint & 1);
      value = std::bit_cast<T>(static_cast<Integer>(varint));
      return true;
    } else if constexpr (codec::Struct<T>) {
      return std::apply(
          [&](auto&... fields) {
            [[maybe_unused]] int index = 0;
            return read_varint(sizeof...(fields), varint) &&
                   (read_field((varint >> index++ & 1) != 0, fields) && ...);
          },
          value.get_fields());
    } else if constexpr (codec::ByteString<T>) {
      return read_varint(32, varint) && read_bytes(varint, value);
    } else {
      if (!read_varint(32, varint) || varint > input_.size()) return false;
      if constexpr (codec::DenseElement<typename T::value_type>) {
        if (varint == 0) return read_dense_sequence(value);
      }
      if (!codec::Scalar<typename T::value_type> && varint > codec::kMaxCompactStructCount) {
        return false;
      }
      value.resize(varint);
      auto* const elements = value.data();
      for (size_t index = 0; index < varint; ++index) {
        if (!read_compact(elements[index])) return false;
        if (index > 0) codec::apply_difference(elements[index], elements[index - 1]);
      }
      return true;
    }
  }

  template <typename T>
  bool read_dense_sequence(T& value) {
    uint64_t count = 0;
    if (!read_varint(32, count) || count > std::min(input_.size(), codec::kMaxCompactStructCount)) {
      return false;
    }
    value.resize(count);
    for (auto& element : value) {
      if (!element.read_dense(input_)) return false;
    }
    return true;
  }

  template <typename T>
  bool read_field(bool is_present, T& field) {
    if constexpr (std::is_same_v<T, bool>) {
      field = is_present;
    } else {
      if (is_present) return read_compact(field);
      clear_field(field);
    }
    return true;
  }

  template <typename T>
  void clear_field(T& field) const {
    if constexpr (codec::Scalar<T>) {
      field = T{};
    } else if constexpr (codec::Struct<T>) {
      std::apply([this](auto&... fields) { (this->clear_field(fields), ...); }, field.get_fields());
    } else if constexpr (std::is_same_v<T, ByteView>) {
      field = {input_.data(), 0};
    } else {
      field.resize(0);  // InlinedVector::clear would free the capacity.
    }
  }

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

#include "cli/item_parser.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <iomanip>
#include <map>
#include <sstream>

#include "base/codec.h"
#include "base/errors.h"
#include "config/files.h"
#include "config/units.h"

namespace minitx::cli {
namespace {

struct ItemSyntax {
  ItemKind kind;
  const char* usage;
};

const std::map<std::string, ItemSyntax> kItemSyntaxes = {
    {"compare", {ItemKind::kCompare, "DATA [mask=DATA]"}},
    {"read", {ItemKind::kRead, "LENGTH"}},
    {"write", {ItemKind::kWrite, "DATA [mask=DATA] [reference=FIELD:N,...]..."}},
    {"add", {ItemKind::kAdd, "DELTA"}},
    {"maximize", {ItemKind::kMaximize, "VALUE"}},
    {"allocate", {ItemKind::kAllocate, "LENGTH [count=N]"}}};
// The kind, the node id, the offset and the operand.
constexpr size_t kRequiredWordCount = 4;

struct ItemOptions {
  Bytes mask;
  uint64_t count = 1;
  std::vector<AllocationReference> references;
};

std::pair<std::string, std::string> split_pair(const std::string& text, char separator) {
  return absl::StrSplit(text, absl::MaxSplits(separator, 1));
}

template <typename Integer>
Status assign_number(const std::string& text, std::string_view name, Integer& target) {
  MINITX_ASSIGN_OR_RETURN(target, parse_number(text, name, std::numeric_limits<Integer>::max()));
  return {};
}

template <typename Integer>
StatusOr<Bytes> encode_number(const std::string& text, std::string_view name) {
  Integer value = 0;
  MINITX_RETURN_IF_ERROR(assign_number(text, name, value));
  return encode(value);
}

StatusOr<Bytes> decode_hex(const std::string& digits) {
  if (digits.size() % 2 == 0 && std::all_of(digits.begin(), digits.end(), absl::ascii_isxdigit)) {
    return absl::HexStringToBytes(digits);
  }
  return make_error(StatusCode::kInvalidArgument,
                    "invalid data \"hex:{}\": expected pairs of hexadecimal digits", digits);
}

StatusOr<AllocationReference> parse_reference(const std::string& text) {
  AllocationReference reference;
  const std::vector<std::string> fields = absl::StrSplit(text, ',');
  for (const std::string& field : fields) {
    const auto [name, value] = split_pair(field, ':');
    MINITX_RETURN_IF_ERROR(
        name == "allocate" ? assign_number(value, name, reference.allocate_index)
        : name == "result" ? assign_number(value, name, reference.result_index)
        : name == "offset" ? assign_number(value, name, reference.data_offset)
        : name == "width"  ? assign_number(value, name, reference.width)
        : name == "base"   ? assign_number(value, name, reference.base)
        : name == "scale"  ? assign_number(value, name, reference.scale)
                           : make_error(StatusCode::kInvalidArgument,
                                        "unknown reference field \"{}\": expected allocate, result, "
                                         "offset, width, base or scale",
                                        name));
  }
  return reference;
}

StatusOr<ReadPointer> parse_pointer(const std::string& text) {
  ReadPointer pointer;
  const std::vector<std::string> fields = absl::StrSplit(text, ',');
  for (const std::string& field : fields) {
    const auto [name, value] = split_pair(field, ':');
    MINITX_RETURN_IF_ERROR(
        name == "read"     ? assign_number(value, name, pointer.read_index)
        : name == "offset" ? assign_number(value, name, pointer.data_offset)
        : name == "mask"   ? assign_number(value, name, pointer.mask)
        : name == "base"   ? assign_number(value, name, pointer.base)
        : name == "scale"
            ? assign_number(value, name, pointer.scale)
            : make_error(StatusCode::kInvalidArgument,
                         "unknown pointer field \"{}\": expected read, offset, mask, base or scale",
                         name));
  }
  return pointer;
}

// The only kind of item without an offset.
Status append_indirect_read(const std::vector<std::string>& words, Minitransaction& transaction) {
  const auto is_pointer = [](const std::string& word) { return word.starts_with("pointer="); };
  if (words.size() < 4 || !std::all_of(words.begin() + 3, words.end(), is_pointer)) {
    return {StatusCode::kInvalidArgument,
            "expected \"read-indirect NODE LENGTH pointer=FIELD:N,... [pointer=...]\", quoted as "
            "one argument"};
  }
  MINITX_ASSIGN_OR_RETURN(const NodeId node_id, parse_number(words[1], "node_id", UINT32_MAX));
  MINITX_ASSIGN_OR_RETURN(const uint64_t length, parse_number(words[2], "length"));
  std::vector<ReadPointer> pointers;
  for (const std::string& word : std::span(words).subspan(3)) {
    MINITX_ASSIGN_OR_RETURN(pointers.emplace_back(), parse_pointer(split_pair(word, '=').second));
  }
  transaction.read_indirect(node_id, pointers, length);
  return {};
}

Status parse_item_option(const std::string& word, const ItemSyntax& syntax, ItemOptions& options) {
  const auto [name, value] = split_pair(word, '=');
  if (name == "mask" && (syntax.kind == ItemKind::kCompare || syntax.kind == ItemKind::kWrite)) {
    MINITX_ASSIGN_OR_RETURN(options.mask, parse_data(value));
    return options.mask.empty() ? Status(StatusCode::kInvalidArgument, "the mask is empty")
                                : Status();
  }
  if (name == "reference" && syntax.kind == ItemKind::kWrite) {
    MINITX_ASSIGN_OR_RETURN(options.references.emplace_back(), parse_reference(value));
    return {};
  }
  if (name == "count" && syntax.kind == ItemKind::kAllocate) {
    return assign_number(value, name, options.count);
  }
  return make_error(StatusCode::kInvalidArgument, "unexpected \"{}\": expected NODE OFFSET {}",
                    word, syntax.usage);
}

}  // namespace

StatusOr<uint64_t> parse_number(const std::string& text, std::string_view name,
                                uint64_t max_value) {
  uint64_t integer = 0;
  const bool is_integer = text.starts_with("0x") ? absl::SimpleHexAtoi(text, &integer)
                                                 : absl::SimpleAtoi(text, &integer);
  const std::optional<uint64_t> value = is_integer ? integer : parse_exact_size(text);
  if (value && *value <= max_value) return *value;
  return make_error(StatusCode::kInvalidArgument,
                    "invalid {} \"{}\": expected an integer from 0 to {}", name, text, max_value);
}

StatusOr<Bytes> parse_data(const std::string& text) {
  if (text == "-") return read_standard_input();
  if (text.starts_with("0x")) {
    return make_error(StatusCode::kInvalidArgument,
                      "ambiguous data \"{0}\": write hex:{1} for these bytes, u64:{0} for a "
                      "little-endian integer, or text:{0}",
                      text, text.substr(2));
  }
  if (text.find(':') == std::string::npos) return text;
  const auto [encoding, value] = split_pair(text, ':');
  if (encoding == "text") return value;
  if (encoding == "hex") return decode_hex(value);
  if (encoding == "file") return read_file(value);
  if (encoding == "u8") return encode_number<uint8_t>(value, encoding);
  if (encoding == "u16") return encode_number<uint16_t>(value, encoding);
  if (encoding == "u32") return encode_number<uint32_t>(value, encoding);
  if (encoding == "u64") return encode_number<uint64_t>(value, encoding);
  if (encoding == "zeros") {
    MINITX_ASSIGN_OR_RETURN(const size_t length,
                            parse_number(value, "length", kMaxTransactionBytes));
    return Bytes(length, '\0');
  }
  return make_error(StatusCode::kInvalidArgument,
                    "unknown encoding \"{}:\": expected text:, hex:, u8:, u16:, u32:, u64:, zeros: "
                    "or file:; text that contains a colon needs text:",
                    encoding);
}

StatusOr<std::vector<std::string>> split_words(const std::string& line) {
  std::istringstream input(line);
  std::vector<std::string> words;
  while (!(input >> std::ws).eof()) {
    const bool is_quoted = input.peek() == '"';
    const std::streampos start = input.tellg();
    if (!(input >> std::quoted(words.emplace_back()))) {
      return Status(StatusCode::kInvalidArgument, "a double quote is not closed");
    }
    if (!is_quoted) continue;
    // std::quoted drops the backslash of any escape, so it would read "\n" as "n".
    if ((std::ostringstream() << std::quoted(words.back())).tellp() != input.tellg() - start) {
      return Status(StatusCode::kInvalidArgument,
                    R"(unknown escape: expected \" or \\; write other bytes with hex:)");
    }
  }
  return words;
}

Status append_item(const std::vector<std::string>& words, Minitransaction& transaction) {
  if (!words.empty() && words[0] == "read-indirect")
    return append_indirect_read(words, transaction);
  const auto entry = kItemSyntaxes.find(words.empty() ? "" : words[0]);
  if (entry == kItemSyntaxes.end()) {
    return {StatusCode::kInvalidArgument,
            "expected compare, read, read-indirect, write, add, maximize or allocate"};
  }
  const ItemSyntax& syntax = entry->second;
  if (words.size() < kRequiredWordCount) {
    return make_error(StatusCode::kInvalidArgument,
                      "expected \"{} NODE OFFSET {}\", quoted as one argument", words[0],
                      syntax.usage);
  }
  MINITX_ASSIGN_OR_RETURN(const NodeId node_id, parse_number(words[1], "node_id", UINT32_MAX));
  MINITX_ASSIGN_OR_RETURN(const uint64_t offset, parse_number(words[2], "offset", kMaxNodeBytes));
  ItemOptions options;
  for (size_t index = kRequiredWordCount; index < words.size(); ++index) {
    MINITX_RETURN_IF_ERROR(parse_item_option(words[index], syntax, options));
  }

  const std::string& operand = words[3];
  if (syntax.kind == ItemKind::kCompare || syntax.kind == ItemKind::kWrite) {
    MINITX_ASSIGN_OR_RETURN(const Bytes data, parse_data(operand));
    syntax.kind == ItemKind::kCompare
        ? transaction.compare(node_id, offset, data, options.mask)
        : transaction.write(node_id, offset, data, options.mask, options.references);
  } else if (syntax.kind == ItemKind::kAdd) {
    int64_t delta = 0;
    if (!absl::SimpleAtoi(operand, &delta)) {
      return make_error(StatusCode::kInvalidArgument,
                        "invalid delta \"{}\": expected a signed 64-bit integer", operand);
    }
    transaction.add(node_id, offset, delta);
  } else if (syntax.kind == ItemKind::kMaximize) {
    MINITX_ASSIGN_OR_RETURN(const uint64_t value, parse_number(operand, "value"));
    transaction.maximize(node_id, offset, value);
  } else {
    MINITX_ASSIGN_OR_RETURN(const uint64_t length, parse_number(operand, "length"));
    syntax.kind == ItemKind::kRead ? transaction.read(node_id, offset, length)
                                   : transaction.allocate(node_id, offset, length, options.count);
  }
  return {};
}

}  // namespace minitx::cli

#include "config/text.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/str_replace.h>
#include <fmt/format.h>
#include <iconv.h>

#include "base/errors.h"
#include "config/files.h"

namespace minitx {
namespace {

using namespace std::string_view_literals;

// Returns null if `bytes` starts with no mark of a wide encoding.
const char* find_wide_encoding(std::string_view bytes) {
  if (bytes.starts_with("\xff\xfe\0\0"sv) || bytes.starts_with("\0\0\xfe\xff"sv)) return "UTF-32";
  return bytes.starts_with("\xff\xfe") || bytes.starts_with("\xfe\xff") ? "UTF-16" : nullptr;
}

StatusOr<std::string> convert_to_utf8(std::string bytes, const char* encoding,
                                      std::string_view name) {
  iconv_t converter = iconv_open("UTF-8", encoding);
  if (reinterpret_cast<intptr_t>(converter) == -1) return make_system_error("decode", name);
  const absl::Cleanup close_converter = [converter] { iconv_close(converter); };
  std::string text(2 * bytes.size(), '\0');
  char* input = bytes.data();
  char* output = text.data();
  size_t input_bytes = bytes.size();
  size_t output_bytes = text.size();
  if (iconv(converter, &input, &input_bytes, &output, &output_bytes) == static_cast<size_t>(-1)) {
    return make_error(StatusCode::kInvalidArgument, "{} is not valid {}: offset={}", name, encoding,
                      input - bytes.data());
  }
  text.resize(output - text.data());
  return text;
}

std::string escape_characters(std::string_view text, const char* line_break) {
  const std::string quoted = fmt::format("{:?}", text);
  return absl::StrReplaceAll(quoted.substr(1, quoted.size() - 2),
                             {{R"(\\)", R"(\)"}, {R"(\")", R"(")"}, {R"(\n)", line_break}});
}

}  // namespace

StatusOr<std::string> decode_text(std::string bytes, std::string_view name) {
  if (const char* encoding = find_wide_encoding(bytes)) {
    MINITX_ASSIGN_OR_RETURN(bytes, convert_to_utf8(std::move(bytes), encoding, name));
  }
  if (const size_t offset = bytes.find('\0'); offset != std::string::npos) {
    return make_error(StatusCode::kInvalidArgument,
                      "{} has a NUL character at offset={}; save it as UTF-8 text", name, offset);
  }
  return normalize_line_breaks(bytes);
}

StatusOr<std::string> read_text_file(const std::string& path) {
  MINITX_ASSIGN_OR_RETURN(std::string bytes, read_file(path));
  return decode_text(std::move(bytes), path);
}

std::string normalize_line_breaks(std::string_view text) {
  // The longest match wins.
  return absl::StrReplaceAll(std::string(text), {{"\r\n", "\r\n"},
                                                 {"\r", "\n"},
                                                 {"\v", "\n"},
                                                 {"\f", "\n"},
                                                 {"\u0085", "\n"},
                                                 {"\u2028", "\n"},
                                                 {"\u2029", "\n"}});
}

std::string escape_text(std::string_view text) { return escape_characters(text, R"(\n)"); }

std::string escape_lines(std::string_view text) { return escape_characters(text, "\n"); }

bool is_utf8(std::string_view text) { return convert_to_utf8(std::string(text), "UTF-8", "").ok(); }

}  // namespace minitx

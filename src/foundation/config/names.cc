#include "config/names.h"

#include <absl/functional/function_ref.h>
#include <absl/strings/ascii.h>
#include <utf8proc.h>

#include <cstdlib>
#include <memory>

#include "base/errors.h"

namespace minitx {
namespace {

// Unicode classifies it as a symbol.
constexpr int32_t kBlankBraillePattern = 0x2800;

bool is_invisible(int32_t code_point) {
  switch (utf8proc_category(code_point)) {
    case UTF8PROC_CATEGORY_CC:
    case UTF8PROC_CATEGORY_CF:
    case UTF8PROC_CATEGORY_ZL:
    case UTF8PROC_CATEGORY_ZP:
    case UTF8PROC_CATEGORY_ZS:
      return code_point != ' ';
    default:
      return utf8proc_get_property(code_point)->ignorable || code_point == kBlankBraillePattern;
  }
}

std::string replace_invisible_characters(std::string_view text,
                                         absl::FunctionRef<std::string(int32_t)> get_replacement) {
  std::string result;
  while (!text.empty()) {
    int32_t code_point = 0;
    const ssize_t decoded_bytes =
        utf8proc_iterate(reinterpret_cast<const uint8_t*>(text.data()), text.size(), &code_point);
    const size_t length = std::max<ssize_t>(decoded_bytes, 1);
    if (decoded_bytes > 0 && is_invisible(code_point)) {
      result += get_replacement(code_point);
    } else {
      result += text.substr(0, length);
    }
    text.remove_prefix(length);
  }
  return result;
}

}  // namespace

std::string escape_invisible_characters(std::string_view text) {
  return replace_invisible_characters(text, [](int32_t code_point) {
    return code_point <= 0xffff ? fmt::format("\\u{:04X}", code_point)
                                : fmt::format("\\U{:08X}", code_point);
  });
}

Status validate_name(std::string_view kind, std::string_view name) {
  if (!has_invisible_character(name) && !name.starts_with(' ') && !name.ends_with(' ')) return {};
  return make_error(StatusCode::kInvalidArgument,
                    "{} \"{}\" has an invisible character, or a space at one end; remove it", kind,
                    escape_invisible_characters(name));
}

std::string normalize_name(std::string_view name) {
  std::string visible_name = replace_invisible_characters(name, [](int32_t code_point) {
    return utf8proc_category(code_point) == UTF8PROC_CATEGORY_ZS ? " " : "";
  });
  absl::StripAsciiWhitespace(&visible_name);
  const std::unique_ptr<uint8_t, decltype(&std::free)> composed_name(
      utf8proc_NFC(reinterpret_cast<const uint8_t*>(visible_name.c_str())), std::free);
  return composed_name ? reinterpret_cast<const char*>(composed_name.get()) : visible_name;
}

std::string fold_name(std::string_view name) {
  const std::string normalized_name = normalize_name(name);
  const auto replace_dash = [](int32_t code_point, void* /*data*/) {
    return utf8proc_category(code_point) == UTF8PROC_CATEGORY_PD ? int32_t{'-'} : code_point;
  };
  uint8_t* buffer = nullptr;
  utf8proc_map_custom(
      reinterpret_cast<const uint8_t*>(normalized_name.c_str()), 0, &buffer,
      static_cast<utf8proc_option_t>(UTF8PROC_NULLTERM | UTF8PROC_COMPOSE | UTF8PROC_CASEFOLD),
      replace_dash, nullptr);
  const std::unique_ptr<uint8_t, decltype(&std::free)> folded_name(buffer, std::free);
  return folded_name ? reinterpret_cast<const char*>(folded_name.get()) : normalized_name;
}

}  // namespace minitx

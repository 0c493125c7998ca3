// The text form of minitransaction items; docs/cli.md has the grammar.
#pragma once

#include <string>
#include <vector>

#include "minitx/minitransaction.h"

namespace minitx::cli {

// Accepts decimal, "0x" hexadecimal, and sizes such as "4KiB". `name` is for the error message.
StatusOr<uint64_t> parse_number(const std::string& text, std::string_view name,
                                uint64_t max_value = UINT64_MAX);

// Accepts text, "text:TEXT", "hex:DIGITS", "u8:N" to "u64:N", "zeros:LENGTH", "file:PATH", and "-"
// for the standard input.
StatusOr<Bytes> parse_data(const std::string& text);

// Splits at white space. Double quotes, with the escapes \" and \\, may enclose a whole word.
StatusOr<std::vector<std::string>> split_words(const std::string& line);

// Appends the item that `words` describes, such as {"read", "0", "4096", "8"}.
Status append_item(const std::vector<std::string>& words, Minitransaction& transaction);

}  // namespace minitx::cli

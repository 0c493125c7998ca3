// Text that people write: item files, host lists, cluster.toml and redirected reports. Also text
// that a terminal shows.
#pragma once

#include <string>
#include <string_view>

#include "minitx/status.h"

namespace minitx {

// Converts UTF-16 and UTF-32 with a byte order mark to UTF-8, and applies normalize_line_breaks.
// Fails on a NUL character, which such text without the mark has. `name` is for the error message.
StatusOr<std::string> decode_text(std::string bytes, std::string_view name);
// Returns decode_text of the file's contents.
StatusOr<std::string> read_text_file(const std::string& path);
// Replaces each line break of Unicode other than CRLF with LF, so that a comment ends where an
// editor shows its end.
std::string normalize_line_breaks(std::string_view text);

// For output to a terminal: writes control characters, and bytes that are not UTF-8, as escapes.
std::string escape_text(std::string_view text);
// Like escape_text, but keeps each LF.
std::string escape_lines(std::string_view text);
bool is_utf8(std::string_view text);

}  // namespace minitx

// Names that people type or paste into a configuration: zones, directories and endpoints.
//
// A character is invisible if it is a control or format character, one that fonts ignore, or any
// space but the ASCII one. Two names that differ only in such characters look the same.
#pragma once

#include <string>
#include <string_view>

#include "minitx/status.h"

namespace minitx {

// Writes each invisible character as an escape of TOML, such as \u00A0. Keeps all other bytes.
std::string escape_invisible_characters(std::string_view text);
inline bool has_invisible_character(std::string_view text) {
  return escape_invisible_characters(text) != text;
}

// Fails if `name` has an invisible character, or a space at either end. `kind` is for the message.
Status validate_name(std::string_view kind, std::string_view name);

// Returns one spelling for names that differ only in invisible characters, in spaces at their
// ends, or in their Unicode composition.
std::string normalize_name(std::string_view name);
// Like normalize_name, but also ignores case, and the kind of each dash. Only for comparisons.
std::string fold_name(std::string_view name);

}  // namespace minitx

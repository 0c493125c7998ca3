// Construction of errors.
#pragma once

#include <fmt/core.h>

#include <cerrno>
#include <utility>

#include "minitx/fs/result.h"

namespace minitx::fs {

template <typename... Arguments>
Error make_errno(int number, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return {number, fmt::format(format, std::forward<Arguments>(arguments)...)};
}

// Ends one attempt of an operation; run_transaction starts the next. Never reaches the application.
inline Error make_restart() { return {ERESTART, {}}; }

}  // namespace minitx::fs

// Construction and propagation of errors, and invariant checks.
#pragma once

#include <fmt/core.h>

#include <string>
#include <utility>

#include "minitx/status.h"

namespace minitx {

template <typename... Arguments>
Status make_error(StatusCode code, fmt::format_string<Arguments...> format,
                  Arguments&&... arguments) {
  return {code, fmt::format(format, std::forward<Arguments>(arguments)...)};
}

// Logs a broken invariant and aborts the process.
[[noreturn]] void fail_check(const char* file, int line, const char* condition,
                             const std::string& message);

}  // namespace minitx

// Stays enabled in release builds. The arguments after `condition` are those of fmt::format.
#define MINITX_CHECK(condition, ...)                                                  \
  do {                                                                                \
    if (!(condition)) [[unlikely]] {                                                  \
      ::minitx::fail_check(__FILE__, __LINE__, #condition, fmt::format(__VA_ARGS__)); \
    }                                                                                 \
  } while (false)

#define MINITX_RETURN_IF_ERROR(expression)                                        \
  do {                                                                            \
    if (::minitx::Status returned_status = (expression); !returned_status.ok()) { \
      return returned_status;                                                     \
    }                                                                             \
  } while (false)

#define MINITX_CONCATENATE_TOKENS(left, right) left##right
#define MINITX_UNIQUE_VARIABLE(counter) MINITX_CONCATENATE_TOKENS(status_or_, counter)

// Assigns the value of a StatusOr to `target`, a variable or a declaration, or returns its error.
// NOLINTBEGIN(bugprone-macro-parentheses)
#define MINITX_ASSIGN_OR_RETURN(target, ...) \
  MINITX_ASSIGN_THROUGH(MINITX_UNIQUE_VARIABLE(__COUNTER__), target, __VA_ARGS__)
#define MINITX_ASSIGN_THROUGH(variable, target, ...) \
  auto variable = (__VA_ARGS__);                     \
  if (!variable.ok()) return variable.status();      \
  target = *std::move(variable)
// NOLINTEND(bugprone-macro-parentheses)

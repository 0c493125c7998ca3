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

// Returns the error of an operation whose later step has failed with `error`, after an earlier step
// has committed. Unlike ETIMEDOUT, EINTR or a refusal, the result does not deny that change.
inline Error make_partial_change_error(Error error) {
  if (error.number == EINPROGRESS || error.number == ESTALE) return error;
  return make_errno(EIO, "only a part of the change has committed: {}", error.message);
}

// Ends one attempt of an operation; run_transaction starts the next. Never reaches the application.
inline Error make_restart() { return {ERESTART, {}}; }

}  // namespace minitx::fs

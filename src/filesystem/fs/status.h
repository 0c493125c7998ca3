// Conversion of file-system errors for the programs that report a Status.
#pragma once

#include <cerrno>

#include "minitx/fs/result.h"
#include "minitx/status.h"

namespace minitx::fs {

inline Status make_status(const Error& error) {
  switch (error.number) {
    case 0:
      return {};
    case EINVAL:
      return {StatusCode::kInvalidArgument, error.message};
    case ETIMEDOUT:
      return {StatusCode::kAborted, error.message};
    case EINPROGRESS:
      return {StatusCode::kOutcomeUnknown, error.message};
    case ENOSPC:
      return {StatusCode::kResourceExhausted, error.message};
    case EIO:
      return {StatusCode::kIoError, error.message};
    default:
      return {StatusCode::kFailedPrecondition, error.message};
  }
}

template <typename T>
StatusOr<T> make_status_or(Result<T> result) {
  if (!result.ok()) return make_status(result.error());
  return *std::move(result);
}

}  // namespace minitx::fs

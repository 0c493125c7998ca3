// Error reporting. No function of the library throws.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

namespace minitx {

// The values are part of the wire format and of the C API.
enum class StatusCode : uint8_t {
  kOk = 0,
  kInvalidArgument = 1,  // Nothing was applied.
  kAborted = 2,          // The minitransaction certainly did not commit.
  kOutcomeUnknown = 3,   // The timeout expired first; see Session::get_outcome.
  kRollback = 4,         // The session has a rollback notice.
  kTimeout = 5,          // A wait expired.
  kUnavailable = 6,      // A process is unreachable or cannot serve now.
  kNotFound = 7,
  kPermissionDenied = 8,
  kResourceExhausted = 9,  // A disk or a bounded queue is full.
  kIoError = 10,
  kCorruption = 11,
  kFailedPrecondition = 12,
  kDataLoss = 13,  // A node has lost durable updates, because it restarted on an old disk.
};

// Returns the name of `code` in snake case, such as "invalid_argument".
std::string_view get_status_code_name(StatusCode code);

class [[nodiscard]] Status {
 public:
  Status() = default;
  Status(StatusCode code, std::string message) : code_(code), message_(std::move(message)) {}

  bool ok() const { return code_ == StatusCode::kOk; }
  StatusCode code() const { return code_; }
  const std::string& message() const { return message_; }

 private:
  StatusCode code_ = StatusCode::kOk;
  std::string message_;
};

// A value or an error. Dereferencing requires ok().
template <typename T>
class [[nodiscard]] StatusOr {
 public:
  StatusOr(T value) : value_(std::move(value)) {}
  // Precondition: !status.ok().
  StatusOr(Status status) : status_(std::move(status)) {}

  bool ok() const { return value_.has_value(); }
  const Status& status() const { return status_; }
  T& operator*() & { return *value_; }
  const T& operator*() const& { return *value_; }
  T&& operator*() && { return *std::move(value_); }
  T* operator->() { return &*value_; }
  const T* operator->() const { return &*value_; }

 private:
  Status status_;
  std::optional<T> value_;
};

}  // namespace minitx

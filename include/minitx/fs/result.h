// The result of a file-system operation.
#pragma once

#include <optional>
#include <string>
#include <utility>

namespace minitx::fs {

// `number` is an errno value with its POSIX meaning. Three describe the cluster:
//   ETIMEDOUT    A node stayed unreachable, or a conflict persisted. The update did not commit.
//   EINPROGRESS  The outcome timeout expired, and the update may still commit.
//   EIO          The cluster refused the request, the metadata is damaged, the client has lost its
//                locks, an operation of several minitransactions has committed only some, or a
//                rollback undid early acknowledgments; see FileSystem::sync.
struct Error {
  int number = 0;
  std::string message;
};

// The value of an operation that returns nothing.
struct Done {};
inline constexpr Done kDone;

// A value or an error. Dereferencing requires ok().
template <typename T = Done>
class [[nodiscard]] Result {
 public:
  Result(T value) : value_(std::move(value)) {}
  // Precondition: error.number != 0.
  Result(Error error) : error_(std::move(error)) {}

  bool ok() const { return value_.has_value(); }
  // Has number 0 if ok().
  const Error& error() const { return error_; }
  T& operator*() & { return *value_; }
  const T& operator*() const& { return *value_; }
  T&& operator*() && { return *std::move(value_); }
  T* operator->() { return &*value_; }
  const T* operator->() const { return &*value_; }

 private:
  Error error_;
  std::optional<T> value_;
};

}  // namespace minitx::fs

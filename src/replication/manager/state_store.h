// Where the manager keeps its state: a few named values under one version, changed by
// compare-and-swap. See env/scheduler.h for the threading model.
#pragma once

#include <absl/functional/any_invocable.h>

#include <map>
#include <string>

#include "minitx/status.h"
#include "minitx/types.h"

namespace minitx {

// Keys are short printable strings.
using StateValues = std::map<std::string, Bytes>;

// The manager keeps one compare_and_swap within these limits, which are below etcd's defaults.
inline constexpr size_t kMaxStateChangeKeyCount = 100;
inline constexpr size_t kMaxStateChangeBytes = size_t{1} << 20;

// A store removes the value of this key whenever it may have lost a stored change.
inline constexpr char kContinuityKey[] = "continuity";
// A store on the managers' disks removes this one unless a majority has kept the state in memory.
inline constexpr char kUnrevertedKey[] = "unreverted";

struct StoredState {
  // 0 until the first compare_and_swap. Each successful one, even without changes, increases it.
  uint64_t version = 0;
  StateValues values;
};

// The manager runs one operation at a time. Every operation is linearizable, and ends: an
// unreachable store fails it with kUnavailable. The destructor suppresses the callback.
class StateStore {
 public:
  using LoadCallback = absl::AnyInvocable<void(StatusOr<StoredState>)>;
  using VersionCallback = absl::AnyInvocable<void(StatusOr<uint64_t>)>;

  virtual ~StateStore() = default;

  // Returns all values as of one version.
  virtual void load(LoadCallback callback) = 0;
  virtual void load_version(VersionCallback callback) = 0;
  // If the version is `expected_version`, atomically and durably sets the values in `changes`,
  // keeps the others, and returns the new version. Otherwise fails with kFailedPrecondition. After
  // any other error the change may have been applied, or may still be.
  virtual void compare_and_swap(uint64_t expected_version, StateValues changes,
                                VersionCallback callback) = 0;
};

}  // namespace minitx

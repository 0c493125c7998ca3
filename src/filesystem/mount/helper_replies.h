// Tells a helper thread which attributes the mount has sent in reply to its request. The result of
// its statx does not show them: after a discarded reply, Linux 7.3 reports the cached attributes.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <sys/types.h>

#include <mutex>
#include <optional>

#include "minitx/fs/types.h"

namespace minitx::mount {

// Thread-safe.
class HelperReplies {
 public:
  // Call on the helper's thread before its request, and take_reply after it.
  void expect_reply(pid_t thread_id) {
    const std::lock_guard lock(mutex_);
    replies_[thread_id].reset();
  }
  std::optional<fs::Attributes> take_reply(pid_t thread_id) {
    const std::lock_guard lock(mutex_);
    return replies_.extract(thread_id).mapped();
  }
  // Call before each reply with attributes.
  void record_reply(pid_t thread_id, const fs::Attributes& attributes) {
    const std::lock_guard lock(mutex_);
    if (const auto entry = replies_.find(thread_id); entry != replies_.end())
      entry->second = attributes;
  }

 private:
  std::mutex mutex_;
  absl::flat_hash_map<pid_t, std::optional<fs::Attributes>> replies_;
};

}  // namespace minitx::mount

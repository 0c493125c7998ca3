// Relates a lookup to the earlier requests of its system call.
//
// The kernel caches no attributes of a directory, so each call requests those of the directory of a
// name before it waits for any lock and looks that name up. Only a rename then looks up two names.
#pragma once

#include <absl/algorithm/container.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include "mount/context.h"

namespace minitx::mount {

class PathWalks {
 public:
  // The requests of a call that has used up its timeout get this long, which suffices if their
  // nodes are available.
  static constexpr Duration kMinReadTimeout = std::chrono::milliseconds(250);
  static constexpr Duration kMinUpdateTimeout = std::chrono::seconds(2);

  explicit PathWalks(Context& context) : context_(context) {}

  // Call at the reply to FUSE_GETATTR of a directory.
  void record_directory_check(const Caller& caller) {
    if (caller.thread_id == kUnknownThreadId) return;
    Walk& walk = walks_[caller.thread_id];
    walk.check_time = walk.use_time = context_.clock.get_time();
    walk.found_node_ids.clear();
  }

  // Call when a lookup returns a node that all names of its inode share.
  void record_shared_node(const Caller& caller, FuseNodeId node_id) {
    if (caller.thread_id == kUnknownThreadId) {
      context_.nodes.get_node(node_id)->has_anonymous_lookup = true;
      return;
    }
    Walk& walk = walks_[caller.thread_id];
    walk.use_time = context_.clock.get_time();
    if (!absl::c_linear_search(walk.found_node_ids, node_id))
      walk.found_node_ids.push_back(node_id);
  }
  // Returns whether an earlier lookup of the caller's system call may have returned the node.
  bool may_have_found(const Caller& caller, const Node& node) const {
    if (caller.thread_id == kUnknownThreadId) return node.has_anonymous_lookup;
    const auto walk = walks_.find(caller.thread_id);
    return walk != walks_.end() && absl::c_linear_search(walk->second.found_node_ids, node.id);
  }

  // Call at FUSE_LOOKUP. If the call has waited for a lock of the kernel, behind another call that
  // has timed out, that counts towards its timeout. Otherwise such waits would add up.
  void record_lookup(const Caller& caller, const Name& name) {
    const auto entry = walks_.find(caller.thread_id);
    if (entry == walks_.end()) return;
    const Clock::Time now = context_.clock.get_time();
    Walk& walk = entry->second;
    if (walk.check_time) {
      walk.first_name = name;
      walk.is_rename = false;
    }
    walk.is_rename |= name != walk.first_name;
    const Clock::Time check_time = std::exchange(walk.check_time, std::nullopt).value_or(now);
    if (now - check_time >= kMinLockWait &&
        context_.requests.get_last_timeout_time() > check_time) {
      record_wait(caller, now - check_time);
    }
  }
  // Call when the caller's system call goes on after it has waited for `duration` in all.
  void record_wait(const Caller& caller, Duration duration) {
    if (caller.thread_id == kUnknownThreadId) return;
    Walk& walk = walks_[caller.thread_id];
    walk.wait_duration = duration;
    walk.wait_end_time = walk.use_time = context_.clock.get_time();
  }
  // Call at FUSE_GETATTR of a directory, which starts the thread's next call unless it is in a
  // rename.
  void limit_check_timeout(Request& request) {
    const auto entry = walks_.find(request.get_caller().thread_id);
    if (entry != walks_.end() && !entry->second.is_rename) entry->second.wait_duration = {};
    limit_timeout(request);
  }
  // Call at FUSE_LOOKUP and FUSE_RENAME.
  void limit_timeout(Request& request, Duration min_timeout = kMinReadTimeout) const {
    const auto entry = walks_.find(request.get_caller().thread_id);
    if (entry == walks_.end()) return;
    const Walk& walk = entry->second;
    if (context_.clock.get_time() - walk.wait_end_time >= kMaxCallRemainder) return;
    request.shorten_timeout(std::min(
        walk.wait_duration, std::max(context_.options.timeout - min_timeout, Duration::zero())));
  }
  // Call at the last request of a rename.
  void finish_call(const Caller& caller) { walks_.erase(caller.thread_id); }

  // Call periodically.
  void erase_expired_walks() {
    const Clock::Time now = context_.clock.get_time();
    if (now - erasure_time_ < context_.options.timeout) return;
    erasure_time_ = now;
    absl::erase_if(walks_, [&](const auto& entry) {
      return (now - entry.second.use_time) / 4 > context_.options.timeout;
    });
  }

 private:
  // A shorter interval before a lookup can be a wait for a core.
  static constexpr Duration kMinLockWait = std::chrono::seconds(2);
  // No request marks the end of a system call, so one that arrives this long after a wait
  // counts as that of the next call.
  static constexpr Duration kMaxCallRemainder = std::chrono::milliseconds(250);

  struct Walk {
    Clock::Time use_time;
    // The time of record_directory_check, until the next lookup.
    std::optional<Clock::Time> check_time;
    absl::InlinedVector<FuseNodeId, 2> found_node_ids;
    // The first lookup after that check, and whether one of another name has followed it directly.
    Name first_name;
    bool is_rename = false;
    // The last record_wait.
    Clock::Time wait_end_time;
    Duration wait_duration = {};
  };

  Context& context_;
  absl::flat_hash_map<ThreadId, Walk> walks_;
  Clock::Time erasure_time_;
};

}  // namespace minitx::mount

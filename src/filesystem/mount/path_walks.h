// Relates a lookup to the earlier requests of its system call.
//
// The kernel caches no attributes of a directory, so each call requests those of the directory of a
// name before it waits for any lock and looks that name up. Only a rename then looks up two names.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <array>
#include <optional>
#include <vector>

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
    for (LookupResult& result : walk.results) result.follows_check = false;
  }

  // Call at FUSE_GETATTR of a directory. Returns the directory of the thread's previous such
  // request if no lookup has followed it, as between the two paths of a rename. Otherwise returns
  // 0.
  FuseNodeId exchange_checked_directory(const Caller& caller, FuseNodeId node_id) {
    Walk& walk = walks_[caller.thread_id];
    walk.use_time = context_.clock.get_time();
    return std::exchange(walk.checked_node_id, node_id);
  }

  // Call at the reply to a lookup. `node` is null for ENOENT.
  void record_result(const Caller& caller, const Name& name, const NodePointer& node) {
    const Clock::Time now = context_.clock.get_time();
    const FuseNodeId node_id = node ? node->id : 0;
    if (caller.thread_id != kUnknownThreadId) {
      Walk& walk = walks_[caller.thread_id];
      walk.use_time = now;
      if (walk.results[0].name != name) std::swap(walk.results[0], walk.results[1]);
      walk.results[0] = {name, node_id, /*follows_check=*/true};
      return;
    }
    if (node && context_.nodes.find_shared_node(node->get_inode_id())) node->anonymous_name = name;
    // In the other cases, no update depends on the node that the kernel has found.
    const NodePointer parent = context_.nodes.find_node(name.parent_id);
    if ((node && node->is_directory()) || anonymous_results_.contains(name) ||
        (parent && (parent->kernel.attributes.mode & S_ISVTX) != 0)) {
      AnonymousResult& result = anonymous_results_[name];
      std::erase_if(result.node_ids,
                    [&](FuseNodeId id) { return id == node_id || is_forgotten(id); });
      result.node_ids.push_back(node_id);
      result.use_time = now;
    }
  }
  // Returns the name under which an earlier lookup of the caller's system call may have returned
  // the shared `node`.
  std::optional<Name> find_earlier_name(const Caller& caller, const Node& node) const {
    if (caller.thread_id == kUnknownThreadId) return node.anonymous_name;
    const auto walk = walks_.find(caller.thread_id);
    if (walk == walks_.end()) return std::nullopt;
    for (const LookupResult& result : walk->second.results) {
      if (result.follows_check && result.node_id == node.id) return result.name;
    }
    return std::nullopt;
  }
  struct FoundNode {
    NodePointer node;  // Null if the kernel found no inode.
    // False if the kernel may have found another file, or none.
    bool is_certain = true;
  };
  // Returns the node to which the kernel applies the caller's removal or rename of `name`. The node
  // table may have another, because the kernel revalidates a name for other callers without the
  // lock of its directory. Returns std::nullopt if it is one of several, of which one is a
  // directory.
  std::optional<FoundNode> take_found_node(const Caller& caller, const Name& name) {
    const NodeTable& nodes = context_.nodes;
    if (caller.thread_id != kUnknownThreadId) {
      if (const auto walk = walks_.find(caller.thread_id); walk != walks_.end()) {
        for (LookupResult& result : walk->second.results) {
          if (result.name != name) continue;
          return FoundNode{nodes.find_node(std::exchange(result, {}).node_id)};
        }
      }
      return FoundNode{nodes.find_node(name)};
    }
    auto entry = anonymous_results_.extract(name);
    if (entry.empty()) return FoundNode{nodes.find_node(name)};
    std::vector<FuseNodeId>& node_ids = entry.mapped().node_ids;
    std::erase_if(node_ids, [this](FuseNodeId id) { return is_forgotten(id); });
    const bool is_certain = node_ids.size() <= 1;
    std::erase(node_ids, 0);
    if (node_ids.empty()) return FoundNode{};
    const auto is_directory = [&](FuseNodeId id) { return nodes.get_node(id)->is_directory(); };
    if (node_ids.size() > 1 && std::ranges::any_of(node_ids, is_directory)) return std::nullopt;
    return FoundNode{nodes.get_node(node_ids.back()), is_certain};
  }

  // Call at FUSE_LOOKUP. If the call has waited for a lock of the kernel, behind another call that
  // has timed out, that counts towards its timeout. Otherwise such waits would add up.
  void record_lookup(const Caller& caller, const Name& name) {
    const auto entry = walks_.find(caller.thread_id);
    if (entry == walks_.end()) return;
    const Clock::Time now = context_.clock.get_time();
    Walk& walk = entry->second;
    walk.checked_node_id = 0;
    if (caller.thread_id == kUnknownThreadId) return;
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
    const auto is_expired = [&](const auto& entry) {
      return (now - entry.second.use_time) / 4 > context_.options.timeout;
    };
    absl::erase_if(walks_, is_expired);
    absl::erase_if(anonymous_results_, is_expired);
  }

 private:
  // A shorter interval before a lookup can be a wait for a core.
  static constexpr Duration kMinLockWait = std::chrono::seconds(2);
  // No request marks the end of a system call, so one that arrives this long after a wait
  // counts as that of the next call.
  static constexpr Duration kMaxCallRemainder = std::chrono::milliseconds(250);

  struct LookupResult {
    Name name;
    FuseNodeId node_id = 0;
    // No record_directory_check has followed the lookup.
    bool follows_check = false;
  };

  // Of all lookups of one name without a thread id, since the last take_found_node.
  struct AnonymousResult {
    std::vector<FuseNodeId> node_ids;  // The latest last; 0 stands for ENOENT.
    Clock::Time use_time;
  };

  struct Walk {
    Clock::Time use_time;
    // The time of record_directory_check, until the next lookup.
    std::optional<Clock::Time> check_time;
    FuseNodeId checked_node_id = 0;
    // Of the last two names, the latest first.
    std::array<LookupResult, 2> results;
    // The first lookup after that check, and whether one of another name has followed it directly.
    Name first_name;
    bool is_rename = false;
    // The last record_wait.
    Clock::Time wait_end_time;
    Duration wait_duration = {};
  };

  // The kernel keeps the node of a call that is in progress.
  bool is_forgotten(FuseNodeId node_id) const {
    const NodePointer node = context_.nodes.find_node(node_id);
    return node_id != 0 && (!node || node->lookup_count == 0);
  }

  Context& context_;
  absl::flat_hash_map<ThreadId, Walk> walks_;
  absl::flat_hash_map<Name, AnonymousResult> anonymous_results_;
  Clock::Time erasure_time_;
};

}  // namespace minitx::mount

// close returns before FUSE_RELEASE, which ends the flock and OFD locks of the open file. So that
// no mount sees such a lock after that return, the preceding FUSE_FLUSH stores a marker, for which
// a conflicting call waits. A flush does not tell whether it is the last, so a marker also expires.
#pragma once

#include "mount/context.h"

namespace minitx::mount {

class CloseMarkers {
 public:
  static constexpr Duration kTimeout = std::chrono::milliseconds(500);

  explicit CloseMarkers(Context& context) : context_(context) {}

  Task<> add_marker(fs::InodeId inode, HandleId handle_id) {
    const fs::FileLock lock = make_lock(fs::LockMode::kShared, handle_id);
    // A failure only makes a lock outlast its close briefly, which is no reason to fail the close.
    (void)co_await context_.file_system.set_lock(inode, lock).capture();
    markers_[handle_id] = {inode, context_.clock.get_time() + kTimeout};
    co_return kDone;
  }

  Task<> remove_marker(HandleId handle_id) {
    const auto marker = markers_.extract(handle_id);
    if (!marker) co_return kDone;
    const fs::FileLock unlock = make_lock(fs::LockMode::kUnlocked, handle_id);
    co_return co_await context_.file_system.set_lock(marker.mapped().inode, unlock);
  }

  // Call periodically.
  void remove_expired_markers() {
    std::vector<HandleId> handle_ids;
    for (const auto& [handle_id, marker] : markers_) {
      if (marker.deadline <= context_.clock.get_time()) handle_ids.push_back(handle_id);
    }
    for (const HandleId id : handle_ids) context_.requests.start_background_task(remove_marker(id));
  }

  // Waits until the inode has no marker of any mount, for at most kTimeout.
  Task<> wait_for_closes(fs::InodeId inode) const {
    const Clock::Time deadline =
        context_.clock.get_time() + std::min(kTimeout, context_.options.timeout / 2);
    const fs::FileLock probe = make_lock(fs::LockMode::kExclusive, 0);
    while (context_.clock.get_time() < deadline) {
      const auto marker = co_await context_.file_system.find_conflicting_lock(inode, probe);
      if (!marker) break;
      co_await context_.clock.sleep_for(std::chrono::milliseconds(2));
    }
    co_return kDone;
  }

 private:
  struct Marker {
    fs::InodeId inode;
    Clock::Time deadline;
  };

  static fs::FileLock make_lock(fs::LockMode mode, HandleId handle_id) {
    return {.kind = fs::LockKind::kClosing, .mode = mode, .owner = handle_id};
  }

  Context& context_;
  absl::flat_hash_map<HandleId, Marker> markers_;
};

}  // namespace minitx::mount

// Makes the kernel refuse write leases of F_SETLEASE, which no reader on another mount could break.
//
// FUSE has no request for a lease, but the kernel grants one for writing only to the sole open file
// of an inode. A guard is a second open file. It belongs to a detached clone of the mount, so it
// makes no umount fail.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <atomic>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>

#include "mount/helper_calls.h"
#include "mount/notifier_pool.h"

namespace minitx::mount {

// Only one thread may call its methods.
class WriteLeaseGuards {
 public:
  // Returns the job that opens the node's guard, or null if none is to be opened. The job may run
  // on any thread, and blocks until the mount has served its requests.
  std::function<bool()> add_guard(const MountLocation& mount, FuseNodeId node_id);
  void remove_guard(FuseNodeId node_id);
  // Call after remove_guard, and periodically. The last close can destroy the kernel's superblock,
  // so it runs on `threads`.
  void close_unused_guards(NotifierPool& threads);
  // Call periodically, because the clone keeps the file system alive after an umount.
  void close_clone(NotifierPool& threads);

 private:
  struct Guard {
    std::shared_ptr<RegisteredFile> file;
    std::atomic<bool> is_opening = true;
  };
  struct Clone {
    std::once_flag open_flag;
    std::optional<HiddenFile> root;
  };

  std::shared_ptr<RegisteredFileTable> table_ = std::make_shared<RegisteredFileTable>();
  absl::flat_hash_map<FuseNodeId, std::shared_ptr<Guard>> guards_;
  // A guard stays during its open, so that a listener of fanotify that opens the file for that
  // event causes no further one.
  absl::flat_hash_set<FuseNodeId> unused_node_ids_;
  // The close of a clone waits for a grace period of RCU, so successive guards share one.
  std::shared_ptr<Clone> clone_;
};

}  // namespace minitx::mount

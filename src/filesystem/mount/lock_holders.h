// The owners of file locks in one mount. The library keeps the locks of all mounts.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <utility>
#include <vector>

#include "fs/mount_interface.h"
#include "mount/kernel.h"

namespace minitx::mount {

// The kind, and the kernel's id of a process or an open file. That id is the hash of an address,
// which a later process can reuse.
using LockOwner = std::pair<fs::LockKind, uint64_t>;

// A holder lasts from the first lock of an owner on an inode to the close that releases its locks.
struct LockHolder {
  fs::OwnerKey get_key() const { return {inode.generation, owner.first, id}; }

  // This is FileLock::owner for the library. It is never reused, and never 0.
  uint64_t id = 0;
  fs::InodeId inode;
  LockOwner owner;
  // The handle of the last lock request.
  HandleId handle_id = 0;
  uint32_t process_id = 0;  // Likewise; 0 outside the mount's PID namespace.
  // The threads of that process that have got EIO or EINTR for a path since `grant_time`.
  std::set<ThreadId> failed_thread_ids;
  // The locks that the callers know of. A request that fails after its grant can leave more.
  std::vector<fs::FileLock> reported_ranges;
  // The last time that they got a lock while they had none. No earlier request is under these
  // locks.
  Clock::Time grant_time;
  uint64_t running_request_count = 0;
  bool is_closed = false;
  // The last time that a signal ended a wait, and the state of that wait's search for a deadlock.
  std::optional<Clock::Time> interruption_time;
  fs::ProbedTokens probed_tokens;
};

using HolderPointer = std::shared_ptr<LockHolder>;
// The key starts with the generation of the inode.
using LockHolders = std::map<std::pair<uint64_t, LockOwner>, HolderPointer>;

}  // namespace minitx::mount

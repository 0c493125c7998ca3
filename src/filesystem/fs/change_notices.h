// Lets a client wait until the other mounts that have a file open have seen its update.
//
// After its commit, the updater finds the mounts' holds on the inode and raises their notice
// counts. The owner of a hold polls that count together with the inode, applies the attributes, and
// then stores their update count in its hold. The wait for a client also ends with its last hold,
// and with its expiry.
//
// The reply to a running write can raise a kernel's size again after a truncation. So a truncation
// awaits a second count, which the owner stores once such writes have ended. No write awaits that
// count, so the waits form no cycle. journal/mount-change-notices.md has the alternatives.
#pragma once

#include "fs/transaction.h"

namespace minitx::fs {

// Runs `attempt`, and sets `is_open_on_mount` if its file may be.
template <typename T>
Task<T> detect_mounts(Transaction& transaction, Task<T> attempt, bool& is_open_on_mount) {
  T result = co_await attempt;
  is_open_on_mount |= transaction.get_history().is_open_on_mount;
  co_return result;
}

// Like announce_change, for a library client. Fails with EIO at its timeout.
Task<> wait_for_mounts(Volume& volume, InodeId inode, ChangeKind kind);

// MountInterface documents these functions.
Task<> announce_change(Volume& volume, InodeId inode, ChangeKind kind,
                       std::function<bool()> is_cancelled);
Task<ChangeNotice> read_change_notice(Volume& volume, InodeId inode);
Task<> acknowledge_change_notice(Volume& volume, ChangeNotice notice,
                                 std::optional<uint32_t> exact_update_count);

}  // namespace minitx::fs

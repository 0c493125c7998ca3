// The system calls that the mount makes on its own file system, to correct the kernel's caches.
//
// A notification could do some of this. But a thread that waits for a page inside a notification
// keeps /dev/fuse open after the process is killed, and every user of the mount would then hang.
#pragma once

#include <fcntl.h>
#include <sys/types.h>

#include <atomic>
#include <functional>
#include <string>

#include "mount/helper_replies.h"
#include "mount/hidden_file.h"
#include "mount/kernel.h"
#include "mount/registered_file.h"

namespace minitx::mount {

struct MountLocation {
  std::string mount_point;
  dev_t device_number = 0;
};

// Opens the node with O_PATH, and passes the descriptor to `action`, on a new thread that has no
// other descriptor. Returns false if that fails. It blocks until the mount has served the requests.
bool run_on_node(const MountLocation& mount, const NodeLocation& node,
                 const std::function<bool(int descriptor)>& action);

// An open with this flag keeps the cached pages. Only a write would show its usual meaning.
inline constexpr int kKeepPagesFlag = O_DSYNC;

// Opens the node for reading in the mount whose root is in `root`, and stores it in `file`. It
// blocks like run_on_node, and needs CAP_DAC_READ_SEARCH.
void open_hidden_node(const HiddenFile& root, dev_t device_number, FuseNodeId node_id,
                      const RegisteredFile& file);

// These two use run_on_node. The second stores the id of its thread just before the rename.
PathState walk_path(const MountLocation& mount, const NodeLocation& node);
bool send_rename(const MountLocation& mount, const DentryRename& rename,
                 std::atomic<pid_t>& thread_id);

// These are actions for run_on_node.

// Requests the attributes until the kernel has applied a reply.
bool stat_until_applied(int descriptor, HelperReplies& replies);
// Opens the file. The reply to this open lacks FOPEN_KEEP_CACHE.
bool drop_pages(int descriptor);
// Opens the file with O_ACCMODE, which breaks its leases but counts as no writer. Returns whether a
// lease remains.
bool start_lease_break(int descriptor);
// Opens the file for writing, which waits for its leases. The kernel grants no new one meanwhile.
bool wait_for_lease_break(int descriptor);
// Sends FUSE_SETATTR without a change.
bool send_empty_setattr(int descriptor);
// Looks up a name that is never cached, which needs a shared lock of the directory.
bool probe_directory_lock(int descriptor);
// Remounts the file system with unchanged options, which drops its unused dentries.
bool shrink_dentry_cache(int root_descriptor);

}  // namespace minitx::mount

// Ends the mount's references to inodes: lookups, pins and opens. The last reference to an inode
// without a name frees its space, after the reply to the unlink or close.
#pragma once

#include <list>

#include "mount/context.h"

namespace minitx::mount {

class InodeReferences {
 public:
  explicit InodeReferences(Context& context) : context_(context) {}

  void drop_lookups(NodePointer node, uint64_t lookup_count);
  // Runs `release`, which ends with a close or an unpin, in the background.
  void start_release(Task<> release);
  void start_close(fs::InodeId inode, fs::OpenAccess access) {
    start_release(context_.library.close_inode(inode, access));
  }

  // Runs `removal`. `target` is the node of the removed name, or null. If its inode loses its last
  // name, it stays usable until the kernel forgets the node.
  Task<> run_removal(fs::RemovalTask removal, NodePointer target);
  // Waits until the files that are unlinked and closed now have been freed.
  Task<> wait_for_freed_space();

 private:
  Task<> run_release(Task<> release);
  // Waits for the releases that are running now. One that has run for `max_duration` probably waits
  // for an unavailable node, and no longer counts.
  Task<> wait_for_releases(Duration max_duration);

  Context& context_;
  std::list<Clock::Time> release_start_times_;  // In ascending order.
  absl::flat_hash_set<FuseNodeId> pinned_node_ids_;
  // The pinned nodes, except those that a working directory or an O_PATH descriptor seems to hold.
  absl::flat_hash_set<FuseNodeId> awaited_node_ids_;
};

}  // namespace minitx::mount

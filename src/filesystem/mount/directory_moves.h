// Makes the kernel follow a directory that another mount has moved to a new parent.
//
// A directory has one node, and so one dentry, which determines its "..". The kernel moves that
// dentry when a lookup returns the node under another parent. But it only tries the necessary
// locks. If one is held, even by the same system call, it repeats that call once.
// journal/mount-directory-moves.md has the alternatives.
#pragma once

#include <map>

#include "mount/context.h"

namespace minitx::mount {

class DirectoryMoves {
 public:
  explicit DirectoryMoves(Context& context) : context_(context) {}

  // Call before the reply to FUSE_GETATTR, which precedes each use of "..". It moves the dentry to
  // the parent in `attributes`, or fails with ESTALE.
  Task<> correct_parent(Request& request, NodePointer directory, fs::Attributes attributes);
  // Call for both directories of a possible rename, before it takes its locks. The kernel refuses
  // it without a request if the dentries show one name as an ancestor of the other. This never
  // fails, and waits only briefly for the ancestors' nodes, which most such calls do not need.
  Task<> correct_ancestors(NodePointer directory, NodePointer request_directory);
  // Call before a lookup in `parent` returns `inode`. If that has been an ancestor of `parent`, the
  // kernel would fail with ELOOP.
  Task<> prevent_cycle(Request& request, NodePointer parent, fs::InodeId inode);

  // Call when a lookup finds that `directory` has lost its name. The kernel then unhashes its
  // dentry, so that getcwd fails, and repeats the lookup.
  void record_lost_name(const NodePointer& directory);
  // Call at each lookup. At such a repetition, it moves the dentry to the directory's new name.
  Task<> restore_path(NodePointer parent, Name name);

  // Call before a lookup returns `node`. The kernel does not repeat a mkdir, mknod, symlink or link
  // whose lookup cannot move the dentry, so this drops that dentry if nothing uses it.
  Task<> drop_former_dentry(NodePointer node);
  // Call when `request` has got `node`, or ESTALE because of it.
  void expect_retry(const Request& request, const NodePointer& node);
  // Call at each lookup of `name` in `directory`, and with an empty name at FUSE_GETATTR. It
  // finishes the moves of expect_retry for the same thread, which has no lock if one has failed.
  Task<> finish_moves(Request& request, NodePointer directory, std::string name);
  // Call periodically.
  void erase_expired_retries();

 private:
  struct Retry {
    NodePointer node;
    Clock::Time deadline;
  };

  enum class AncestorState : uint8_t { kUnknown, kCurrent, kMoved };

  // Sets `state` once it has compared the parents of the node's ancestors with the stored ones.
  Task<> check_ancestors(NodePointer node, std::shared_ptr<AncestorState> state);
  // Gives the node and its ancestors their current parents in the node table.
  Task<> record_current_path(NodePointer node);
  // Returns std::nullopt if `parent` no longer contains `directory`.
  Task<std::optional<std::string>> find_name(fs::InodeId parent, fs::InodeId directory);
  // Moves the dentries of the node and its ancestors to their names in the node table.
  Task<> move_dentries(NodePointer node, std::shared_ptr<PathState> state);
  Task<> rename_dentry(NodePointer node);
  // Starts move_dentries. The wait ends soon after `probe_delay` if a request about
  // `request_directory` can hold a lock that the move needs.
  Task<PathState> wait_for_move(NodePointer node, NodePointer request_directory,
                                Duration probe_delay, Duration timeout);
  // Like wait_for_move, for the directory of `request`. Fails with ESTALE unless it is moved.
  Task<> require_move(Request& request, NodePointer directory);
  Task<bool> may_hold_lock(NodePointer request_directory);

  Context& context_;
  std::map<std::pair<ThreadId, FuseNodeId>, Retry> retries_;
  absl::flat_hash_map<Name, Retry> lost_names_;
  // The state of the last check_ancestors that has exceeded its timeout, or null.
  std::shared_ptr<AncestorState> overdue_state_;
  // The result of the last Kernel::drop_unused_names.
  bool can_drop_names_ = true;
};

}  // namespace minitx::mount

// What a mount needs beyond FileSystem. A mount includes no other private header of the library.
//
// Each Attributes result comes from the operation's own minitransaction, and includes its effect.
// The results of operations that overlap in time can arrive in either order.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "fs/cancellation.h"
#include "fs/errors.h"
#include "fs/keyed_mutex.h"
#include "fs/lock_ranges.h"
#include "fs/operation_options.h"
#include "fs/status.h"
#include "minitx/fs/file_system.h"

namespace minitx::fs {

// Returns whether `left` lacks an update that `right` includes. They must be fewer than 2^31 writes
// or 2^17 other updates of their inode apart, so use this only for operations that overlap in time.
inline bool is_older(const Attributes& left, const Attributes& right) {
  return static_cast<int32_t>(left.update_count - right.update_count) < 0;
}

// A copyable view of a FileSystem. Only the callbacks of that object's client may use it.
class MountInterface {
 public:
  // Precondition: the first MountInterface of `file_system` precedes its first open.
  explicit MountInterface(FileSystem& file_system);

  // Returns the inode that `name` names. Unlike FileSystem::lookup, it needs no node of that inode.
  Task<InodeId> resolve_name(InodeId directory, std::string name) const;
  // Fails with ENOENT or ESTALE if `directory` is removed. Precondition: it is not the root.
  Task<Attributes> get_parent_attributes(InodeId directory) const;
  // Returns the last parent of a removed directory, or std::nullopt if its inode may be reused.
  Task<std::optional<uint64_t>> find_last_parent_number(const Attributes& directory) const;
  // Like FileSystem::get_attributes, but it also succeeds while this client has lost its locks.
  Task<Attributes> get_unfenced_attributes(InodeId inode) const;

  // Like FileSystem::open_inode. A nested open takes one read.
  Task<Attributes> open_inode(InodeId inode, OpenOptions options) const;
  // Like FileSystem::create of a regular file with CreateOptions::opens_inode.
  Task<Attributes> create_and_open(InodeId directory, std::string name, CreateOptions options,
                                   OpenAccess access) const;
  // `access` is that of the open. CreateOptions::opens_inode counts as OpenAccess::kRead.
  Task<> close_inode(InodeId inode, OpenAccess access) const;

  Task<ReadResult> read(InodeId inode, uint64_t offset, size_t length) const;
  Task<WriteResult> write(InodeId inode, uint64_t offset, Bytes data, WriteMode mode,
                          UpdateOptions options = {}) const;
  Task<Attributes> set_attributes(InodeId inode, AttributeChanges changes,
                                  UpdateOptions options = {}) const;
  Task<Attributes> allocate_bytes(InodeId inode, uint64_t offset, uint64_t length,
                                  UpdateOptions options = {}) const;

  Task<Bytes> get_xattr(InodeId inode, std::string name, UpdateOptions options) const;
  // Removes the attribute if `value` is not set.
  Task<> update_xattr(InodeId inode, std::string name, std::optional<Bytes> value, XattrMode mode,
                      UpdateOptions options) const;

  // No update of names returns the attributes of a directory that it changes, because that read
  // would make all updates of the directory conflict.
  Task<Attributes> link(InodeId inode, InodeId directory, std::string name) const;
  RemovalTask remove_name(InodeId directory, std::string name, bool expects_directory,
                          RemovalCheck check = {}) const;
  RemovalTask rename(InodeId old_directory, std::string old_name, InodeId new_directory,
                     std::string new_name, RenameMode mode, RemovalCheck old_check = {},
                     RemovalCheck new_check = {}) const;

  // Like FileSystem::set_lock and wait_for_lock. Precondition: lock.mode != LockMode::kUnlocked.
  Task<Attributes> acquire_lock(InodeId inode, FileLock lock) const;
  Task<Attributes> wait_for_lock(InodeId inode, FileLock lock,
                                 std::function<bool()> is_cancelled) const;
  // Returns the sorted ranges of an owner. The result is valid until the caller suspends.
  const std::vector<FileLock>& get_granted_ranges(const OwnerKey& owner) const;
  // Records that the process with the locks of `held_owners` waits for `lock`, or for nothing if
  // that has no conflict or would close a cycle. Returns false if that cycle is a deadlock. Call it
  // periodically during the wait, with the same `probed_tokens`.
  Task<bool> store_lock_wait(std::vector<OwnerKey> held_owners, InodeId inode, FileLock lock,
                             ProbedTokens& probed_tokens) const;

  // After this call, announce_change of other clients waits for each new hold of this one. The
  // caller must then poll read_change_notice for each regular file of list_held_inodes.
  void accept_change_notices() const;
  std::vector<InodeId> list_held_inodes() const;
  bool has_hold(InodeId inode) const;
  // Fails with ENOENT unless has_hold(inode).
  Task<ChangeNotice> read_change_notice(InodeId inode) const;
  // Call once `notice.attributes` are applied. `exact_update_count` is the newest value for
  // Reference::get_exact_update_count, if there is one.
  Task<> acknowledge_change_notice(ChangeNotice notice,
                                   std::optional<uint32_t> exact_update_count) const;
  // Waits until each other client that accepts notices and has a hold on `inode` has acknowledged
  // attributes from after this call, has released the inode, has expired or has exceeded its
  // client timeout by half. It never fails, and it also ends once `is_cancelled` returns true.
  Task<> announce_change(InodeId inode, ChangeKind kind, std::function<bool()> is_cancelled) const;

  // Ends each running or later wait for an unknown outcome after `timeout`, with EINPROGRESS.
  void limit_outcome_waits(Duration timeout) const;
  Task<> sleep_for(Duration delay) const;
  uint64_t draw_random_number() const;

 private:
  Volume* volume_;
};

}  // namespace minitx::fs

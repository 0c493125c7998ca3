// The FUSE requests, as tasks. Each sends its reply if it succeeds; RequestTable replies to an
// error. Only the thread that polls the client runs them.
//
// Each update is durable before its reply. An fsync cannot tell whose updates its caller relies on,
// so it could not report a rollback to the right process.
//
// A path-based system call is a lookup and then further requests, and another mount can free the
// inode in between. Those requests then answer as if they had run just before the removal, or on
// the removed inode. Only an open needs the inode itself; see OpenRetry.
//
// server.cc has the requests about inodes, server_names.cc those about directories,
// server_files.cc those about open files, and server_locks.cc those about locks.
// server_leases.cc has the mount's part of fs/leases.h.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <fuse_lowlevel.h>

#include <chrono>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "fs/keyed_mutex.h"
#include "fs/leases.h"
#include "fs/names.h"
#include "minitx/fs/file_system.h"
#include "mount/deadlocks.h"
#include "mount/file_reference.h"
#include "mount/file_updates.h"
#include "mount/kernel_cache.h"
#include "mount/mount.h"
#include "mount/node_table.h"
#include "mount/reclaim_tracker.h"
#include "mount/rename_sources.h"
#include "mount/requests.h"
#include "mount/writeback_queue.h"

namespace minitx::mount {

class Server {
 public:
  // The arguments must outlive the server.
  Server(fs::FileSystem& file_system, const MountOptions& options);

  RequestTable& get_requests() { return requests_; }
  // Valid after FUSE_INIT has arrived.
  bool uses_page_cache() const;
  KernelCache& get_kernel_cache() { return kernel_cache_; }
  void set_device_number(dev_t device_number) { device_number_ = device_number; }

  Task<> forget(Request& request, fuse_ino_t node_id, uint64_t lookup_count);
  // `has_handle` is true for lseek and for a read through the page cache.
  Task<> get_attributes(Request& request, fuse_ino_t node_id, bool has_handle);
  // `has_handle` is true for ftruncate.
  Task<> set_attributes(Request& request, fuse_ino_t node_id, fs::AttributeChanges changes,
                        bool has_handle, bool has_explicit_time);
  Task<> read_link(Request& request, fuse_ino_t node_id);
  Task<> get_usage(Request& request);

  Task<> look_up(Request& request, Name name);
  // `mode` has the type. `link_target` is empty unless it is S_IFLNK.
  Task<> make_node(Request& request, Name name, mode_t mode, dev_t device, std::string link_target);
  Task<> create(Request& request, Name name, mode_t mode, fuse_file_info file);
  Task<> link(Request& request, fuse_ino_t node_id, Name name);
  Task<> remove_name(Request& request, Name name, bool expects_directory);
  Task<> rename(Request& request, Name old_name, Name new_name, unsigned flags);
  Task<> read_directory(Request& request, uint64_t handle_id, size_t max_bytes, off_t offset);

  // These three serve files and directories.
  Task<> open(Request& request, fuse_ino_t node_id, fuse_file_info file);
  Task<> release(Request& request, uint64_t handle_id);
  Task<> sync(Request& request, uint64_t handle_id);
  Task<> read(Request& request, fuse_file_info file, size_t length, off_t offset);
  Task<> write(Request& request, fuse_file_info file, Bytes data, off_t offset);
  void queue_writeback(QueuedWriteback writeback);
  Task<> allocate(Request& request, fuse_ino_t node_id, int mode, off_t offset, off_t length);

  Task<> get_lock(Request& request, fuse_ino_t node_id, fs::FileLock lock);
  Task<> set_lock(Request& request, uint64_t handle_id, fs::FileLock lock, bool waits);
  // Each close of a descriptor sends this.
  Task<> flush(Request& request, uint64_t handle_id, uint64_t owner_id);

  // Call about every 100 ms.
  void run_periodic_tasks();
  // Ends the waits for locks, and makes further invalidations fail.
  void stop();
  // Call once no further request is read.
  void cancel_writebacks() { writebacks_.cancel_writebacks(); }

 private:
  using Clock = std::chrono::steady_clock;
  // The node of the cluster, and whether the files may have cached pages. No group delays another.
  using FileGroup = std::pair<NodeId, bool>;

  // What waits for an announcement. The kernel has locked the inode for the first two, and has also
  // suspended its writebacks for the first.
  enum class Waiter : uint8_t { kTruncation, kWrite, kWriteback, kOther };

  struct Handle {
    NodePointer node;
    pid_t opener_thread_id = 0;
    bool is_read_write = false;
    uint64_t reported_writeback_error_count = 0;
    // Node::failed_writeback_count at the open or the last fsync that has reported them, and by
    // lock owner at the last such close or unlock.
    uint64_t known_failure_count = 0;
    absl::flat_hash_map<uint64_t, uint64_t> reported_failure_counts;
    // For a directory: the last page of entries, and the cursor at which it starts.
    std::vector<fs::DirectoryEntry> entries;
    uint64_t first_cursor = 0;
  };
  // After ESTALE, the kernel repeats an open once, from the first lookup. The lookups of that
  // thread then open the file that they find, so that no mount can free it again.
  struct OpenRetry {
    std::optional<fs::InodeId> opened_inode;
    Clock::time_point expiry_time;
  };

  // Runs `update`, which changes `node` and `other_node`, if that is not null.
  template <typename T>
  Task<T> run_update(Request& request, Task<T> update, NodePointer node,
                     NodePointer other_node = nullptr);
  // Returns whether `error` says that the inode of a request is freed, and the request has to
  // answer nevertheless. With a cache timeout, the kernel needs ESTALE to drop a cached name.
  bool is_removal_race(const fs::Error& error) const;
  // Gives ENOENT if another mount has freed a directory of `task`.
  template <typename T>
  Task<T> run_in_directory(Task<T> task);
  // Like run_update, for an update of the entries of `parent`.
  template <typename T>
  Task<T> run_directory_update(Request& request, Task<T> update, NodePointer parent,
                               NodePointer other_node = nullptr);

  // With `omits_fence`, these also work while this mount has lost its locks.
  Task<> refresh_attributes(NodePointer node, bool omits_fence = false);
  // For a change of the contents by a user other than root. Call it after refresh_attributes.
  Task<> clear_set_id_bits(Request& request, NodePointer node);
  // Repeats the kernel's permission check, with the attributes that it has just requested for it.
  static Task<> check_access(Request& request, NodePointer node, uint32_t mask);
  // Refreshes the attributes, and returns the current value for Node::page_data_version.
  Task<uint64_t> read_page_version(NodePointer node, bool omits_fence = false);
  // Reads the attributes of a regular file, raises the kernel's size to theirs, and drops stale
  // pages. `precedes_reply` says that the kernel gets the result next.
  Task<fs::Attributes> refresh_kernel_cache(NodePointer node, bool precedes_reply,
                                            bool omits_fence = false);
  // No notification lowers a size, and the kernel can discard a reply. So the mount calls stat on
  // the file, until the kernel has the size.
  Task<> lower_kernel_size(NodePointer node, std::vector<pid_t> thread_ids, Duration timeout);
  // Like lower_kernel_size, but follows the running write, whose end would extend the size again,
  // and the reply of KernelSize::forced_size. It takes the inode's lock, so no request may await
  // it.
  Task<> reset_kernel_size(NodePointer node);
  // Falls back to lower_kernel_size if another call keeps that lock, as in another node's outage.
  Task<> reset_size_unless_locked(NodePointer node);
  std::vector<pid_t> list_opener_thread_ids(const Node& node) const;
  // Await before a caller learns a size above KernelSize::forced_size.
  Task<> wait_for_forced_size(NodePointer node, Duration timeout);
  // Answers the request that reset_kernel_size causes.
  Task<> reply_to_size_reset(Request& request, NodePointer node);
  FileLocation get_file_location(const Node& node, std::vector<pid_t> thread_ids) const {
    return {get_file_id(node), std::move(thread_ids), options_.mount_point, node.id};
  }
  FileId get_file_id(const Node& node) const { return {device_number_, node.get_inode().number}; }
  void reply_attributes(Request& request, Node& node, const fs::Attributes& attributes) const;
  Task<> drop_lookups(NodePointer node, uint64_t lookup_count);
  // Waits until the files that are unlinked and closed now have been freed. Their forget requests
  // are asynchronous, so later requests can pass them.
  Task<> wait_for_freed_space();
  void revalidate_open_files();
  Task<> revalidate_file(NodePointer node);
  Task<> revalidate_files(FileGroup group, std::vector<NodePointer> nodes);
  // A lock may protect other files, and a writeback misses a store of the value in a stale page.
  Task<> revalidate_writable_pages(NodePointer excluded_node);

  // Waits until the other mounts have seen the changes that this one has made to the file.
  Task<> announce_changes(Request& request, NodePointer node, Waiter waiter = Waiter::kOther);
  // Restarts the timeouts of the requests that may be waiting for a refresh of the file.
  void record_refresh_progress(Node& node);
  // For a partial acknowledgment.
  Task<fs::PageState> block_stale_pages(NodePointer node, Waiter waiter, bool is_last_attempt);
  // Returns the copied pages that differ from the file.
  Task<std::vector<uint64_t>> list_stale_pages(NodePointer node);
  // munmap waits for its writebacks, and sends no other request. So they wait for the other mounts.
  Task<> reply_to_writeback(Request& request, NodePointer node, uint64_t offset, size_t length);
  Task<> announce_until_settled(Request& request, NodePointer node);
  bool has_unannounced_changes(const Node& node) const;
  // The kernel does not wait for the request of a last close. This waits until all mounts have
  // released the locks of the closes that have returned, or for a timeout.
  Task<> wait_for_closes(NodePointer node);
  Task<> wait_for_own_closes(fs::InodeId inode, Clock::time_point deadline);
  void poll_all_leases();
  Task<> poll_leases(NodeId node_id, std::vector<fs::InodeId> inodes,
                     std::vector<fs::StoredReference> leases);
  Task<> refresh_for_lease(NodePointer node);
  // Acknowledges announcements until none has come for a while.
  Task<> serve_lease(fs::InodeId inode, fs::StoredReference lease);

  // Counts one lookup.
  Task<NodePointer> add_node(Name name, fs::Attributes attributes, std::string link_target);
  fuse_entry_param make_entry(Node& node) const;
  Task<> reply_entry(Request& request, Name name, fs::Attributes attributes,
                     std::string link_target);
  // If both names of a rename give one inode, the kernel returns success without a request. So this
  // gives ENOENT if another client has moved `source` to `name`, and the rename request decides.
  Task<fs::Attributes> look_up_unless_moved(fs::InodeId directory, std::string name,
                                            std::optional<RenameSource> source);
  // The kernel drops the dentry of a failed lookup, which getcwd needs. So the lookup of a cached
  // directory does not wait for that directory's node. `*request` is null once it has a reply.
  Task<> reply_from_parent(std::shared_ptr<Request*> request, fs::InodeId directory, Name name);
  Task<fs::Attributes> create_inode(Request& request, NodePointer parent, std::string name,
                                    fs::CreateOptions options, std::string link_target);
  // For a create without O_EXCL. Returns std::nullopt if the name is gone again.
  Task<std::optional<fs::Attributes>> open_existing_file(Request& request, NodePointer parent,
                                                         std::string name, int flags);
  // For the name that a request removes or replaces.
  fs::RemovalCheck make_target_check(const Request& request, const Name& name) const;
  fs::RemovalTask run_removal(Request& request, fs::RemovalTask removal, NodePointer parent,
                              NodePointer new_parent = nullptr);
  // Drops the dentries that would keep an inode pinned after it has lost its last name.
  void drop_stale_names(std::optional<fs::InodeId> inode);

  // Starts or extends the OpenRetry of the caller.
  OpenRetry& start_open_retry(const Request& request);
  void end_open_retry(pid_t thread_id);
  void close_in_background(fs::InodeId inode);
  Task<> refresh_for_open(NodePointer node, bool keeps_pages);
  // Takes over one open_inode if the node is a regular file, and fills `file` for the reply.
  void open_handle(const Request& request, const NodePointer& node, fuse_file_info& file);
  void close_handle(uint64_t handle_id);

  // For an owner that may have locks. If `lock` is an unlock, this also applies it.
  Task<> prepare_lock_change(NodePointer node, fs::FileLock lock, Clock::time_point grant_time);
  std::vector<fs::OwnerKey> list_held_locks(const LockOwner& owner) const;
  Task<> search_for_deadlock(LockWait wait, std::shared_ptr<DeadlockSearch> search);
  Task<> wait_for_lock(Request& request, LockWait wait);
  // Fails once per owner after a writeback has failed that may have had stores through `handle`.
  static Task<> report_failed_writebacks(Handle& handle, uint64_t owner_id);
  // Moves the error of Node::has_kernel_writeback_error from the kernel to the mount.
  Task<> take_writeback_error(const Request& request, NodePointer node);
  // Sends the reply. Returns false instead if the owner has closed the file meanwhile.
  Task<bool> grant_lock(Request& request, LockWait wait, bool waits);
  Task<> undo_unreported_grants(NodePointer node, LockOwner owner, uint64_t holder_id);
  Task<> release_locks(NodePointer node, LockOwner owner);
  // Releases the flock and OFD locks of an open file, and then its open_inode.
  Task<> close_locked_file(NodePointer node, std::vector<LockOwner> owners);
  Task<> unlock_holder(fs::InodeId inode, fs::LockKind kind, uint64_t holder_id,
                       Clock::time_point grant_time);
  Task<> begin_page_fill(NodePointer node);
  // Await before the reply to a read that bypasses the page cache.
  Task<> reconcile_read_with_mappings(Request& request, NodePointer node, uint64_t offset,
                                      ByteView data);
  // `open_flags` lack the call's RWF_APPEND or RWF_NOAPPEND. `call` is empty if it is not read yet.
  Task<bool> is_appending_call(const Request& request, NodePointer node, int open_flags,
                               std::optional<SystemCall> call);
  // Returns the offset of the stored bytes.
  Task<uint64_t> store_write(Request& request, NodePointer node, Bytes data, uint64_t offset,
                             fuse_file_info file);
  // Outlasts an outage: the kernel does not send the pages again, and reports the error of a
  // timeout to whichever process asks first.
  Task<uint64_t> store_writeback(const Writeback& writeback);
  // Waits for those that have arrived, also if they are abandoned.
  Task<> wait_for_writebacks(NodePointer node);
  // Precondition: the caller holds the node's key of version_mutex_.
  Task<> drain_writebacks(NodePointer node);
  Task<> write_back(Request& request, QueuedWriteback queued);
  Task<> drop_pages_before_refresh(NodePointer node);
  // Await between the update of a write or an allocation and its reply. `is_displaced` says that
  // the bytes are not at the offset of the request.
  Task<> finish_write(Request& request, NodePointer node, uint64_t end_offset,
                      bool is_displaced = false);

  fs::FileSystem& file_system_;
  const MountOptions& options_;
  dev_t device_number_ = 0;
  RequestTable requests_;
  NodeTable nodes_;
  KernelCache kernel_cache_;
  WritebackQueue writebacks_;
  // By node id. Keeps an older size from being raised after a newer one was read.
  fs::KeyedMutex refresh_mutex_;
  // By node id. No writeback or page fill starts while read_page_version holds it.
  fs::KeyedMutex version_mutex_;
  fs::KeyedMutex size_reset_mutex_;  // By node id.
  fs::KeyedMutex holder_mutex_;      // By LockHolder::id.
  std::list<LockWait> lock_waits_;
  std::multiset<uint64_t> closing_generations_;  // One for each running close_locked_file.
  ReclaimTracker reclaims_;
  RenameSources rename_sources_;
  absl::flat_hash_map<uint64_t, std::shared_ptr<Handle>> handles_;
  // The nodes that may have a writable shared mapping.
  absl::flat_hash_set<fuse_ino_t> mapped_node_ids_;
  uint64_t last_handle_id_ = 0;
  uint64_t last_lock_holder_id_ = 0;
  // By thread id.
  absl::flat_hash_map<pid_t, OpenRetry> open_retries_;
  absl::flat_hash_set<pid_t> removal_retry_thread_ids_;
  // The inodes with a writeback that exceeded its timeout, and whose bytes the file may lack.
  absl::flat_hash_set<uint64_t> uncertain_generations_;
  bool is_stopping_ = false;
  // Those for which revalidate_files is running.
  absl::flat_hash_set<FileGroup> revalidated_groups_;
  // Those for which poll_leases and serve_lease are running.
  absl::flat_hash_set<NodeId> polled_node_ids_;
  absl::flat_hash_set<uint64_t> served_lease_tokens_;
  Clock::time_point next_revalidation_time_;
};

template <typename T>
Task<T> Server::run_update(Request& request, Task<T> update, NodePointer node,
                           NodePointer other_node) {
  Generations generations(1, node->get_inode().generation);
  if (other_node) generations.push_back(other_node->get_inode().generation);
  co_await requests_.begin_update(request, std::move(generations));
  co_return co_await update;
}

}  // namespace minitx::mount

// The inodes that the kernel knows, by FUSE node id.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <fuse_lowlevel.h>

#include <algorithm>
#include <atomic>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "fs/lock_waits.h"
#include "fs/state_format.h"
#include "minitx/fs/result.h"
#include "minitx/fs/types.h"
#include "mount/attribute_delivery.h"
#include "mount/page_copies.h"
#include "mount/thread_status.h"

namespace minitx::mount {

struct Name {
  fuse_ino_t parent_id = 0;
  std::string name;

  bool operator==(const Name&) const = default;
  template <typename State>
  friend State AbslHashValue(State state, const Name& value) {
    return State::combine(std::move(state), value.parent_id, value.name);
  }
};

// The kernel's id is the hash of an address, which a later process can reuse.
using LockOwner = std::pair<fs::LockKind, uint64_t>;

// Lasts from the first lock of an owner on a node to the close that releases its locks.
struct LockHolder {
  uint64_t id = 0;         // FileLock::owner for the library. Never reused, and never 0.
  uint64_t handle_id = 0;  // Of the last lock request.
  // What the callers know that they have. A request that fails after its grant can leave more.
  std::vector<fs::FileLock> reported_ranges;
  // When they last got a lock while they had none. No earlier request is under these locks.
  std::chrono::steady_clock::time_point grant_time = std::chrono::steady_clock::now();
  bool has_unreported_grant = false;
  uint64_t running_request_count = 0;
  // When a signal last ended a wait, and the state of its search for a deadlock.
  std::optional<std::chrono::steady_clock::time_point> interruption_time;
  fs::ProbedTokens probed_tokens;
};

// Bounds of the kernel's size of a file. The kernel may discard a reply, or process it late.
struct KernelSize {
  void lower_min_size(uint64_t size) {
    min_size = std::min(min_size, size);
    pending_min_size = std::min(pending_min_size, size);
  }
  void record_reply(uint64_t size) {
    lower_min_size(size);
    max_size = std::max(max_size, size);
    max_reply_size = std::max(max_reply_size, size);
  }
  // Call at the reply to a write or an allocation.
  void record_extension(uint64_t end_offset) {
    pending_min_size = end_offset;
    max_size = std::max(max_size, end_offset);
  }
  // Call at a reply that the kernel never discards.
  void record_forced_reply(uint64_t size) {
    lower_min_size(size);
    pending_min_size = max_size = forced_size = size;
    ++forced_reply_count;
  }
  // Call at a request that the kernel sends under the inode's lock. It has processed the reply to
  // the previous one.
  void record_locked_request() {
    min_size = std::max(min_size, pending_min_size);
    forced_size = UINT64_MAX;
  }
  // Returns whether the call that holds the inode's lock may still replace the file's `size`.
  bool may_change_at_reply(uint64_t size) const {
    return waiting_write_count > 0 || waiting_truncation_size || forced_size < size ||
           has_truncation_since(finished_truncation_count);
  }
  bool has_truncation_since(uint64_t finished_count) const {
    return running_truncation_count > 0 || is_being_reset ||
           finished_truncation_count != finished_count;
  }

  uint64_t min_size = UINT64_MAX;
  uint64_t pending_min_size = 0;  // Holds once the kernel has processed the last reply.
  uint64_t max_size = 0;
  // From a reply that the kernel may not have processed yet. It then sets this size whatever has
  // raised it since, and discards the dirty pages beyond it.
  uint64_t forced_size = UINT64_MAX;
  uint64_t forced_reply_count = 0;
  // Among the replies since the last KernelCache::invalidate_attributes.
  uint64_t max_reply_size = 0;
  // The size before a truncation by another client that no getattr reply has reported, or 0.
  uint64_t outdated_size = 0;
  // How often the file was found smaller than the kernel may think, and that count when the
  // kernel's size was last found not to be too large.
  uint64_t reduction_count = 0;
  uint64_t confirmed_reduction_count = 0;
  uint64_t running_truncation_count = 0;
  uint64_t finished_truncation_count = 0;
  // That of a truncation that waits for other mounts.
  std::optional<uint64_t> waiting_truncation_size;
  // The writes and allocations that are stored, and whose replies will extend the kernel's size.
  uint32_t waiting_write_count = 0;
  bool is_being_raised = false;
  // Server::reset_kernel_size is running, its request has arrived, and `reduction_count` at its
  // reply.
  bool awaits_reset = false;
  bool is_being_reset = false;
  uint64_t reset_reduction_count = 0;
};

// The kernel splits a write call after 256 page fragments. This describes its next request.
struct WriteContinuation {
  pid_t thread_id = 0;
  uint64_t offset = 0;
  size_t remaining_count = 0;  // In bytes. 0 if the call is not known.
  SystemCall call;
  bool is_stored = false;  // The first request has stored the whole call.
};

// The last page of a write through the page cache that waits for other mounts. Unless that page is
// filled, the kernel keeps it locked until the reply.
struct WaitingWrite {
  uint64_t page_offset = 0;
  std::chrono::steady_clock::time_point start_time = std::chrono::steady_clock::now();
};

// It is stored, and its reply waits for other mounts.
struct WaitingWriteback {
  fuse_req_t handle = nullptr;
  size_t length = 0;
};

// A page that is filled during a write of its bytes can lack them, or end at the earlier size.
struct WrittenRange {
  void record_fill(uint64_t offset, size_t length) {
    if (offset < end_offset && begin_offset < offset + length) has_fill = true;
  }

  uint64_t begin_offset = 0;
  uint64_t end_offset = 0;
  bool has_fill = false;
};

// Its inode is pinned: the kernel may open it after this mount removes its last name.
struct Node {
  fs::InodeId get_inode() const { return attributes.inode; }
  bool is_regular_file() const { return S_ISREG(attributes.mode); }
  bool may_have_pages() const { return page_fill_count != invalidated_fill_count; }
  // Stores attributes that were just read.
  void update_attributes(const fs::Attributes& current);
  void fail_next_flush(int writeback_error_number);
  // Returns 0 if `owner` has no lock.
  uint64_t get_lock_holder_id(const LockOwner& owner) const {
    return lock_holders.contains(owner) ? lock_holders.at(owner).id : 0;
  }
  // Returns null if the holder has ended.
  LockHolder* find_lock_holder(const LockOwner& owner, uint64_t holder_id) {
    const auto entry = lock_holders.find(owner);
    return entry != lock_holders.end() && entry->second.id == holder_id ? &entry->second : nullptr;
  }

  fuse_ino_t id = 0;
  fs::Attributes attributes;  // As last read.
  Name name;                  // Of the last lookup or rename.
  // Those of its dentries, which the kernel keeps after another mount has changed them.
  absl::flat_hash_set<Name> cached_names;
  std::string link_target;
  KernelSize kernel_size;
  AttributeDelivery delivery;
  WriteContinuation continuation;
  WrittenRange last_write;
  std::weak_ptr<WaitingWrite> waiting_write;
  uint32_t running_notification_count = 0;
  // When a writeback last ended during one. An invalidation writes one dirty page at a time.
  std::chrono::steady_clock::time_point invalidation_progress_time;
  uint64_t lookup_count = 0;
  uint64_t open_count = 0;
  // It has no name, but a working directory or an O_PATH descriptor seems to refer to it.
  bool is_held = false;
  // Another client has changed the permissions, so the kernel may have old ones.
  bool needs_permission_checks = false;
  // The owners that may have a lock.
  absl::flat_hash_map<LockOwner, LockHolder> lock_holders;

  // The requests that added pages to the kernel's page cache, and how many of them an invalidation
  // has followed. No cached page is older than `page_data_version`.
  uint64_t page_fill_count = 0;
  uint64_t invalidated_fill_count = 0;
  uint64_t page_data_version = 0;
  // The values of `page_fill_count` before the fills that have no reply yet.
  std::set<uint64_t> running_fill_ids;
  // By page offset: the threads of KernelCache::block_pages. 0 until the thread runs.
  absl::flat_hash_map<uint64_t, const std::atomic<pid_t>*> page_dropper_ids;
  // While it is stored, no page lacks a change that has returned on another client.
  std::optional<fs::StoredReference> page_lease;
  // What this node's writebacks have added to the data version. They make no page stale, so
  // `page_data_version` omits it.
  uint64_t writeback_version_sum = 0;
  uint64_t running_writeback_count = 0;
  uint64_t unfinished_writeback_count = 0;  // Includes those that wait to start.
  bool is_announcing_writebacks = false;
  std::vector<WaitingWriteback> waiting_writebacks;
  // The writebacks since `running_notification_count` was last 0.
  uint64_t notified_writeback_count = 0;
  bool has_refresh_progress = false;  // Since Server::poll_leases last looked.
  // A writable shared mapping needs a handle with O_RDWR, and the first one drops all earlier
  // pages. So pages are copied only while there is such a handle.
  uint64_t read_write_handle_count = 0;
  PageCopies page_copies;
  // The failed writebacks that the mount reports in place of the kernel, how many of them had
  // failed at the last fsync, and the last error.
  uint64_t writeback_error_count = 0;
  uint64_t reported_writeback_error_count = 0;
  fs::Error writeback_error;
  bool fails_next_flush = false;
  // Includes those that the kernel reports. It gives each to the first close or read of any
  // process.
  uint64_t failed_writeback_count = 0;
  int last_writeback_error_number = 0;
  // The kernel may have the error of a writeback, and would end the next close without a flush.
  bool has_kernel_writeback_error = false;
};

// A task holds one, since the kernel may forget the node of an abandoned request.
using NodePointer = std::shared_ptr<Node>;

// A directory has one node for each parent in which a lookup found it. With a single node, the
// kernel would have to move its dentry after another mount has moved the directory. That needs the
// rename lock, so it fails with ESTALE during any rename between directories, its own included.
class NodeTable {
 public:
  explicit NodeTable(fs::InodeId root);

  const NodePointer& get_node(fuse_ino_t id) const { return nodes_.at(id); }
  const absl::flat_hash_map<fuse_ino_t, NodePointer>& get_nodes() const { return nodes_; }
  // Returns null if a lookup of `inode` in `parent_id` would create a node.
  NodePointer find_node(fuse_ino_t parent_id, fs::InodeId inode) const;
  // Returns null if the kernel has no dentry of that name.
  NodePointer find_node(const Name& name) const;

  // Counts one lookup. A new node has lookup_count == 1.
  NodePointer add_lookup(const Name& name, const fs::Attributes& attributes);
  // Returns whether that removed the node.
  bool drop_lookups(Node& node, uint64_t lookup_count);
  // Follows the kernel, which has moved its dentry.
  void move_name(const Name& old_name, const Name& new_name);
  // Follows the kernel, which has dropped its dentry. Returns the node that had it, or null.
  NodePointer remove_name(const Name& name);
  // Returns the cached names of all nodes of `inode`.
  std::vector<Name> list_cached_names(fs::InodeId inode) const;

 private:
  // The generation, and for a directory the node id of its parent.
  using Key = std::pair<uint64_t, fuse_ino_t>;

  static Key make_key(fuse_ino_t parent_id, fs::InodeId inode);
  void set_name(Node& node, const Name& name);
  void remove_key(const Node& node);

  absl::flat_hash_map<fuse_ino_t, NodePointer> nodes_;
  absl::flat_hash_map<Key, fuse_ino_t> ids_by_key_;
  absl::flat_hash_map<Name, fuse_ino_t> ids_by_name_;
  absl::flat_hash_map<uint64_t, std::vector<fuse_ino_t>> ids_by_generation_;
  fuse_ino_t last_id_ = FUSE_ROOT_ID;
};

}  // namespace minitx::mount

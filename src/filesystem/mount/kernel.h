// Everything that the mount sends to the kernel. FuseKernel implements it, and unit tests replace
// it.
#pragma once

#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "minitx/fs/types.h"
#include "mount/clock.h"

namespace minitx::mount {

// The kernel has one inode, with its own size, permissions and pages, for each of these ids.
using FuseNodeId = uint64_t;
inline constexpr FuseNodeId kRootNodeId = 1;
using HandleId = uint64_t;
// An opaque value that identifies a request until its reply.
using RequestId = void*;

struct Name {
  FuseNodeId parent_id = 0;
  std::string name;

  bool operator==(const Name&) const = default;
  template <typename State>
  friend State AbslHashValue(State state, const Name& value) {
    return State::combine(std::move(state), value.parent_id, value.name);
  }
};

using ThreadId = uint32_t;
// The id of every thread outside the mount's PID namespace.
inline constexpr ThreadId kUnknownThreadId = 0;

// All that the mount knows of a calling process. Its supplementary groups are unknown.
struct Caller {
  uint32_t user_id = 0;
  uint32_t group_id = 0;
  ThreadId thread_id = kUnknownThreadId;
  // The kernel has found that the caller of a write or truncation lacks CAP_FSETID.
  bool clears_set_id_bits = false;
  // The mask of the effective capabilities, if Request::identify_caller has found it.
  std::optional<uint64_t> capabilities;
};

struct StatusReply {
  int error_number = 0;
};
struct AttributesReply {
  fs::Attributes attributes;
  Duration timeout = {};
};
// The kernel caches no name. With that of a file, it would give ENOTDIR without a request for a
// path through a directory that has replaced the file.
struct EntryReply {
  FuseNodeId node_id = 0;
  AttributesReply inode;
};
struct OpenReply {
  HandleId handle_id = 0;
  // Reads and writes bypass the page cache, and mmap with MAP_SHARED fails with ENODEV.
  bool is_direct = false;
  // Otherwise the kernel drops the cached pages before the open returns.
  bool keeps_pages = false;
};
struct CreateReply {
  EntryReply entry;
  OpenReply file;
};
struct LinkTargetReply {
  std::string target;
};
struct WriteReply {
  size_t length = 0;
};
struct XattrLengthReply {
  size_t length = 0;
};
struct LockReply {
  std::optional<fs::FileLock> conflict;
};
struct DirectoryReply {
  // `next_cursor` is the offset after the entry. The kernel gets the entries that fit `max_bytes`.
  std::vector<fs::DirectoryEntry> entries;
  size_t max_bytes = 0;
};
using Reply = std::variant<StatusReply, AttributesReply, EntryReply, OpenReply, CreateReply, Bytes,
                           LinkTargetReply, WriteReply, XattrLengthReply, LockReply, DirectoryReply,
                           fs::Usage>;

struct NodeLocation {
  FuseNodeId id = 0;
  // Relative to the mount point. It is empty if the node or an ancestor has lost its name.
  std::string path;
  // A helper that finds no path may use a NodeAlias, which waits for the root directory's lock.
  bool may_use_alias = false;
  // The node is open, so a page can be locked by a fill that awaits its reply. posix_fadvise starts
  // fills also through a write-only descriptor.
  bool has_readers = false;
};

enum class PathState : uint8_t {
  // Each directory of the path has its dentry there.
  kFound,
  // The kernel could not move a dentry, or the path has changed.
  kBusy,
  kUnreachable
};

// Where the journals of SQLite are that a process has open.
enum class JournalUse : uint8_t { kNone, kOnlyThisMount, kOtherFileSystem };

struct DentryRename {
  FuseNodeId node_id = 0;
  NodeLocation old_parent;
  std::string old_name;
  NodeLocation new_parent;
  std::string new_name;
};

// The tasks can cause requests that HelperService must answer.
class Kernel {
 public:
  virtual ~Kernel() = default;

  // Returns false if the kernel no longer waits for the reply.
  virtual bool send_reply(RequestId request_id, const Reply& reply) = 0;
  // Returns whether the caller has received a signal.
  virtual bool is_interrupted(RequestId request_id) const = 0;
  // For these four, see thread_status.h.
  virtual std::optional<uint32_t> find_process_id(ThreadId thread_id) const = 0;
  virtual std::optional<bool> find_fatal_signal(ThreadId thread_id) const = 0;
  virtual std::optional<uint64_t> find_capabilities(ThreadId thread_id) const = 0;
  virtual Task<JournalUse> find_journal_use(ThreadId thread_id) = 0;

  // Ends the timeout of the node's cached attributes.
  virtual void expire_attributes(FuseNodeId node_id) = 0;
  // These two wait for the node's running page fills, and never for its inode lock.
  virtual Task<> invalidate_pages(NodeLocation location) = 0;
  virtual Task<> raise_size(NodeLocation location, uint64_t size) = 0;
  // These two make the kernel request and apply the node's attributes, the second with a forced
  // reply under the inode lock. They return false if the node is unreachable or stays locked.
  virtual Task<bool> fetch_attributes(NodeLocation location) = 0;
  virtual Task<bool> force_attributes(NodeLocation location) = 0;
  // Breaks the leases of F_SETLEASE on the node, and waits for their end, as an open for writing
  // does.
  virtual Task<> break_leases(NodeLocation location) = 0;
  // From the end of the first function until the second, the node gets no write lease.
  virtual Task<> deny_write_leases(FuseNodeId node_id) = 0;
  virtual void allow_write_leases(FuseNodeId node_id) = 0;
  // Returns true only if, at some time during the call, no update had the directory's inode lock.
  virtual Task<bool> is_directory_unlocked(NodeLocation location) = 0;
  // These two move the dentry of a directory. Only the second waits for the kernel's rename lock,
  // but it needs the permission to write both parents.
  virtual Task<PathState> look_up_path(NodeLocation location) = 0;
  virtual Task<> rename_dentry(DentryRename rename) = 0;

  // Drops all dentries that no process uses. Returns false if the mount lacks the privilege.
  virtual Task<bool> drop_unused_names() = 0;
  // Drops the dentries even if they are in use. It waits for the locks of their directories, so no
  // request may await it.
  virtual Task<> drop_names(std::vector<Name> names) = 0;
};

}  // namespace minitx::mount

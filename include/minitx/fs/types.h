// Vocabulary types and limits of the file-system library.
#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "minitx/minitransaction.h"
#include "minitx/types.h"

namespace minitx::fs {

inline constexpr size_t kBlockBytes = 4096;
inline constexpr size_t kMaxNameBytes = 255;
inline constexpr size_t kMaxLinkTargetBytes = 4095;
inline constexpr uint64_t kMaxFileBytes = uint64_t{512} << 30;
// Limit on one read, write or allocation.
inline constexpr size_t kMaxTransferBytes = size_t{8} << 20;
// The limits of Linux on extended attributes. The list has each name and a null character.
inline constexpr size_t kMaxXattrNameBytes = 255;
inline constexpr size_t kMaxXattrValueBytes = 65536;
inline constexpr size_t kMaxXattrListBytes = 65536;
// Limit on all attributes of one inode. Each counts its name, its value and 5 bytes.
inline constexpr size_t kMaxInodeXattrBytes = size_t{192} << 10;

// Nanoseconds since the Unix epoch.
using Timestamp = int64_t;

// Names one inode forever. After the inode is freed, operations on it fail with ESTALE.
struct InodeId {
  // Unique among the live inodes.
  uint64_t number = 0;
  uint64_t generation = 0;

  NodeId get_node_id() const { return number >> 32; }
  // Returns the S_IFMT bits of the mode.
  uint32_t get_type() const { return (generation & (is_external() ? 0xe : 0xf)) << 12; }
  // Returns whether this is a regular file whose contents are in an external pool.
  bool is_external() const { return (generation & 0xf) == kExternalFileType; }

  bool operator==(const InodeId&) const = default;

  // The low 4 bits of an external file's `generation` are S_IFREG >> 12, with the lowest bit set.
  static constexpr uint64_t kExternalFileType = 9;
};

// Names one external block pool forever.
struct PoolId {
  InodeId inode;

  bool operator==(const PoolId&) const = default;
};

struct Attributes {
  InodeId inode;
  uint32_t mode = 0;  // Type and permissions.
  uint32_t user_id = 0;
  uint32_t group_id = 0;
  uint64_t device = 0;
  uint64_t link_count = 0;
  // In bytes; for a directory, the number of entries.
  uint64_t size = 0;
  // Pointer blocks included.
  uint64_t block_count = 0;
  // External files only: the bytes of their blocks in the pool.
  uint64_t external_bytes = 0;
  // Directories only. The root is its own parent.
  uint64_t parent_number = 0;
  // Regular files only. Each write, append, truncation, publication and free changes it to a random
  // value, so compare it for equality only. It depends on no clock.
  uint64_t data_version = 0;
  Timestamp access_time = 0;
  Timestamp modification_time = 0;
  Timestamp change_time = 0;
  // Each update of the inode raises it by 1 or more. It wraps around.
  uint32_t update_count = 0;
};

struct AttributeChanges {
  std::optional<uint32_t> permissions;
  std::optional<uint32_t> user_id;
  std::optional<uint32_t> group_id;
  std::optional<uint64_t> size;
  std::optional<Timestamp> access_time;
  std::optional<Timestamp> modification_time;
};

struct CreateOptions {
  uint32_t permissions = 0644;
  uint32_t user_id = 0;
  uint32_t group_id = 0;
  // For create(): the S_IFMT bits of a regular file (also 0), FIFO, socket or device.
  uint32_t type = 0;
  uint64_t device = 0;
  // The preferred node of the inode. Default: a random node that serves for a directory, else the
  // parent's.
  std::optional<NodeId> node_id;
  // Also has the effect of FileSystem::open_inode, in the same minitransaction.
  bool opens_inode = false;
  // If this is set, a regular file is an external file, whose contents are extents of this pool.
  std::optional<PoolId> pool;
};

// Where allocate_blocks looks first.
struct BlockPlacement {
  // Default: the inode's node.
  std::optional<NodeId> node_id;
  // Selects a bitmap of that node, modulo their number. Default: a random one.
  std::optional<uint64_t> bitmap_index;
};

enum class RenameMode : uint8_t { kReplace, kNoReplace };

// kCreate fails with EEXIST if the attribute exists, and kReplace with ENODATA if it does not.
enum class XattrMode : uint8_t { kCreateOrReplace, kCreate, kReplace };

inline constexpr uint64_t kMaxLockOffset = INT64_MAX;

// The locks of fcntl and of flock. Locks of different kinds never conflict. kClosing has the rules
// of kWholeFile; a mount takes one to announce that a close is about to release its other locks.
enum class LockKind : uint8_t { kRange, kWholeFile, kClosing };
enum class LockMode : uint8_t { kUnlocked, kShared, kExclusive };

struct FileLock {
  LockKind kind = LockKind::kRange;
  LockMode mode = LockMode::kUnlocked;
  // Any value. Equal values of different FileSystem objects are different owners.
  uint64_t owner = 0;
  // Inclusive. kWholeFile requires the defaults.
  uint64_t first_offset = 0;
  uint64_t last_offset = kMaxLockOffset;
  // Only for the result of find_conflicting_lock.
  uint32_t process_id = 0;
};

struct DirectoryEntry {
  std::string name;
  InodeId inode;
  // Continues the listing after this entry. Between 1 and 2^62.
  uint64_t next_cursor = 0;
};

struct Usage {
  uint64_t inode_count = 0;
  uint64_t free_inode_count = 0;
  uint64_t block_count = 0;
  uint64_t free_block_count = 0;
};

struct FormatOptions {
  // Inodes in each 4 MiB of address space: a multiple of 64, from 64 to 8,192.
  uint32_t inodes_per_group = 4096;
  // Is shown each part of the file system's space that holds data. The format erases the data if
  // this returns true for every part. Otherwise, or if this is empty, it fails with ENODEV.
  std::function<bool(ByteView data)> may_overwrite;
};

struct FileSystemOptions {
  Acknowledgment ack = Acknowledgment::kDurable;
  // For one operation, retries included.
  Duration timeout = std::chrono::seconds(30);
  // Further wait for the outcome of an update that was in flight at the timeout.
  Duration outcome_timeout = std::chrono::seconds(30);
  // Other clients may release this one's open files and locks after this long without a heartbeat.
  // From 10 ms to 1 hour. Without a background thread, poll the client several times as often.
  Duration client_timeout = std::chrono::seconds(10);
  size_t cache_bytes = size_t{32} << 20;
  // A directory doubles once it is seen with more entries than this per block of 512 slots. The
  // share of insertions that take a second exchange is the share of occupied slots.
  uint32_t split_entry_count = 24;
  // Must equal the client's ClientOptions::use_background_thread.
  bool use_background_thread = true;
  // If set, open() formats a cluster that has no file system and no data in its bitmap ranges.
  std::optional<FormatOptions> format;
  // Called after a rollback, once the cache is dropped. Only early acknowledgments can be lost.
  std::function<void(const RollbackNotice&)> on_rollback;
};

}  // namespace minitx::fs

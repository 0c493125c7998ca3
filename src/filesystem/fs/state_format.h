// The stored state of running processes: who is alive, and what each has open or locked.
//
// A client, which is one FileSystem object, gets a ClientRecord when it first needs one. Each of
// its open files and locks is a Reference on the inode's node, and counts in
// Inode::reference_count. An inode without a name is freed with its last reference, so every inode
// has a name or a reference. A reference is abandoned once its client's record is gone, and any
// client may then release it.
#pragma once

#include "fs/layout.h"

namespace minitx::fs {

// In the first group of each node. It changes when a client expires that used the node under a
// lock.
constexpr Address get_fence_address(NodeId node_id) { return get_group_address(node_id, 0) + 256; }
// In the first group of each node. The expiry of a client whose record was on the node adds a
// random number, and the sweeper clears the word once it has released that client's references.
constexpr Address get_expiry_mark_address(NodeId node_id) {
  return get_group_address(node_id, 0) + 248;
}
// The client that searches for abandoned references keeps changing this word.
inline constexpr Address kSweeperHeartbeatAddress = kSuperblockAddress + 128;
// The sweeper reads this many of each node's first groups every few seconds. Client records and
// holds without a client go there if they can, and are valid anywhere.
inline constexpr uint64_t kWatchedGroupCount = 32;

// Never reused. All zeros means no client.
struct ClientId {
  // The low bits of the nonce. They count the records of one client.
  static constexpr uint64_t kSequenceMask = (uint64_t{1} << 20) - 1;

  // Returns a value that is the same for all records of one client.
  uint64_t get_client_key() const { return nonce & ~kSequenceMask; }

  uint64_t nonce = 0;
  Address address = 0;  // The address of the ClientRecord.

  bool operator==(const ClientId&) const = default;
};

enum class StateKind : uint16_t {
  kFree,
  kClient,
  kHold,
  kRangeLock,
  kWholeFileLock,
  kVersion3Lease,  // A kHold whose other fields have no meaning. Nothing creates one.
  kLockWait,
  kExecutionHold,  // See write_denial.h.
  kClosingLock,
  kWriteHold,  // See write_denial.h.
  kAllocation  // An AllocationRecord; see pool_format.h.
};

// Returns what a record of `kind` adds to InodeExtension::execution_count.
constexpr int32_t get_execution_weight(StateKind kind) {
  if (kind == StateKind::kWriteHold) return -1;
  return kind == StateKind::kExecutionHold ? 1 : 0;
}

// A superset of some node ids, modulo kBitCount.
struct FencedNodes {
  static constexpr NodeId kBitCount = 120;

  void insert_node(NodeId node_id) {
    bits[node_id % kBitCount / 8] |= 1 << node_id % 8;
    if (node_id >= kBitCount) has_large_id = 1;
  }
  bool may_contain(NodeId node_id) const {
    return (bits[node_id % kBitCount / 8] >> node_id % 8 & 1) != 0;
  }

  std::array<uint8_t, kBitCount / 8> bits = {};
  uint8_t has_large_id = 0;  // 0 if every id is below kBitCount.
};

struct ClientRecord {
  ClientId id;
  StateKind kind = StateKind::kClient;
  std::array<uint16_t, 3> reserved = {};
  uint64_t heartbeat_count = 0;
  // Others may expire the client after they have seen no heartbeat for this long.
  int64_t timeout_ns = 0;
  // 0 before its first lock, and then raised by each read of a fence. Format version 2 stored 1,
  // which stands for all nodes.
  uint64_t uses_fences = 0;
  // The nodes whose fences the client may compare. Its expiry needs only those.
  FencedNodes fenced_nodes;
};

// A hold, which keeps its inode from being freed, or one locked range. For kLockWait, which
// counts as a lock without a range, see lock_waits.h.
struct Reference {
  // A hold without a client marks an inode whose removal any client may finish.
  ClientId client;
  StateKind kind = StateKind::kFree;
  // In a hold, this field and the two offsets have other meanings; see accepts_notices.
  uint16_t is_exclusive = 0;
  uint32_t process_id = 0;
  // Random. Identifies a hold, or all locks of one owner and kind.
  uint64_t token = 0;
  Address inode = 0;
  uint64_t first_offset = 0;
  uint64_t last_offset = 0;
  // The locks of an inode form a list that starts at Inode::first_lock.
  LockIndex next_lock = 0;
  uint32_t lock_version = 0;  // See OwnerLocks::version, or get_exact_update_count for a hold.

  bool is_hold() const {
    return kind == StateKind::kHold || kind == StateKind::kVersion3Lease ||
           kind == StateKind::kExecutionHold || kind == StateKind::kWriteHold;
  }
  bool is_lock() const {
    return kind == StateKind::kRangeLock || kind == StateKind::kWholeFileLock ||
           kind == StateKind::kClosingLock || kind == StateKind::kLockWait;
  }
  // Returns whether this is a hold whose client acknowledges notices; see change_notices.h.
  bool accepts_notices() const {
    return is_hold() && kind != StateKind::kVersion3Lease && is_exclusive != 0;
  }
  uint32_t get_notice_count() const { return first_offset; }
  uint32_t get_acknowledged_count() const { return last_offset >> 32; }
  bool has_pending_notice() const { return get_notice_count() != get_acknowledged_count(); }
  // The client has applied the attributes with this Inode::update_count.
  uint32_t get_applied_update_count() const { return last_offset; }
  // The client's kernel will get no size from before this Inode::update_count.
  uint32_t get_exact_update_count() const { return lock_version; }
  bool has_same_owner(const Reference& other) const {
    return client == other.client && token == other.token;
  }
};

static_assert(sizeof(ClientRecord) == kStateBytes && sizeof(Reference) == kStateBytes);
static_assert(offsetof(ClientRecord, kind) == offsetof(Reference, kind));

// The bytes of a hold that no notice changes.
inline constexpr size_t kConstantHoldBytes = offsetof(Reference, first_offset);

struct StoredReference {
  Address address = 0;
  Reference reference;
};

// The state records of a group lie in its last kLockIndexesPerGroup units of kStateBytes.
inline constexpr uint64_t kLockIndexesPerGroup = 512;

constexpr LockIndex get_lock_index(Address address) {
  const uint64_t offset = get_offset(address);
  return offset / kGroupBytes * kLockIndexesPerGroup + offset / kStateBytes % kLockIndexesPerGroup;
}
constexpr Address get_lock_address(NodeId node_id, LockIndex index) {
  return make_address(node_id,
                      (index / kLockIndexesPerGroup + 1) * kGroupBytes -
                          (kLockIndexesPerGroup - index % kLockIndexesPerGroup) * kStateBytes);
}

}  // namespace minitx::fs

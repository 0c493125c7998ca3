// The parameters and results of the operations of MountInterface.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <functional>
#include <optional>
#include <string>
#include <tuple>

#include "fs/state_format.h"
#include "minitx/fs/task.h"
#include "minitx/fs/types.h"

namespace minitx::fs {

Timestamp get_current_time();

enum class OpenAccess : uint8_t {
  kRead,
  // Until the close, each open with kDenyWrite by any client fails with ETXTBSY.
  kWrite,
  // Until the close, each open with kWrite and each change of the file's data or size by any client
  // fails with ETXTBSY.
  kDenyWrite
};

struct EntryName {
  InodeId directory;
  std::string name;
};

struct OpenOptions {
  OpenAccess access = OpenAccess::kRead;
  // If set, the open fails with ESTALE unless this entry names the inode.
  std::optional<EntryName> expected_name;
};

// An update applies these to the inode as it is at the commit.
struct UpdateOptions {
  // The update clears S_ISUID, and S_ISGID if S_IXGRP is set, unless the inode is a directory.
  // AttributeChanges::permissions overrides this.
  bool clears_set_id_bits = false;
  // If set, the update fails with the error that this returns. It may be called with stale values
  // first, and may use only `mode`, `user_id` and `group_id`.
  std::function<std::optional<Error>(const Attributes&)> check_permission;
  // If set, the update of a regular file fails with EAGAIN unless it has this data version.
  std::optional<uint64_t> expected_data_version;
  // Likewise for the size, which an allocation raises without a new data version.
  std::optional<uint64_t> expected_size;
};

enum class WriteMode : uint8_t {
  kOverwrite,
  // The write ignores its offset, and starts at the end of the file.
  kAppend,
  // The write is refused if it starts beyond the end of the file, or would replace a byte that was
  // written, even a zero. The file must be open, and a gap that is older than that open can count
  // as written; see gap_map.h.
  kNoOverwrite
};

struct WriteResult {
  // With WriteMode::kNoOverwrite: nothing has changed, and `attributes` has the current size.
  bool is_refused = false;
  uint64_t offset = 0;
  Attributes attributes;
  // If this differs from the version that the caller has cached, another change came in between.
  uint64_t previous_data_version = 0;
};

struct ReadResult {
  Bytes data;
  Attributes attributes;
};

enum class ChangeKind : uint8_t {
  kOther,
  // The update may have lowered the size.
  kTruncation
};

// A hold of this client and its inode, as of one instant.
struct ChangeNotice {
  // Returns whether an update of another client waits for an acknowledgment.
  bool is_pending() const { return hold.reference.has_pending_notice(); }

  StoredReference hold;
  Attributes attributes;
  // The hold has been released, for example after the expiry of this client.
  bool has_lost_hold = false;
};

// Conditions on the inode that loses a name.
struct RemovalCheck {
  // If set, it must accept the inode's user_id, or the update fails with EPERM.
  std::function<bool(uint32_t user_id)> is_owner_allowed;
  // If set, it must have this name or none, or the update fails with EAGAIN.
  std::optional<InodeId> expected_inode;
  // The update also fails with EAGAIN if `expected_inode` has no name left.
  bool requires_expected_inode = false;
};

// Yields the inode that lost its last name, unless the same minitransaction freed it.
using RemovalTask = Task<std::optional<InodeId>>;

// The inode's generation, the kind and the owner.
using OwnerKey = std::tuple<uint64_t, LockKind, uint64_t>;
// The tokens of the lock waits whose owners were asked to store them again; see lock_waits.h.
using ProbedTokens = absl::flat_hash_set<uint64_t>;

}  // namespace minitx::fs

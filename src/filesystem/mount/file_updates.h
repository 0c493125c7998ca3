// The writes of a mount that need more than FileSystem::write in their minitransaction.
#pragma once

#include "fs/transaction.h"
#include "fs/volume.h"
#include "mount/requests.h"
#include "mount/thread_status.h"

namespace minitx::mount {

// Returns the system call in which the caller of a write waits.
fs::Task<SystemCall> wait_for_system_call(fs::Volume& volume, const Request& request);

// Writes `data` at `offset`, or appends it if the caller's system call appends. `offset` is then
// the size that the kernel last saw. Calls `detect_append` only if that makes a difference.
// Clears the set-id bits unless the caller is root. Returns the offset of the stored bytes.
fs::Task<uint64_t> write_for_caller(fs::Volume& volume, const Request& request, fs::InodeId inode,
                                    uint64_t offset, Bytes data,
                                    const std::function<fs::Task<bool>()>& detect_append);

struct Writeback {
  fs::InodeId inode;
  uint64_t offset = 0;
  ByteView data;
  ByteView mask;
  std::optional<fs::StoredReference> page_lease;  // See Node::page_lease.
  bool keeps_modification_time = false;
};

// Stores the bytes of `data` whose byte in `mask` is 0xff, except those beyond the end of the file.
// Returns what that has added to Attributes::data_version. If the lease has ended and another byte
// of `data` differs from the file, that byte may be a store too, so this fails with EIO afterwards.
fs::Task<uint64_t> write_masked_bytes(fs::Volume& volume, const Writeback& writeback);

// Clears the set-id bits of the file's current permissions, and commits.
Task<> remove_set_id_bits(fs::Transaction& transaction, fs::InodeId id);

}  // namespace minitx::mount

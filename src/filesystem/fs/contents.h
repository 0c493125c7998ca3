// One attempt of each operation on attributes and contents. FileSystem documents them.
//
// The bytes of a written block that lie beyond the end of the file are zero.
#pragma once

#include <string>

#include "fs/block_map.h"

namespace minitx::fs {

inline constexpr uint64_t kMaxBlockCount = kMaxFileBytes / kBlockBytes;
static_assert(kMaxBlockCount <= kFirstGapMapIndex);

// The inode of an update. Each pointer may be null.
struct InodeUpdate {
  InodeId id;
  const UpdateOptions* options = nullptr;
  // Receives the attributes after the update.
  Attributes* attributes = nullptr;
};

// Checks and applies `update.options`. `inode` comes from load_inode.
std::optional<Error> apply_options(Transaction& transaction, const InodeUpdate& update,
                                   const Inode& inode);

Task<Attributes> read_attributes(Transaction& transaction, InodeId id);
Task<std::string> read_link_target(Transaction& transaction, InodeId id);
Task<Bytes> read_contents(Transaction& transaction, InodeId id, uint64_t offset, size_t length,
                          Attributes* attributes = nullptr);
Task<WriteResult> write_contents(Transaction& transaction, InodeUpdate update, uint64_t offset,
                                 ByteView data, WriteMode mode);
Task<> allocate_range(Transaction& transaction, InodeUpdate update, uint64_t offset,
                      uint64_t length, BlockPlacement placement);
// These two functions return whether the change is complete. If not, they committed a part of it.
Task<bool> change_attributes(Transaction& transaction, InodeUpdate update,
                             const AttributeChanges& changes);
Task<bool> punch_hole(Transaction& transaction, InodeId id, BlockRange range);
// Repeats `stage`, which calls one of those two for `id`, until the change is complete. If that
// takes several steps, the file is open with OpenAccess::kWrite meanwhile.
Task<> run_content_steps(Volume& volume, InodeId id, std::function<Task<bool>(Transaction&)> stage);

}  // namespace minitx::fs

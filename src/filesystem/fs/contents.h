// One attempt of each operation on attributes and contents. FileSystem documents them.
//
// The bytes of a written block that lie beyond the end of the file are zero.
#pragma once

#include <string>

#include "fs/transaction.h"

namespace minitx::fs {

inline constexpr uint64_t kMaxBlockCount = kMaxFileBytes / kBlockBytes;

struct BlockRange {
  uint64_t first_index = 0;
  uint64_t count = 0;
};

Task<Attributes> read_attributes(Transaction& transaction, InodeId id);
Task<std::string> read_link_target(Transaction& transaction, InodeId id);
Task<Bytes> read_contents(Transaction& transaction, InodeId id, uint64_t offset, size_t length);
// `mask` is empty, or has the length of `data` and selects the bits to write.
Task<> write_contents(Transaction& transaction, InodeId id, uint64_t offset, ByteView data,
                      ByteView mask = {}, bool keeps_modification_time = false);
// Returns the offset of `data`.
Task<uint64_t> append_contents(Transaction& transaction, InodeId id, ByteView data);
Task<> allocate_range(Transaction& transaction, InodeId id, uint64_t offset, uint64_t length,
                      BlockPlacement placement);
// These two return whether the change is complete. If not, they committed a part of it.
Task<bool> change_attributes(Transaction& transaction, InodeId id, const AttributeChanges& changes);
Task<bool> punch_hole(Transaction& transaction, InodeId id, BlockRange range);

}  // namespace minitx::fs

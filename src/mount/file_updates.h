// The writes of a mount that need more than FileSystem::write in their minitransaction.
#pragma once

#include "fs/volume.h"

namespace minitx::mount {

// Stores the bytes of `data` whose byte in `mask` is 0xff, except those beyond the end of the file.
fs::Task<> write_masked_bytes(fs::Volume& volume, fs::InodeId inode, uint64_t offset, Bytes data,
                              Bytes mask);

}  // namespace minitx::mount

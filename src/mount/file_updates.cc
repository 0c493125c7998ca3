#include "mount/file_updates.h"

#include <algorithm>

#include "fs/contents.h"
#include "fs/inodes.h"

namespace minitx::mount {
namespace {

using fs::Task;

Task<> stage_masked_write(fs::Transaction& transaction, fs::InodeId id, uint64_t offset,
                          ByteView data, ByteView mask) {
  const fs::Inode inode = co_await fs::load_regular_file(transaction, id);
  transaction.expect(MINITX_INODE_FIELD(id, size), fs::view_bytes(inode.size));
  mask = mask.substr(0, inode.size - std::min(inode.size, offset));
  // Both are 0 if no byte remains.
  const size_t end = mask.find_last_not_of('\0') + 1;
  const size_t begin = std::min(mask.find_first_not_of('\0'), end);
  co_return co_await fs::write_contents(transaction, id, offset + begin,
                                        data.substr(begin, end - begin),
                                        mask.substr(begin, end - begin));
}

}  // namespace

Task<> write_masked_bytes(fs::Volume& volume, fs::InodeId inode, uint64_t offset, Bytes data,
                          Bytes mask) {
  return fs::run_transaction(
      volume, [=, data = std::move(data), mask = std::move(mask)](fs::Transaction& transaction) {
        return stage_masked_write(transaction, inode, offset, data, mask);
      });
}

}  // namespace minitx::mount

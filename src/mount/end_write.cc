#include "mount/end_write.h"

#include "fs/contents.h"
#include "fs/inodes.h"
#include "mount/thread_status.h"

namespace minitx::mount {
namespace {

fs::Task<> attempt_write(fs::Transaction& transaction, fs::InodeId inode, uint64_t offset,
                         ByteView data, pid_t thread_id) {
  const fs::Inode cached = co_await load_inode(transaction, inode);
  // An append compares the size, so a stale `cached` leads to another attempt. After two, the
  // thread's flag decides, so that other mounts' writes cannot starve a plain write.
  const bool is_at_end = cached.size == offset && transaction.get_attempt_index() < 2;
  if (is_at_end || is_in_appending_write(thread_id)) {
    co_await append_contents(transaction, inode, data);
  } else {
    co_await write_contents(transaction, inode, offset, data);
  }
  co_return fs::kDone;
}

}  // namespace

fs::Task<> write_at_known_end(fs::FileSystem& file_system, fs::InodeId inode, uint64_t offset,
                              Bytes data, pid_t thread_id) {
  return run_transaction(file_system.get_volume(),
                         [=, data = std::move(data)](fs::Transaction& transaction) {
                           return attempt_write(transaction, inode, offset, data, thread_id);
                         });
}

}  // namespace minitx::mount

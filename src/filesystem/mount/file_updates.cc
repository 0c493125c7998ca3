#include "mount/file_updates.h"

#include <algorithm>

#include "fs/contents.h"
#include "fs/inodes.h"
#include "fs/leases.h"
#include "mount/attributes.h"

namespace minitx::mount {
namespace {

// Lasts for all attempts of a write.
struct CallerWrite {
  const Request& request;
  fs::InodeId inode;
  uint64_t offset = 0;
  ByteView data;
  const std::function<Task<bool>()>& detect_append;
  std::optional<bool> is_append;
};

void stage_set_id_removal(fs::Transaction& transaction, fs::InodeId id, const fs::Inode& inode) {
  const fs::Field field = MINITX_INODE_FIELD(id, permissions);
  const uint16_t cleared = inode.permissions & ~get_set_id_bits(inode.permissions);
  transaction.expect(field, fs::view_bytes(inode.permissions));
  if (cleared != inode.permissions) transaction.write(field, fs::view_bytes(cleared));
}

Task<uint64_t> stage_caller_write(fs::Transaction& transaction, CallerWrite& write) {
  const fs::Inode inode = co_await fs::load_regular_file(transaction, write.inode);
  if (write.request.get_caller().uid != 0) stage_set_id_removal(transaction, write.inode, inode);
  // At the end of the file both kinds of write are equal, and an append compares the size.
  if (inode.size != write.offset && !write.is_append) {
    write.is_append = co_await write.detect_append();
  }
  if (write.is_append == false) {
    co_await fs::write_contents(transaction, write.inode, write.offset, write.data);
    co_return write.offset;
  }
  transaction.expect(MINITX_INODE_FIELD(write.inode, size), fs::view_bytes(inode.size));
  co_return co_await fs::append_contents(transaction, write.inode, write.data);
}

Task<uint64_t> stage_masked_write(fs::Transaction& transaction, const Writeback& writeback,
                                  bool& has_lease) {
  const fs::InodeId id = writeback.inode;
  const uint64_t offset = writeback.offset;
  if (writeback.page_lease)
    has_lease = co_await fs::is_lease_stored(transaction, *writeback.page_lease);
  const fs::Inode inode = co_await fs::load_regular_file(transaction, id);
  transaction.expect(MINITX_INODE_FIELD(id, size), fs::view_bytes(inode.size));
  const ByteView mask = writeback.mask.substr(0, inode.size - std::min(inode.size, offset));
  // Both are 0 if no byte remains.
  const size_t end = mask.find_last_not_of('\0') + 1;
  const size_t begin = std::min(mask.find_first_not_of('\0'), end);
  co_await fs::write_contents(transaction, id, offset + begin,
                              writeback.data.substr(begin, end - begin),
                              mask.substr(begin, end - begin), writeback.keeps_modification_time);
  co_return begin < end ? transaction.get_version_delta() : 0;
}

}  // namespace

Task<SystemCall> wait_for_system_call(fs::Volume& volume, const Request& request) {
  while (!request.is_abandoned()) {
    const SystemCall call = read_system_call(request.get_caller().pid);
    if (!call.is_running) co_return call;
    co_await volume.channel.sleep_for(std::chrono::microseconds(100));
  }
  co_return fs::make_errno(EINTR, "the write is abandoned: thread_id={}", request.get_caller().pid);
}

Task<uint64_t> write_for_caller(fs::Volume& volume, const Request& request, fs::InodeId inode,
                                uint64_t offset, Bytes data,
                                const std::function<Task<bool>()>& detect_append) {
  CallerWrite write = {request, inode, offset, data, detect_append};
  const auto stage = [&write](fs::Transaction& transaction) {
    return stage_caller_write(transaction, write);
  };
  co_return co_await fs::run_transaction(volume, stage);
}

Task<> remove_set_id_bits(fs::Transaction& transaction, fs::InodeId id) {
  const fs::Inode inode = co_await fs::load_regular_file(transaction, id);
  stage_set_id_removal(transaction, id, inode);
  co_await transaction.commit();
  co_return fs::kDone;
}

Task<uint64_t> write_masked_bytes(fs::Volume& volume, const Writeback& writeback) {
  bool has_lease = false;
  const auto write_stage = [&](fs::Transaction& transaction) {
    return stage_masked_write(transaction, writeback, has_lease);
  };
  const uint64_t version_delta = co_await fs::run_transaction(volume, write_stage);
  if (has_lease) co_return version_delta;
  const auto read_stage = [&](fs::Transaction& transaction) {
    return fs::read_contents(transaction, writeback.inode, writeback.offset, writeback.data.size());
  };
  const fs::Result<Bytes> stored = co_await fs::run_transaction(volume, read_stage).capture();
  if (stored.ok() && writeback.data.starts_with(*stored)) co_return version_delta;
  co_return fs::make_errno(EIO,
                           "a store through a mapping may be lost, because its page was stale: "
                           "inode_number={} offset={}",
                           writeback.inode.number, writeback.offset);
}

}  // namespace minitx::mount

#include "fs/write_denial.h"

#include "fs/sweeper.h"

namespace minitx::fs {
namespace {

void expect_extension_state(Transaction& transaction, InodeId id, const Inode& inode) {
  transaction.expect(MINITX_INODE_FIELD(id, extension_state), view_bytes(inode.extension_state));
}

}  // namespace

Task<Inode> load_writable_file(Transaction& transaction, InodeId id) {
  const Inode inode = co_await load_regular_file(transaction, id);
  if (inode.reference_count == 0) {
    transaction.expect(MINITX_INODE_FIELD(id, reference_count), view_bytes(inode.reference_count));
  } else {
    co_await expect_not_executed(transaction, id, inode);
  }
  co_return inode;
}

Task<> expect_not_executed(Transaction& transaction, InodeId id, const Inode& inode) {
  if (!inode.has_extension()) {
    expect_extension_state(transaction, id, inode);
    co_return kDone;
  }
  if (inode.extension.execution_count == 0) {
    transaction.expect(MINITX_INODE_FIELD(id, extension.execution_count), view_bytes(uint32_t{0}));
    co_return kDone;
  }
  // A compare of the exact count could fail for as long as clients start and stop.
  const ByteView bytes = co_await transaction.fetch(get_inode_address(id), sizeof(Inode));
  const auto current = parse_bytes<Inode>(bytes);
  if (!current.matches(id) || current.get_execution_count() == 0) co_return make_restart();
  start_execution_sweep(transaction.get_volume(), id);
  co_return make_errno(ETXTBSY, "file is being executed: inode_number={} client_count={}",
                       id.number, current.get_execution_count());
}

void add_execution(Transaction& transaction, InodeId id, const Inode& inode) {
  expect_extension_state(transaction, id, inode);
  if (!inode.has_extension()) {
    transaction.write(MINITX_INODE_FIELD(id, extension_state), view_bytes(kValidExtension));
    transaction.write(MINITX_INODE_FIELD(id, extension), view_bytes(InodeExtension{}));
  }
  transaction.add(MINITX_INODE_FIELD(id, extension), 1);
}

void remove_execution(Transaction& transaction, InodeId id) {
  transaction.add(MINITX_INODE_FIELD(id, extension), -1);
}

}  // namespace minitx::fs

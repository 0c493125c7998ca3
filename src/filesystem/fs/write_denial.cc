#include "fs/write_denial.h"

#include "fs/sweeper.h"

namespace minitx::fs {
namespace {

void expect_extension_state(Transaction& transaction, InodeId id, const Inode& inode) {
  transaction.expect(MINITX_INODE_FIELD(id, extension_state), view_bytes(inode.extension_state));
}

// Expects that the execution count is 0 or has `sign`, which is 1 or -1.
Task<> expect_count_sign(Transaction& transaction, InodeId id, const Inode& inode, int64_t sign) {
  const int32_t count = inode.extension.execution_count;
  if (count * sign >= 0) {
    const uint32_t mask = sign < 0 && count == 0 ? UINT32_MAX : uint32_t{1} << 31;
    transaction.expect(MINITX_INODE_FIELD(id, extension.execution_count), view_bytes(count),
                       view_bytes(mask));
    co_return kDone;
  }
  // A compare of the exact count could fail for as long as clients start and stop.
  const ByteView bytes = co_await transaction.fetch(get_inode_address(id), sizeof(Inode));
  const auto current = parse_bytes<Inode>(bytes);
  const int64_t client_count = -sign * current.get_execution_count();
  if (!current.matches(id) || client_count <= 0) co_return make_restart();
  start_execution_sweep(transaction.get_volume(), id);
  co_return make_errno(ETXTBSY, "file is being {}: inode_number={} client_count={}",
                       sign < 0 ? "executed or mapped" : "written", id.number, client_count);
}

void add_to_execution_count(Transaction& transaction, InodeId id, int64_t delta) {
  static_assert(offsetof(InodeExtension, execution_count) == sizeof(uint32_t));
  transaction.add(MINITX_INODE_FIELD(id, extension), delta * (int64_t{1} << 32));
}

}  // namespace

Task<Inode> load_writable_file(Transaction& transaction, InodeId id) {
  const Inode inode = co_await load_regular_file(transaction, id);
  if (inode.reference_count == 0) {
    transaction.expect(MINITX_INODE_FIELD(id, reference_count), view_bytes(inode.reference_count));
  } else if (!inode.has_extension()) {
    expect_extension_state(transaction, id, inode);
  } else {
    co_await expect_count_sign(transaction, id, inode, -1);
  }
  if (inode.reference_count > 0) check_mount_flag(transaction, id, inode);
  co_return inode;
}

void check_mount_flag(Transaction& transaction, InodeId id, const Inode& inode) {
  // A mount announces each of its updates.
  if (transaction.get_volume().state.is_mount) return;
  if ((inode.flags & kMountFlag) != 0) {
    transaction.get_history().is_open_on_mount = true;
  } else {
    transaction.expect(MINITX_INODE_FIELD(id, flags), view_bytes(uint8_t{0}),
                       view_bytes(kMountFlag));
  }
}

Task<> count_added_hold(Transaction& transaction, InodeId id, const Inode& inode, StateKind kind) {
  const int32_t weight = get_execution_weight(kind);
  if (weight == 0) co_return kDone;
  expect_extension_state(transaction, id, inode);
  if (inode.has_extension()) {
    co_await expect_count_sign(transaction, id, inode, weight);
  } else {
    transaction.write(MINITX_INODE_FIELD(id, extension_state), view_bytes(kValidExtension));
    transaction.write(MINITX_INODE_FIELD(id, extension), view_bytes(InodeExtension{}));
  }
  add_to_execution_count(transaction, id, weight);
  co_return kDone;
}

void count_removed_hold(Transaction& transaction, InodeId id, StateKind kind) {
  add_to_execution_count(transaction, id, -get_execution_weight(kind));
}

}  // namespace minitx::fs

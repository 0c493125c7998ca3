#include "fs/inodes.h"

#include <algorithm>

namespace minitx::fs {
namespace {

Error make_stale_error(InodeId id) {
  return make_errno(ESTALE, "inode does not exist: number={} generation={:#x}", id.number,
                    id.generation);
}

bool is_valid_id(Transaction& transaction, InodeId id) {
  return id.get_type() != 0 && id == make_inode_id(get_inode_address(id), id.generation) &&
         transaction.is_valid_address(Table::kInodes, get_inode_address(id));
}

Timestamp get_change_time(const Inode& inode) {
  return std::max(inode.change_time, inode.write_time);
}

// Returns the cached change time if it is ahead of this client's clock, else 0.
Timestamp find_future_time(Transaction& transaction, InodeId id) {
  const Bytes* cached = transaction.find(get_inode_address(id), sizeof(Inode));
  if (cached == nullptr) return 0;
  const auto inode = parse_bytes<Inode>(*cached);
  const Timestamp time = get_change_time(inode);
  return inode.matches(id) && time > get_current_time() ? time : 0;
}

void replace_times(Transaction& transaction, InodeId id) {
  static_assert(offsetof(Inode, change_time) == offsetof(Inode, write_time) + sizeof(Timestamp));
  const std::array<Timestamp, 2> times = {transaction.get_time(), 0};
  transaction.write_uncached(MINITX_INODE_FIELD(id, write_time).get_address(), view_bytes(times));
  transaction.evict_on_commit(get_inode_address(id));
}

}  // namespace

uint64_t make_generation(Volume& volume, uint32_t type) {
  return (volume.random() << 4 & ~kUnlinkedFlag) | type >> 12;
}

Inode make_inode(Volume& volume, uint32_t type, const CreateOptions& options, Timestamp time) {
  return {.generation = make_generation(volume, type),
          .link_count = type == S_IFDIR ? 2U : 1U,
          .write_time = time,
          .access_time = time,
          .device = options.device,
          .permissions = static_cast<uint16_t>(options.permissions & ALLPERMS),
          .user_id = options.user_id,
          .group_id = options.group_id};
}

Attributes make_attributes(Address address, const Inode& inode) {
  const InodeId id = make_inode_id(address, inode.generation);
  return {.inode = id,
          .mode = id.get_type() | inode.permissions,
          .user_id = inode.user_id,
          .group_id = inode.group_id,
          .device = id.get_type() == S_IFDIR || id.get_type() == S_IFREG ? 0 : inode.device,
          .link_count = inode.link_count,
          .size = inode.size,
          .block_count = inode.block_count,
          .parent_number = id.get_type() == S_IFDIR ? inode.parent / sizeof(Inode) : 0,
          .data_version = id.get_type() == S_IFREG ? inode.data_version : 0,
          .access_time = inode.access_time,
          .modification_time =
              inode.write_time != 0 ? inode.write_time : inode.explicit_modification_time,
          .change_time = get_change_time(inode)};
}

Task<Inode> load_inode(Transaction& transaction, InodeId id) {
  const Address address = get_inode_address(id);
  if (!is_valid_id(transaction, id)) co_return make_stale_error(id);
  Inode inode;
  if (const Bytes* cached = transaction.find(address, sizeof(Inode))) {
    inode = parse_bytes<Inode>(*cached);
  }
  if (!inode.matches(id)) {
    const ByteView bytes = co_await transaction.fetch(address, sizeof(Inode));
    inode = parse_bytes<Inode>(bytes);
    if (!inode.matches(id)) co_return make_stale_error(id);
  }
  transaction.expect_identity(MINITX_INODE_FIELD(id, generation), view_bytes(inode.generation));
  co_return inode;
}

Task<Inode> load_directory(Transaction& transaction, InodeId id) {
  if (id.get_type() != S_IFDIR)
    co_return make_errno(ENOTDIR, "not a directory: number={}", id.number);
  const Inode inode = co_await load_inode(transaction, id);
  if (inode.is_unlinked())
    co_return make_errno(ENOENT, "directory is removed: number={}", id.number);
  co_return inode;
}

Task<Inode> load_regular_file(Transaction& transaction, InodeId id) {
  if (id.get_type() != S_IFREG) {
    co_return make_errno(id.get_type() == S_IFDIR ? EISDIR : EINVAL,
                         "not a regular file: number={} type={:#o}", id.number, id.get_type());
  }
  co_return co_await load_inode(transaction, id);
}

Task<bool> expect_live_inode(Transaction& transaction, InodeId id) {
  if (transaction.get_attempt_index() == 0 && is_valid_id(transaction, id)) {
    transaction.expect_identity(MINITX_INODE_FIELD(id, generation), view_bytes(id.generation));
    co_return true;
  }
  const Inode inode = co_await load_inode(transaction, id);
  co_return !inode.is_unlinked();
}

Task<Inode> commit_and_read_inode(Transaction& transaction, InodeId id) {
  if (!is_valid_id(transaction, id)) co_return make_stale_error(id);
  const size_t read_index = transaction.read(get_inode_address(id), sizeof(Inode));
  TransactionResult result = co_await transaction.commit();
  const auto inode = parse_bytes<Inode>(result.reads[read_index]);
  if (!inode.matches(id)) co_return make_stale_error(id);
  transaction.get_volume().cache.insert(get_inode_address(id), std::move(result.reads[read_index]));
  co_return inode;
}

Task<> replace_future_times(Transaction& transaction, InodeId id) {
  transaction.get_volume().cache.erase(get_inode_address(id));
  const Inode inode = co_await load_inode(transaction, id);
  if (inode.write_time == 0 || get_change_time(inode) <= transaction.get_time()) co_return kDone;
  transaction.expect(MINITX_INODE_FIELD(id, write_time), view_bytes(inode.write_time));
  transaction.expect(MINITX_INODE_FIELD(id, change_time), view_bytes(inode.change_time));
  replace_times(transaction, id);
  co_await transaction.commit();
  co_return kDone;
}

Task<> raise_future_change_time(Transaction& transaction, InodeId id) {
  transaction.get_volume().cache.erase(get_inode_address(id));
  co_await load_inode(transaction, id);
  update_change_time(transaction, id);
  co_await transaction.commit();
  co_return kDone;
}

Task<> renew_write_time(Transaction& transaction, InodeId id) {
  transaction.get_volume().cache.erase(get_inode_address(id));
  const Inode inode = co_await load_inode(transaction, id);
  if (inode.write_time == 0) co_return kDone;
  transaction.expect(MINITX_INODE_FIELD(id, write_time), view_bytes(inode.write_time));
  update_write_time(transaction, id);
  co_await transaction.commit();
  co_return kDone;
}

void update_write_time(Transaction& transaction, InodeId id) {
  if (find_future_time(transaction, id) != 0) return replace_times(transaction, id);
  transaction.maximize(MINITX_INODE_FIELD(id, write_time).get_address(), transaction.get_time());
}

void update_change_time(Transaction& transaction, InodeId id) {
  transaction.maximize(
      MINITX_INODE_FIELD(id, change_time).get_address(),
      std::max<uint64_t>(transaction.get_time(), find_future_time(transaction, id) + uint64_t{1}));
}

}  // namespace minitx::fs

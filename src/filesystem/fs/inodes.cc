#include "fs/inodes.h"

#include <algorithm>
#include <bit>

#include "fs/pool_format.h"

namespace minitx::fs {
namespace {

Error make_stale_error(InodeId id) {
  return make_errno(ESTALE, "inode does not exist: number={} generation={:#x}", id.number,
                    id.generation);
}

Timestamp get_change_time(const Inode& inode) {
  return std::max(inode.change_time, inode.write_time);
}

// Returns the cached change time if it is ahead of this client's clock, else 0.
Timestamp find_future_time(Transaction& transaction, InodeId id) {
  const Bytes* cached = find_cached_inode(transaction, id);
  if (cached == nullptr) return 0;
  const Timestamp time = get_change_time(parse_bytes<Inode>(*cached));
  return time > transaction.get_time() && time > get_current_time() ? time : 0;
}

void replace_times(Transaction& transaction, InodeId id) {
  static_assert(offsetof(Inode, change_time) == offsetof(Inode, write_time) + sizeof(Timestamp));
  const std::array<Timestamp, 2> times = {transaction.get_time(), 0};
  transaction.write_uncached(MINITX_INODE_FIELD(id, write_time).get_address(), view_bytes(times));
  transaction.evict_on_commit(get_inode_address(id));
}

// Adds `delta` to the update count, and `low_delta` to the 32 bits before it.
void count_update(Transaction& transaction, InodeId id, int64_t delta, int64_t low_delta) {
  static_assert(offsetof(Inode, update_count) == offsetof(Inode, block_count) + sizeof(uint32_t));
  const Field field = id.get_type() == S_IFDIR ? MINITX_INODE_FIELD(id, directory)
                                               : MINITX_INODE_FIELD(id, block_count);
  expect_update_count(transaction, id);
  // A concurrent read may have cached the new count already, and a guess above the real count could
  // match after a later update.
  if (transaction.get_volume().state.is_mount) {
    transaction.add_uncached(field.get_address(), low_delta + (delta << 32));
  } else {
    transaction.add(field, low_delta + (delta << 32));
  }
  transaction.mark_as_cancellable();
}

// Makes one attempt, because a failed compare means that the times have changed.
Task<> replace_future_times(Volume& volume, Deadline deadline, InodeId id, Inode& inode) {
  AttemptHistory history;
  Transaction transaction(volume, deadline, history);
  transaction.mark_as_cancellable();
  transaction.expect_identity(MINITX_INODE_FIELD(id, generation), view_bytes(inode.generation));
  transaction.expect(MINITX_INODE_FIELD(id, write_time), view_bytes(inode.write_time));
  transaction.expect(MINITX_INODE_FIELD(id, change_time), view_bytes(inode.change_time));
  replace_times(transaction, id);
  co_await transaction.commit();
  inode.write_time = transaction.get_time();
  inode.change_time = 0;
  co_return kDone;
}

}  // namespace

uint64_t make_generation(Volume& volume, uint32_t type) {
  return (volume.random() << 4 & ~kUnlinkedFlag) | type >> 12;
}

uint64_t make_unlinked_generation(Volume& volume, InodeId id) {
  return make_generation(volume, 0) | (id.generation & 0xf) | kUnlinkedFlag;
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
  const bool is_directory = id.get_type() == S_IFDIR;
  const uint32_t count = is_directory ? inode.directory.update_count : inode.update_count;
  const Timestamp write_offset = count % kAttributeUpdateUnit;
  const Timestamp change_offset =
      write_offset + count / kAttributeUpdateUnit % kAttributeUpdateUnit;
  return {.inode = id,
          .mode = id.get_type() | inode.permissions,
          .user_id = inode.user_id,
          .group_id = inode.group_id,
          .device = is_directory || id.get_type() == S_IFREG ? 0 : inode.device,
          .link_count = inode.link_count,
          .size = is_directory ? inode.directory.entry_count : inode.size,
          .block_count = inode.block_count,
          .external_bytes = id.is_external() ? get_extent_root(inode).get_used_bytes() : 0,
          .parent_number = is_directory ? inode.parent / sizeof(Inode) : 0,
          .data_version = id.get_type() == S_IFREG ? inode.data_version : 0,
          .access_time = inode.access_time,
          .modification_time = inode.write_time != 0 ? inode.write_time + write_offset
                                                     : inode.explicit_modification_time,
          .change_time = get_change_time(inode) + change_offset,
          .update_count = count};
}

bool is_valid_id(Transaction& transaction, InodeId id) {
  return id.get_type() != 0 && id == make_inode_id(get_inode_address(id), id.generation) &&
         transaction.is_valid_address(Table::kInodes, get_inode_address(id));
}

const Bytes* find_cached_inode(Transaction& transaction, InodeId id) {
  static_assert(offsetof(Inode, generation) == 0);
  const Bytes* cached = transaction.find(get_inode_address(id), sizeof(Inode));
  const bool matches =
      cached != nullptr && (parse_bytes<uint64_t>(*cached) & ~kUnlinkedFlag) == id.generation;
  return matches ? cached : nullptr;
}

Task<Inode> load_inode(Transaction& transaction, InodeId id) {
  const Address address = get_inode_address(id);
  if (!is_valid_id(transaction, id)) co_return make_stale_error(id);
  ByteView bytes;
  if (const Bytes* cached = find_cached_inode(transaction, id)) {
    bytes = *cached;
  } else {
    bytes = co_await transaction.fetch(address, sizeof(Inode));
  }
  const auto inode = parse_bytes<Inode>(bytes);
  if (!inode.matches(id)) co_return make_stale_error(id);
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

Error make_external_file_error(InodeId id) {
  return make_errno(EREMOTE, "the contents are in an external pool: number={}", id.number);
}

Task<Inode> load_regular_file(Transaction& transaction, InodeId id) {
  if (id.get_type() != S_IFREG) {
    co_return make_errno(id.get_type() == S_IFDIR ? EISDIR : EINVAL,
                         "not a regular file: number={} type={:#o}", id.number, id.get_type());
  }
  if (id.is_external()) co_return make_external_file_error(id);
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

void expect_size(Transaction& transaction, InodeId id, const Inode& inode, uint64_t mask) {
  if (mask == 0) return;
  transaction.expect(MINITX_INODE_FIELD(id, size), view_bytes(inode.size),
                     mask == UINT64_MAX ? ByteView() : view_bytes(mask));
}

void expect_min_size(Transaction& transaction, InodeId id, const Inode& inode, uint64_t min_size) {
  // The highest set bits that add up to `min_size` prove it, and most growth leaves them set.
  uint64_t mask = 0;
  while (mask < min_size) mask |= std::bit_floor(inode.size & ~mask);
  expect_size(transaction, id, inode, mask);
}

void expect_update_count(Transaction& transaction, InodeId id) {
  if (!transaction.get_volume().state.is_mount) return;
  const Field field = id.get_type() == S_IFDIR ? MINITX_INODE_FIELD(id, directory.update_count)
                                               : MINITX_INODE_FIELD(id, update_count);
  transaction.expect_at_commit(field, sizeof(Inode::update_count), sizeof(Inode));
}

Task<Inode> commit_and_read_inode(Transaction& transaction, InodeId id,
                                  std::vector<Bytes>* other_reads) {
  if (!is_valid_id(transaction, id)) co_return make_stale_error(id);
  const Address address = get_inode_address(id);
  transaction.read(address, sizeof(Inode));
  TransactionResult result = co_await transaction.commit();
  Bytes bytes = std::move(result.reads.back());
  result.reads.pop_back();
  transaction.apply_modifications(address, result, bytes);
  const auto inode = parse_bytes<Inode>(bytes);
  if (!inode.matches(id)) co_return make_stale_error(id);
  transaction.get_volume().cache.insert(address, std::move(bytes));
  if (other_reads != nullptr) *other_reads = std::move(result.reads);
  co_return inode;
}

Task<> commit_with_attributes(Transaction& transaction, InodeId id, Attributes* attributes,
                              std::vector<Bytes>* other_reads) {
  if (attributes == nullptr) {
    TransactionResult result = co_await transaction.commit();
    if (other_reads != nullptr) *other_reads = std::move(result.reads);
    co_return kDone;
  }
  const Inode inode = co_await commit_and_read_inode(transaction, id, other_reads);
  *attributes = make_attributes(get_inode_address(id), inode);
  co_return kDone;
}

void count_write(Transaction& transaction, InodeId id, int64_t count_change) {
  count_update(transaction, id, 1, count_change);
}

void raise_write_time(Transaction& transaction, InodeId id) {
  transaction.maximize(MINITX_INODE_FIELD(id, write_time).get_address(), transaction.get_time());
}

void update_write_time(Transaction& transaction, InodeId id) {
  (find_future_time(transaction, id) != 0 ? replace_times : raise_write_time)(transaction, id);
}

void update_change_time(Transaction& transaction, InodeId id, Timestamp min_time) {
  transaction.maximize(
      MINITX_INODE_FIELD(id, change_time).get_address(),
      std::max({transaction.get_time(), find_future_time(transaction, id), min_time}));
  count_update(transaction, id, kAttributeUpdateUnit, 0);
}

void update_data_version(Transaction& transaction, InodeId id) {
  // Adds commute, and a random delta does not repeat a version that a rollback has undone.
  transaction.add_uncached(MINITX_INODE_FIELD(id, data_version).get_address(),
                           static_cast<int64_t>(transaction.get_version_delta()));
}

std::optional<Error> check_data_version(Transaction& transaction, InodeId id, const Inode& inode,
                                        uint64_t expected_version) {
  transaction.expect(MINITX_INODE_FIELD(id, data_version), view_bytes(inode.data_version));
  if (inode.data_version == expected_version) return std::nullopt;
  return make_errno(EAGAIN, "inode_number={} has data_version={:#x}, expected={:#x}", id.number,
                    inode.data_version, expected_version);
}

Task<Inode> commit_and_correct_times(Transaction& transaction, InodeId id) {
  Inode inode = co_await commit_and_read_inode(transaction, id);
  if (get_change_time(inode) > get_current_time()) {
    (void)co_await replace_future_times(transaction.get_volume(), transaction.get_deadline(), id,
                                        inode)
        .capture();
  }
  co_return inode;
}

}  // namespace minitx::fs

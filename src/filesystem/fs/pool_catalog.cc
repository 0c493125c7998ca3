#include "fs/pool_catalog.h"

#include "fs/directory.h"
#include "fs/lookup.h"
#include "fs/names.h"
#include "fs/placement.h"
#include "fs/pool_bitmaps.h"
#include "minitx/fs/file_system.h"

namespace minitx::fs {
namespace {

constexpr Address kPoolDirectoryField = kSuperblockAddress + offsetof(Superblock, pool_directory);

Pool make_pool(std::string name, const Attributes& attributes) {
  const auto geometry = std::bit_cast<PoolGeometry>(attributes.device);
  return {.id = {attributes.inode},
          .name = std::move(name),
          .size = geometry.get_size(),
          .block_bytes = geometry.get_block_bytes(),
          .is_closed = (attributes.mode & ALLPERMS) == kClosedPoolPermissions,
          .is_closing = (attributes.mode & ALLPERMS) == kClosingPoolPermissions};
}

Task<InodeId> read_pool_directory(Volume& volume) {
  const Superblock superblock = co_await read_superblock(volume.durable_channel);
  co_return superblock.pool_directory;
}

// Creates the directory of pools unless it exists, and returns it.
Task<InodeId> store_pool_directory(Transaction& transaction) {
  Volume& volume = transaction.get_volume();
  const InodeId existing = co_await read_pool_directory(volume);
  if (existing != InodeId()) co_return existing;
  co_await require_feature(volume, kExternalPoolsFeature, transaction.get_deadline());
  transaction.expect_identity({kPoolDirectoryField}, view_bytes(existing));
  const Address address = co_await transaction.claim(Table::kInodes, 0);
  Inode inode = make_inode(volume, S_IFDIR, {.permissions = 0700}, transaction.get_time());
  inode.parent = address;
  co_await attach_first_block(transaction, get_node_id(address), get_zero_block(), inode);
  transaction.create(address, view_bytes(inode));
  const InodeId directory = make_inode_id(address, inode.generation);
  transaction.write_uncached(kPoolDirectoryField, view_bytes(directory));
  transaction.write_uncached(kSuperblockAddress + offsetof(Superblock, pool_cluster_id),
                             view_bytes(volume.channel.get_client().get_cluster_id()));
  transaction.require_durable_result();
  co_await transaction.commit();
  co_return directory;
}

Task<Pool> look_up_pool(Volume& volume, InodeId directory, const std::string& name) {
  if (directory != InodeId()) {
    const auto stage = [&](Transaction& transaction) {
      return look_up_name(transaction, {directory, name});
    };
    const Result<Attributes> attributes = co_await run_transaction(volume, stage).capture();
    if (attributes.ok()) co_return make_pool(name, *attributes);
    if (attributes.error().number != ENOENT) co_return attributes.error();
  }
  co_return make_errno(ENOENT, "no such pool: name=\"{}\"", name);
}

Task<> check_pool_is_empty(FileSystem& file_system, const Pool& pool) {
  const PoolUsage usage = co_await file_system.get_pool_usage(pool.id);
  if (usage.used_bytes == 0) co_return kDone;
  co_return make_errno(EBUSY, "pool is in use: name=\"{}\" used_bytes={}", pool.name,
                       usage.used_bytes);
}

// Clears the tags of the first summaries of `range`, and returns their number.
Task<uint64_t> close_summaries(Transaction& transaction, PageRange range) {
  transaction.require_durable_result();
  const std::vector<Address> addresses = co_await load_page_addresses(transaction, range);
  for (const Address address : addresses) {
    if (address == 0) continue;
    transaction.write_uncached(address + offsetof(SummaryHeader, tag), view_bytes(uint64_t{0}));
  }
  co_await transaction.commit();
  co_return addresses.size();
}

// Sets the permissions that stand for a state of the pool, unless it is closed.
Task<> store_pool_state(Transaction& transaction, PoolId pool, uint16_t permissions) {
  transaction.require_durable_result();
  const Inode inode = co_await load_pool(transaction, pool);
  const Field field = MINITX_INODE_FIELD(pool.inode, permissions);
  transaction.expect(field, view_bytes(inode.permissions));
  if (inode.permissions != kClosedPoolPermissions) {
    transaction.write(field, view_bytes(permissions));
    update_change_time(transaction, pool.inode);
  }
  co_await transaction.commit();
  co_return kDone;
}

Task<> change_pool_state(Volume& volume, PoolId pool, uint16_t permissions) {
  return run_transaction(volume, [=](Transaction& transaction) {
    return store_pool_state(transaction, pool, permissions);
  });
}

// Afterwards the used counts can only decrease. Each step is durable, because the removal does not
// compare them. Precondition: the pool is closing or closed.
Task<> close_pool(Volume& volume, const Pool& pool) {
  PageRange range = {pool.id, 0,
                     make_pool_geometry(pool.size, pool.block_bytes).get_section_count()};
  while (range.count > 0) {
    const auto stage = [=](Transaction& transaction) {
      return close_summaries(transaction, range);
    };
    const uint64_t closed_count = co_await run_transaction(volume, stage);
    range.first_index += closed_count;
    range.count -= closed_count;
  }
  co_return co_await change_pool_state(volume, pool.id, kClosedPoolPermissions);
}

Task<UnlinkedInode> unlink_pool(Transaction& transaction, InodeId directory, const Pool& pool) {
  // Another client may have removed this pool, and created one with the same name.
  co_await load_pool(transaction, pool.id);
  transaction.require_durable_result();
  const Name name = {directory, pool.name};
  const RemovalCheck check;
  co_return co_await remove_name(transaction, name, /*expects_directory=*/false, check);
}

// Precondition: as for close_pool.
Task<> close_and_unlink_pool(FileSystem& file_system, InodeId directory, const Pool& pool) {
  co_await close_pool(file_system.get_volume(), pool);
  co_await check_pool_is_empty(file_system, pool);
  const auto stage = [&](Transaction& transaction) {
    return unlink_pool(transaction, directory, pool);
  };
  co_await run_removal(file_system.get_volume(), stage);
  co_return kDone;
}

// Returns the geometry, and expects that the pool exists.
Task<PoolGeometry> load_pool_geometry(Transaction& transaction, PoolId pool) {
  const Inode inode = co_await load_pool(transaction, pool);
  const PoolGeometry geometry = get_pool_geometry(inode);
  if (pool.inode.get_type() != kPoolType || geometry.block_shift == 0) {
    co_return make_errno(EINVAL, "not a pool: number={}", pool.inode.number);
  }
  co_return geometry;
}

}  // namespace

std::optional<Error> check_pool_size(uint64_t size, uint64_t block_bytes) {
  if (!std::has_single_bit(block_bytes) || block_bytes < kMinPoolBlockBytes ||
      block_bytes > kMaxPoolBlockBytes) {
    return make_errno(EINVAL, "block_bytes={} is not a power of 2 from {} to {}", block_bytes,
                      kMinPoolBlockBytes, kMaxPoolBlockBytes);
  }
  const uint64_t max_size =
      std::min(kMaxExternalBytes / block_bytes, kMaxPoolBlockCount) * block_bytes;
  if (size == 0 || size % block_bytes != 0 || size > max_size) {
    return make_errno(EINVAL, "size={} is not a positive multiple of block_bytes={} up to {}", size,
                      block_bytes, max_size);
  }
  return std::nullopt;
}

PoolGeometry make_pool_geometry(uint64_t size, uint64_t block_bytes) {
  return {size / block_bytes, static_cast<uint64_t>(std::countr_zero(block_bytes))};
}

Task<std::vector<Pool>> read_pools(Volume& volume) {
  std::vector<Pool> pools;
  const InodeId directory = co_await read_pool_directory(volume);
  if (directory == InodeId()) co_return pools;
  for (uint64_t cursor = 0;;) {
    const std::vector<DirectoryEntry> entries = co_await list_entries(volume, directory, cursor);
    if (entries.empty()) break;
    for (const DirectoryEntry& entry : entries) {
      const Result<Pool> pool = co_await look_up_pool(volume, directory, entry.name).capture();
      if (pool.ok()) pools.push_back(*pool);
      if (!pool.ok() && pool.error().number != ENOENT) co_return pool.error();
    }
    cursor = entries.back().next_cursor;
  }
  std::ranges::sort(pools, {}, &Pool::name);
  co_return pools;
}

Task<PoolGeometry> find_pool_geometry(Volume& volume, PoolId pool) {
  return run_transaction(
      volume, [=](Transaction& transaction) { return load_pool_geometry(transaction, pool); });
}

Task<> attach_pool(Transaction& transaction, PoolId pool, Inode& inode) {
  const uint32_t type = make_inode_id(0, inode.generation).get_type();
  if (type != S_IFREG) {
    co_return make_errno(EINVAL, "only a regular file can be in a pool: type={:#o}", type);
  }
  const PoolGeometry geometry = co_await load_pool_geometry(transaction, pool);
  inode.generation |= InodeId::kExternalFileType;
  inode.pointers = std::bit_cast<decltype(inode.pointers)>(ExtentRoot{pool, geometry});
  co_return kDone;
}

Task<Pool> FileSystem::create_pool(std::string name, uint64_t size, uint64_t block_bytes) {
  if (auto error = check_pool_size(size, block_bytes)) co_return *error;
  const InodeId directory = co_await run_transaction(*volume_, store_pool_directory);
  // A pool is placed like a directory.
  const NodeId node_id = co_await choose_node(*volume_, directory, S_IFDIR, std::nullopt,
                                              volume_->channel.make_deadline());
  const CreateOptions options = {
      .permissions = kOpenPoolPermissions,
      .device = std::bit_cast<uint64_t>(make_pool_geometry(size, block_bytes)),
      .node_id = node_id};
  const auto stage = [&](Transaction& transaction) {
    transaction.require_durable_result();
    return create_inode(transaction, {directory, name}, kPoolType, options, {});
  };
  const Attributes attributes = co_await run_transaction(*volume_, stage);
  co_return make_pool(name, attributes);
}

Task<Pool> FileSystem::find_pool(std::string name) {
  const InodeId directory = co_await read_pool_directory(*volume_);
  co_return co_await look_up_pool(*volume_, directory, name);
}

Task<std::vector<Pool>> FileSystem::list_pools() { return read_pools(*volume_); }

Task<> FileSystem::confirm_pool_disks() {
  const InodeId directory = co_await read_pool_directory(*volume_);
  if (directory != InodeId()) co_await store_pool_cluster_id(*volume_);
  co_return kDone;
}

Task<PoolUsage> FileSystem::get_pool_usage(PoolId pool) {
  const PoolGeometry geometry = co_await find_pool_geometry(*volume_, pool);
  const PageRange range = {pool, 0, geometry.get_section_count()};
  const std::vector<Address> addresses = co_await read_page_addresses(*volume_, range);
  // remove_pool must not rely on a release of blocks that a rollback can undo.
  const std::vector<SummaryHeader> headers =
      co_await read_summary_headers(volume_->durable_channel, addresses);
  // This also shows that the summaries were still the pool's.
  const Attributes attributes = co_await get_attributes(pool.inode);
  PoolUsage usage = {.bitmap_bytes = attributes.block_count * kBlockBytes};
  for (const SummaryHeader& header : headers)
    usage.used_bytes += header.used_count << geometry.block_shift;
  co_return usage;
}

Task<> FileSystem::remove_pool(std::string name) {
  const InodeId directory = co_await read_pool_directory(*volume_);
  const Pool pool = co_await look_up_pool(*volume_, directory, name);
  // Closing is final, so a pool that is visibly in use stays open.
  co_await check_pool_is_empty(*this, pool);
  co_await change_pool_state(*volume_, pool.id, kClosingPoolPermissions);
  const Result<> removed = co_await close_and_unlink_pool(*this, directory, pool).capture();
  if (removed.error().number == ETIMEDOUT) co_return make_partial_change_error(removed.error());
  if (!removed.ok()) co_return removed.error();
  co_return kDone;
}

}  // namespace minitx::fs

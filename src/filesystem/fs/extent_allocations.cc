#include "fs/extent_allocations.h"

#include <unistd.h>

#include <climits>

#include "fs/change_notices.h"
#include "fs/external_files.h"
#include "fs/liveness.h"
#include "fs/names.h"
#include "fs/pool_allocator.h"
#include "fs/pool_catalog.h"
#include "fs/references.h"
#include "fs/sweeper.h"
#include "fs/write_denial.h"
#include "minitx/fs/file_system.h"

namespace minitx::fs {
namespace {

using HostName = decltype(AllocationRecord::host_name);

// The hosts of a farm usually differ at the end of their names.
HostName read_host_name() {
  std::array<char, HOST_NAME_MAX + 1> buffer = {};
  gethostname(buffer.data(), buffer.size() - 1);
  std::string_view name = buffer.data();
  name = name.substr(0, name.find('.'));
  HostName host_name = {};
  name.copy(host_name.data(), host_name.size(),
            name.size() - std::min(name.size(), host_name.size()));
  return host_name;
}

Task<ExtentAllocation> store_allocation(Transaction& transaction, InodeId id, uint64_t length) {
  static const HostName kHostName = read_host_name();
  if (length == 0) co_return make_errno(EINVAL, "cannot allocate length=0");
  Volume& volume = transaction.get_volume();
  co_await check_pool_cluster_id(volume);
  const Inode inode = co_await load_external_file(transaction, id);
  const ExtentRoot root = get_extent_root(inode);
  // The allocation would count as abandoned if a rollback undid the client's record.
  const ClientId client =
      co_await register_client_durably(volume, id.get_node_id(), transaction.get_deadline());
  // The record is on the inode's node, so that the publication has one participant.
  const Address address = co_await claim_state_record(transaction, id.get_node_id());
  const uint64_t max_count =
      root.geometry.count_blocks(std::min(length, kBlocksPerBitmap << root.geometry.block_shift));
  const ChosenBlocks chosen =
      co_await choose_pool_blocks(transaction, root.pool, root.geometry, max_count);
  Token token = make_token(volume);
  const AllocationRecord record = {.client = client,
                                   .block_count = static_cast<uint16_t>(chosen.run.block_count),
                                   .process_id = static_cast<uint32_t>(getpid()),
                                   .token = token.get_value(),
                                   .pool = get_inode_address(root.pool.inode),
                                   .first_block = chosen.run.first_block,
                                   .host_name = kHostName};
  transaction.write_uncached(address, view_bytes(record));
  // After a rollback, another client could get the same blocks.
  transaction.require_durable_result();
  const Result<TransactionResult> result = co_await transaction.commit().capture();
  if (!result.ok()) {
    discard_cursor(volume, root.pool, chosen);
    co_return result.error();
  }
  volume.pools.allocations.emplace(
      record.token, OwnAllocation{{address, record}, root.pool, chosen.run, std::move(token)});
  co_return ExtentAllocation{record.token, chosen.run.first_block << root.geometry.block_shift,
                             chosen.run.block_count << root.geometry.block_shift};
}

Error make_ended_allocation_error(const StoredAllocation& stored) {
  return make_errno(ESTALE, "allocation is already published or freed: id={:#x}",
                    stored.record.token);
}

// Compares and frees the record, or fails with ESTALE if it is gone. The first attempt assumes that
// the record exists, and does not read it.
Task<> remove_record(Transaction& transaction, StoredAllocation stored) {
  if (transaction.get_attempt_index() > 0) {
    const Bytes bytes = co_await transaction.get_volume().channel.read(stored.address, kStateBytes,
                                                                       transaction.get_deadline());
    if (bytes != view_bytes(stored.record)) co_return make_ended_allocation_error(stored);
  }
  // The client and the token identify the record.
  transaction.expect_identity(
      {stored.address}, view_bytes(stored.record).substr(0, offsetof(AllocationRecord, pool)));
  free_state_record(transaction, stored.address);
  transaction.require_durable_result();
  co_return kDone;
}

Task<Address> load_page_address(Transaction& transaction, PoolId pool, uint64_t page_index) {
  const PageRange range = {pool, page_index, 1};
  const std::vector<Address> addresses = co_await load_page_addresses(transaction, range);
  co_return addresses[0];
}

Task<> remove_allocation(Transaction& transaction, StoredAllocation stored) {
  transaction.omit_fence();
  co_await remove_record(transaction, stored);
  const AllocationRecord& record = stored.record;
  const Error damage = make_errno(EIO, "invalid allocation record: address={:#x}", stored.address);
  if (!transaction.is_valid_address(Table::kInodes, record.pool)) co_return damage;
  const ByteView bytes = co_await transaction.fetch(record.pool, sizeof(Inode));
  const auto inode = parse_bytes<Inode>(bytes);
  const PoolGeometry geometry = get_pool_geometry(inode);
  BlockRun run = {.first_block = record.first_block, .block_count = record.block_count};
  if (!is_valid_run(run, geometry)) co_return damage;
  const PoolId pool = {make_inode_id(record.pool, inode.generation)};
  const uint64_t bitmap_index = run.first_block / kBlocksPerBitmap;
  run.summary = co_await load_page_address(transaction, pool,
                                           bitmap_index / geometry.get_bitmaps_per_section());
  run.bitmap =
      co_await load_page_address(transaction, pool, geometry.get_bitmap_page(bitmap_index));
  if (run.summary == 0 || run.bitmap == 0) co_return damage;
  release_pool_blocks(transaction, geometry, run);
  co_await transaction.commit();
  co_return kDone;
}

// Returns false if the allocation was already published or freed.
Task<bool> free_allocation(Volume& volume, StoredAllocation stored) {
  const auto stage = [=](Transaction& transaction) {
    return remove_allocation(transaction, stored);
  };
  const Result<> removed = co_await run_transaction(volume, stage).capture();
  if (!removed.ok() && removed.error().number != ESTALE) co_return removed.error();
  co_return removed.ok();
}

Error make_unknown_allocation_error(const ExtentAllocation& allocation) {
  return make_errno(EINVAL, "not an unpublished allocation of this client: id={:#x}",
                    allocation.id);
}

std::optional<Error> check_extent_list(const std::vector<WrittenExtent>& extents) {
  if (extents.empty() || extents.size() > kMaxPublishedExtentCount) {
    return make_errno(EINVAL, "extent_count={} is not between 1 and {}", extents.size(),
                      kMaxPublishedExtentCount);
  }
  absl::flat_hash_set<uint64_t> ids;
  uint64_t min_offset = 0;
  for (const WrittenExtent& extent : extents) {
    if (auto error = check_external_range(extent.file_offset, extent.length)) return error;
    if (extent.file_offset < min_offset || !ids.insert(extent.allocation.id).second) {
      return make_errno(EINVAL,
                        "extents must be ascending and disjoint, and have different allocations: "
                        "file_offset={} id={:#x}",
                        extent.file_offset, extent.allocation.id);
    }
    min_offset = extent.file_offset + extent.length;
  }
  return std::nullopt;
}

// Moves the blocks of one allocation into `tree`, and frees those that were not written.
Task<> insert_extent(Transaction& transaction, ExtentTree& tree, const ExtentRoot& root,
                     const WrittenExtent& written) {
  const auto& allocations = transaction.get_volume().pools.allocations;
  const auto own = allocations.find(written.allocation.id);
  if (own == allocations.end()) co_return make_unknown_allocation_error(written.allocation);
  const StoredAllocation stored = own->second.stored;
  const BlockRun run = own->second.run;
  const PoolGeometry geometry = root.geometry;
  if (own->second.pool != root.pool) {
    co_return make_errno(EXDEV, "allocation is not in the file's pool: id={:#x} pool_number={}",
                         written.allocation.id, root.pool.inode.number);
  }
  const uint64_t written_count = geometry.count_blocks(written.length);
  if (written.file_offset % geometry.get_block_bytes() != 0 || written_count == 0 ||
      written_count > run.block_count) {
    co_return make_errno(EINVAL,
                         "file_offset={} must be a multiple of block_bytes={}, and length={} "
                         "between 1 and {}",
                         written.file_offset, geometry.get_block_bytes(), written.length,
                         run.block_count << geometry.block_shift);
  }
  const ByteRange range = {written.file_offset,
                           written.file_offset + geometry.round_up(written.length)};
  const ByteRange rest_of_block = {written.file_offset + written.length, range.end};
  const ExtentTree::Entries lost_extents = co_await tree.find_extents(rest_of_block, 1);
  if (!lost_extents.empty()) {
    co_return make_errno(EINVAL,
                         "extent ends inside a block that has later data: end_offset={} "
                         "block_bytes={}",
                         rest_of_block.begin, geometry.get_block_bytes());
  }
  co_await remove_record(transaction, stored);
  release_pool_blocks(
      transaction, geometry,
      {run.summary, run.bitmap, run.first_block + written_count, run.block_count - written_count});
  ExtentEntry entry = {.file_offset = range.begin,
                       .length = written.length,
                       .address = run.bitmap,
                       .summary = run.summary};
  entry.pool_offset = run.first_block << geometry.block_shift;
  co_return co_await tree.replace_range(range, entry);
}

Task<> add_publication(Transaction& transaction, InodeId id,
                       const std::vector<WrittenExtent>& extents,
                       std::optional<uint64_t> expected_data_version) {
  if (auto error = check_extent_list(extents)) co_return *error;
  const Inode inode = co_await load_external_file(transaction, id);
  check_mount_flag(transaction, id, inode);
  if (expected_data_version) {
    if (auto error = check_data_version(transaction, id, inode, *expected_data_version))
      co_return *error;
  }
  const ExtentRoot root = get_extent_root(inode);
  ExtentTree tree(transaction, id, inode);
  for (const WrittenExtent& written : extents) {
    co_await insert_extent(transaction, tree, root, written);
    if (tree.get_cut_extent_count() > kMaxReplacedExtentCount) {
      co_return make_errno(E2BIG, "publication replaces too many extents: limit={}",
                           kMaxReplacedExtentCount);
    }
  }
  tree.write_changes();
  transaction.maximize(MINITX_INODE_FIELD(id, size).get_address(),
                       extents.back().file_offset + extents.back().length);
  record_extent_change(transaction, id);
  co_return kDone;
}

void forget_allocations(Volume& volume, const std::vector<WrittenExtent>& extents) {
  for (const WrittenExtent& written : extents)
    volume.pools.allocations.erase(written.allocation.id);
}

Task<UnlinkedInode> commit_publication(Transaction& transaction, InodeId id,
                                       const std::vector<WrittenExtent>& extents,
                                       std::optional<uint64_t> expected_data_version) {
  co_await add_publication(transaction, id, extents, expected_data_version);
  co_await transaction.commit();
  forget_allocations(transaction.get_volume(), extents);
  co_return std::nullopt;
}

Task<UnlinkedInode> commit_publication_and_rename(Transaction& transaction, InodeId id,
                                                  const std::vector<WrittenExtent>& extents,
                                                  Name old_name, Name new_name, RenameMode mode) {
  co_await add_publication(transaction, id, extents, std::nullopt);
  const RemovalCheck old_check = {.expected_inode = id, .requires_expected_inode = true};
  const RemovalCheck new_check;
  UnlinkedInode unlinked =
      co_await move_name(transaction, old_name, new_name, mode, old_check, new_check);
  forget_allocations(transaction.get_volume(), extents);
  co_return unlinked;
}

// The result is equal for two calls with the same effect.
Bytes encode_publication(InodeId id, const std::vector<WrittenExtent>& extents,
                         Name new_name = {}) {
  Bytes bytes = Bytes(view_bytes(id)).append(view_bytes(extents.size()));
  for (const WrittenExtent& written : extents) bytes += view_bytes(written);
  return bytes.append(view_bytes(new_name.directory)).append(new_name.name);
}

// Returns whether an earlier call with the same `arguments` and an unknown outcome has committed.
// If not, expects that none has. Fails with ESTALE if something else may have ended an allocation.
Task<bool> is_published(Transaction& transaction, const std::vector<WrittenExtent>& extents,
                        const Bytes& arguments) {
  Volume& volume = transaction.get_volume();
  for (const WrittenExtent& written : extents) {
    const auto own = volume.pools.allocations.find(written.allocation.id);
    if (own == volume.pools.allocations.end() || own->second.unknown_publications.empty()) continue;
    const StoredAllocation stored = own->second.stored;
    const bool is_repetition =
        own->second.unknown_publications == absl::flat_hash_set<Bytes>{arguments};
    const Bytes bytes = co_await volume.durable_channel.read(stored.address, kStateBytes,
                                                             transaction.get_deadline());
    if (bytes == view_bytes(stored.record)) {
      transaction.expect_identity({stored.address}, bytes);
      continue;
    }
    // Another client frees an allocation only after the expiry of its client.
    const bool is_alive =
        co_await is_client_alive(volume, stored.record.client, transaction.get_deadline());
    if (!is_repetition || !is_alive) co_return make_ended_allocation_error(stored);
    co_return true;
  }
  co_return false;
}

using PublicationStage = std::function<Task<UnlinkedInode>(Transaction&)>;

Task<UnlinkedInode> publish_once(Transaction& transaction,
                                 const std::vector<WrittenExtent>& extents, const Bytes& arguments,
                                 const PublicationStage& publish) {
  const bool is_complete = co_await is_published(transaction, extents, arguments);
  if (!is_complete) co_return co_await publish(transaction);
  forget_allocations(transaction.get_volume(), extents);
  transaction.get_history().is_open_on_mount = true;
  // The earlier call may have left a hold on the file that it replaced.
  request_repair(transaction.get_volume());
  co_return std::nullopt;
}

// Runs `publish`, unless it repeats a call with an unknown outcome that has committed. Then waits
// for the mounts that have `inode` open.
Task<> run_publication(Volume& volume, InodeId inode, const std::vector<WrittenExtent>& extents,
                       Bytes arguments, const PublicationStage& publish) {
  bool is_open_on_mount = false;
  const auto stage = [&](Transaction& transaction) {
    return detect_mounts(transaction, publish_once(transaction, extents, arguments, publish),
                         is_open_on_mount);
  };
  const auto result = co_await run_removal(volume, stage).capture();
  // The allocations are forgotten, so the caller could not repeat the call after an error here.
  if (result.ok() && is_open_on_mount)
    (void)co_await wait_for_mounts(volume, inode, ChangeKind::kOther).capture();
  if (result.ok()) co_return kDone;
  Error error = result.error();
  for (const WrittenExtent& written : extents) {
    const auto own = volume.pools.allocations.find(written.allocation.id);
    if (own == volume.pools.allocations.end()) continue;
    auto& publications = own->second.unknown_publications;
    if (result.error().number == EINPROGRESS) publications.insert(arguments);
    if (error.number == ETIMEDOUT && publications.contains(arguments)) error.number = EINPROGRESS;
  }
  co_return error;
}

// The result is sorted by first block, and is not a snapshot.
Task<std::vector<StoredAllocation>> read_allocations(Volume& volume, PoolId pool) {
  std::vector<StoredAllocation> allocations;
  const auto visit = [&](Address address, ByteView bytes) {
    const auto record = parse_bytes<AllocationRecord>(bytes);
    if (record.kind == StateKind::kAllocation && record.pool == get_inode_address(pool.inode)) {
      allocations.push_back({address, record});
    }
  };
  const StateRecordVisitor visitor = visit;
  co_await visit_state_records(volume, visitor);
  // The address identifies the pool only while it exists.
  const PageRange range = {pool, 0, 1};
  co_await read_page_addresses(volume, range);
  std::ranges::sort(allocations, {}, [](const auto& stored) { return stored.record.first_block; });
  co_return allocations;
}

}  // namespace

Task<> free_if_forgotten(Volume& volume, StoredAllocation stored) {
  const ClientState& state = volume.state;
  const ClientId client = stored.record.client;
  const bool is_own = client == state.id || state.expired_nonces.contains(client.nonce);
  if (is_own && !state.tokens.contains(stored.record.token)) {
    co_await free_allocation(volume, stored);
  }
  co_return kDone;
}

Task<ExtentAllocation> FileSystem::allocate_extent(InodeId inode, uint64_t length) {
  return run_transaction(*volume_, [=](Transaction& transaction) {
    return store_allocation(transaction, inode, length);
  });
}

Task<> FileSystem::publish_extents(InodeId inode, std::vector<WrittenExtent> extents,
                                   std::optional<uint64_t> expected_data_version) {
  const PublicationStage publish = [&](Transaction& transaction) {
    return commit_publication(transaction, inode, extents, expected_data_version);
  };
  co_return co_await run_publication(*volume_, inode, extents, encode_publication(inode, extents),
                                     publish);
}

Task<> FileSystem::publish_and_rename(InodeId inode, std::vector<WrittenExtent> extents,
                                      InodeId old_directory, std::string old_name,
                                      InodeId new_directory, std::string new_name,
                                      RenameMode mode) {
  const uint64_t rollback_count = volume_->channel.get_known_rollback_count();
  const PublicationStage publish = [&](Transaction& transaction) {
    transaction.require_earlier_updates(rollback_count);
    return commit_publication_and_rename(transaction, inode, extents, {old_directory, old_name},
                                         {new_directory, new_name}, mode);
  };
  const Bytes arguments = encode_publication(inode, extents, {new_directory, new_name});
  co_return co_await run_publication(*volume_, inode, extents, arguments, publish);
}

Task<> FileSystem::cancel_extent(ExtentAllocation allocation) {
  const auto own = volume_->pools.allocations.extract(allocation.id);
  if (own.empty()) co_return make_unknown_allocation_error(allocation);
  const Result<bool> freed = co_await free_allocation(*volume_, own.mapped().stored).capture();
  if (freed.ok()) co_return kDone;
  request_repair(*volume_);
  co_return freed.error();
}

Task<std::vector<UnpublishedExtent>> FileSystem::list_unpublished_extents(PoolId pool) {
  const PoolGeometry geometry = co_await find_pool_geometry(*volume_, pool);
  const std::vector<StoredAllocation> allocations = co_await read_allocations(*volume_, pool);
  // By nonce.
  absl::flat_hash_map<uint64_t, bool> is_alive;
  std::vector<UnpublishedExtent> extents;
  for (const StoredAllocation& stored : allocations) {
    const AllocationRecord& record = stored.record;
    if (!is_alive.contains(record.client.nonce)) {
      const bool has_record = co_await is_client_alive(*volume_, record.client);
      is_alive[record.client.nonce] = has_record;
    }
    extents.push_back(
        {.pool_offset = record.first_block << geometry.block_shift,
         .length = uint64_t{record.block_count} << geometry.block_shift,
         .client_id = record.client.nonce,
         .host_name = {record.host_name.begin(), std::ranges::find(record.host_name, '\0')},
         .process_id = record.process_id,
         .is_abandoned = !is_alive[record.client.nonce]});
  }
  co_return extents;
}

Task<uint64_t> FileSystem::free_abandoned_extents(PoolId pool, uint64_t client_id) {
  const PoolGeometry geometry = co_await find_pool_geometry(*volume_, pool);
  std::vector<StoredAllocation> allocations = co_await read_allocations(*volume_, pool);
  std::erase_if(allocations,
                [&](const auto& stored) { return stored.record.client.nonce != client_id; });
  if (allocations.empty()) co_return 0;
  const bool has_ended = co_await wait_for_heartbeat_or_end(*volume_, allocations[0].record.client);
  if (!has_ended) co_return make_errno(EBUSY, "client is running: client_id={:016x}", client_id);
  uint64_t freed_count = 0;
  for (const StoredAllocation& stored : allocations) {
    const Result<bool> is_freed = co_await free_allocation(*volume_, stored).capture();
    if (!is_freed.ok())
      co_return freed_count > 0 ? make_partial_change_error(is_freed.error()) : is_freed.error();
    if (*is_freed) freed_count += stored.record.block_count;
  }
  co_return freed_count << geometry.block_shift;
}

}  // namespace minitx::fs

#include "fs/volume.h"

#include <unistd.h>

#include "fs/errors.h"
#include "fs/inodes.h"
#include "fs/sweeper.h"
#include "fs/transaction.h"

namespace minitx::fs {
namespace {

// Has no effect if another client formats first.
Task<> format_volume(Volume& volume, FormatOptions options) {
  if (!Geometry::is_valid(options.inodes_per_group)) {
    co_return make_errno(EINVAL, "inodes_per_group={} is not a multiple of 64 from 64 to 8192",
                         options.inodes_per_group);
  }
  // The root is the first inode of the group, and its directory block is the first block.
  const Geometry geometry(options.inodes_per_group);
  const Address root_address = kSuperblockAddress + geometry[Table::kInodes].table_offset;
  Inode root = make_inode(volume, S_IFDIR,
                          {.permissions = 0755, .user_id = geteuid(), .group_id = getegid()},
                          get_current_time());
  root.parent = root_address;
  root.pointers[0] = kSuperblockAddress + geometry[Table::kBlocks].table_offset;
  root.block_count = 1;
  const BitmapBits root_bits = geometry[Table::kInodes].get_bits(root_address);
  const BitmapBits block_bits = geometry[Table::kBlocks].get_bits(root.pointers[0]);
  const Superblock superblock = {kMagic, kFormatVersion, options.inodes_per_group, root.generation};
  const Superblock blank;

  Minitransaction items;
  items.compare(0, kSuperblockAddress, view_bytes(blank))
      .write(0, kSuperblockAddress, view_bytes(superblock))
      .write(0, root_bits.word_address, view_bytes(root_bits.mask))
      .write(0, block_bits.word_address, view_bytes(block_bits.mask))
      .write(0, root.pointers[0], get_zero_block())
      .write(0, root_address, view_bytes(root));
  co_return co_await volume.groups.format_groups(options, items);
}

// Has no effect if another client raises the version first.
Task<> raise_format_version(Channel& channel, const Superblock& stored) {
  Superblock raised = stored;
  raised.version = kFormatVersion;
  raised.required_features = 0;
  raised.has_version_1_inodes = stored.version == 1 ? 1 : 0;
  Minitransaction items;
  items.compare(0, kSuperblockAddress, view_bytes(stored))
      .write(0, kSuperblockAddress, view_bytes(raised));
  co_await channel.execute(items, channel.make_deadline(), Acknowledgment::kDurable);
  co_return kDone;
}

}  // namespace

Task<> load_superblock(Volume& volume) {
  if (!volume.channel.contains(kSuperblockAddress)) {
    co_return make_errno(ENODEV, "node is too small for a file system: node_id=0 min_bytes={}",
                         2 * kGroupBytes);
  }
  Superblock superblock = co_await read_superblock(volume.durable_channel);
  if (superblock.magic != kMagic && volume.options.format) {
    const Result<> formatted = co_await format_volume(volume, *volume.options.format).capture();
    // The data that the format found may be the file system of a client that formatted first.
    superblock = co_await read_superblock(volume.durable_channel);
    if (superblock.magic != kMagic && !formatted.ok()) co_return formatted.error();
  }
  if (superblock.magic != kMagic) {
    co_return make_errno(ENODEV,
                         "the cluster has no file system: no superblock at node_id=0 "
                         "offset={}",
                         kSuperblockAddress);
  }
  if (superblock.version == 0 || superblock.version > kFormatVersion ||
      !Geometry::is_valid(superblock.inodes_per_group)) {
    co_return make_errno(ENOTSUP,
                         "unsupported superblock: version={} max_version={} "
                         "inodes_per_group={}",
                         superblock.version, kFormatVersion, superblock.inodes_per_group);
  }
  if (superblock.version == kFormatVersion &&
      (superblock.required_features & ~kSupportedFeatures) != 0) {
    co_return make_errno(ENOTSUP,
                         "the file system needs a later release: required_features={:#x} "
                         "supported_features={:#x}",
                         superblock.required_features, kSupportedFeatures);
  }
  if (superblock.version == kFormatVersion) volume.stored_features = superblock.required_features;
  volume.geometry = Geometry(superblock.inodes_per_group);
  volume.root = make_inode_id(kSuperblockAddress + volume.geometry[Table::kInodes].table_offset,
                              superblock.root_generation);
  co_await volume.groups.load();
  co_await volume.free_space.load_summary();
  if (superblock.version < kFormatVersion)
    co_await raise_format_version(volume.channel, superblock);
  Client& client = volume.channel.get_client();
  volume.has_unconfirmed_pools = superblock.pool_directory != InodeId() &&
                                 superblock.pool_cluster_id != client.get_cluster_id();
  // Release 0.5.0 stored no id.
  if (volume.has_unconfirmed_pools && superblock.pool_cluster_id == 0 &&
      !client.is_restored_cluster()) {
    co_await store_pool_cluster_id(volume);
  }
  co_return kDone;
}

Task<Superblock> read_superblock(Channel& channel) {
  const Bytes bytes =
      co_await channel.read(kSuperblockAddress, sizeof(Superblock), channel.make_deadline());
  co_return parse_bytes<Superblock>(bytes);
}

Task<> store_pool_cluster_id(Volume& volume) {
  const uint64_t cluster_id = volume.channel.get_client().get_cluster_id();
  Minitransaction items;
  items.write(0, kSuperblockAddress + offsetof(Superblock, pool_cluster_id),
              view_bytes(cluster_id));
  co_await volume.durable_channel.execute(items, volume.durable_channel.make_deadline());
  volume.has_unconfirmed_pools = false;
  co_return kDone;
}

Task<> check_pool_cluster_id(Volume& volume) {
  if (!volume.has_unconfirmed_pools) co_return kDone;
  const uint64_t cluster_id = volume.channel.get_client().get_cluster_id();
  const Superblock superblock = co_await read_superblock(volume.durable_channel);
  if (superblock.pool_cluster_id == cluster_id) volume.has_unconfirmed_pools = false;
  if (!volume.has_unconfirmed_pools) co_return kDone;
  co_return make_errno(ENOTRECOVERABLE,
                       "the file system was restored, so the blocks of its pools may have been "
                       "reused; restore the pools' disks to the same moment, and then run `minitx "
                       "fs pool confirm-disks`: cluster_id={:016x} pool_cluster_id={:016x}",
                       cluster_id, superblock.pool_cluster_id);
}

Task<> require_feature(Volume& volume, uint64_t feature, Deadline deadline) {
  if ((volume.stored_features & feature) != 0) co_return kDone;
  Minitransaction items;
  items.write(0, kSuperblockAddress + offsetof(Superblock, required_features), view_bytes(feature),
              view_bytes(feature));
  const Result<TransactionResult> result =
      co_await volume.durable_channel.execute(items, deadline).capture();
  // The update that needs the feature has not been sent, so its outcome is known.
  if (result.error().number == EINPROGRESS) co_return Error{ETIMEDOUT, result.error().message};
  if (!result.ok()) co_return result.error();
  volume.stored_features |= feature;
  co_return kDone;
}

void handle_rollback(Volume& volume) {
  volume.cache.clear();
  if (volume.options.ack == Acknowledgment::kDurable) return;
  ++volume.state.hold_epoch;
  if (volume.state.is_registered()) request_repair(volume);
}

}  // namespace minitx::fs

#include "fs/volume.h"

#include <algorithm>
#include <bit>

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
  const Bytes group_table = co_await volume.groups.prepare_format(options);
  // The root is the first inode of the group, and its directory block is the first block.
  const Geometry geometry(options.inodes_per_group);
  Inode root = make_inode(volume, S_IFDIR, {.permissions = 0755}, get_current_time());
  root.parent = kRootAddress;
  root.pointers[0] = kSuperblockAddress + geometry[Table::kBlocks].table_offset;
  root.block_count = 1;
  const BitmapBits root_bits = geometry[Table::kInodes].get_bits(kRootAddress);
  const BitmapBits block_bits = geometry[Table::kBlocks].get_bits(root.pointers[0]);
  const Superblock superblock = {kMagic, kFormatVersion, options.inodes_per_group, root.generation};
  const Superblock blank;

  Minitransaction items;
  items.compare(0, kSuperblockAddress, view_bytes(blank))
      .write(0, kSuperblockAddress, view_bytes(superblock))
      .write(0, kGroupTableAddress, group_table)
      .write(0, root_bits.word_address, view_bytes(root_bits.mask))
      .write(0, block_bits.word_address, view_bytes(block_bits.mask))
      .write(0, root.pointers[0], get_zero_block())
      .write(0, kRootAddress, view_bytes(root));
  co_await volume.channel.execute(items, volume.channel.make_deadline());
  co_return co_await volume.channel.sync();
}

Task<Superblock> read_superblock(Channel& channel) {
  const Bytes bytes =
      co_await channel.read(kSuperblockAddress, sizeof(Superblock), channel.make_deadline());
  co_return parse_bytes<Superblock>(bytes);
}

// What a client needs when it starts. Thousands start at once, so it takes one request.
struct StartupState {
  Superblock superblock;
  Bytes sweeper_heartbeat;
  Bytes group_table;
  Bytes root;
};

Task<StartupState> read_startup_state(Channel& channel) {
  Minitransaction items;
  items.read(0, kSuperblockAddress, sizeof(Superblock))
      .read(0, kSweeperHeartbeatAddress, sizeof(uint64_t))
      .read(0, kGroupTableAddress, kGroupTableBytes)
      .read(0, kRootAddress, sizeof(Inode));
  const TransactionResult result =
      co_await channel.execute(items, channel.make_deadline(), Acknowledgment::kDurable);
  const std::vector<Bytes>& reads = result.reads;
  co_return StartupState{parse_bytes<Superblock>(reads[0]), reads[1], reads[2], reads[3]};
}

// Has no effect if another client upgrades first.
Task<> upgrade_format(Volume& volume, Superblock superblock) {
  Superblock upgraded = superblock;
  upgraded.version = kFormatVersion;
  upgraded.has_version_1_inodes = superblock.version == 1 ? 1 : 0;
  Minitransaction items;
  items.compare(0, kSuperblockAddress, view_bytes(superblock))
      .write(0, kSuperblockAddress, view_bytes(upgraded));
  co_await volume.durable_channel.execute(items, volume.durable_channel.make_deadline());
  co_return kDone;
}

}  // namespace

Task<Bytes> load_superblock(Volume& volume) {
  if (!volume.channel.contains(kSuperblockAddress)) {
    co_return make_errno(ENODEV, "node is too small for a file system: node_id=0 min_bytes={}",
                         2 * kGroupBytes);
  }
  StartupState state = co_await read_startup_state(volume.channel);
  const Superblock& superblock = state.superblock;
  if (superblock.magic != kMagic && volume.options.format && !volume.options.is_read_only) {
    const Result<> formatted = co_await format_volume(volume, *volume.options.format).capture();
    // The data that the format found may be the file system of a client that formatted first.
    state = co_await read_startup_state(volume.channel);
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
  if (superblock.version < kFormatVersion) {
    // A reader needs no upgrade.
    const Result<> upgraded = co_await upgrade_format(volume, superblock).capture();
    if (!upgraded.ok() && upgraded.error().number != EROFS) co_return upgraded.error();
  }
  volume.geometry = Geometry(superblock.inodes_per_group);
  volume.root = make_inode_id(kRootAddress, superblock.root_generation);
  volume.cache.insert(kRootAddress, std::move(state.root));
  if (!volume.groups.accept_table(state.group_table)) co_await volume.groups.load();
  co_return state.sweeper_heartbeat;
}

Task<uint32_t> read_format_version(Volume& volume) {
  const Superblock superblock = co_await read_superblock(volume.durable_channel);
  co_return superblock.has_version_1_inodes != 0 ? 1 : superblock.version;
}

void handle_rollback(Volume& volume) {
  volume.cache.clear();
  if (volume.options.ack == Acknowledgment::kDurable) return;
  ++volume.state.hold_epoch;
  if (volume.state.is_registered()) request_repair(volume);
}

}  // namespace minitx::fs

#include "fs/xattrs.h"

#include <algorithm>

#include "fs/contents.h"
#include "fs/xattr_format.h"
#include "minitx/fs/file_system.h"

namespace minitx::fs {
namespace {

constexpr std::string_view kUserPrefix = "user.";
constexpr std::array<std::string_view, 2> kPrefixes = {kUserPrefix, "trusted."};

struct StoredRecord {
  // This is 0 if the inode has no attributes.
  Address address = 0;
  XattrRecord record;
};

struct StoredXattrs {
  Inode inode;
  StoredRecord stored;
  Bytes bytes;
  XattrMap xattrs;
  // A commit has validated all of this.
  bool is_confirmed = false;
};

std::optional<Error> check_xattr_name(InodeId id, std::string_view name, bool is_update) {
  if (name.empty() || name.size() > kMaxXattrNameBytes) {
    return make_errno(ERANGE, "attribute name has length={}, which is not between 1 and {}",
                      name.size(), kMaxXattrNameBytes);
  }
  const auto* prefix = std::ranges::find_if(
      kPrefixes, [&](std::string_view candidate) { return name.starts_with(candidate); });
  if (prefix == kPrefixes.end()) {
    return make_errno(EOPNOTSUPP, "attribute namespace is neither user nor trusted: name=\"{}\"",
                      name);
  }
  if (*prefix == kUserPrefix && id.get_type() != S_IFREG && id.get_type() != S_IFDIR) {
    return make_errno(is_update ? EPERM : ENODATA,
                      "only regular files and directories have user attributes: number={}",
                      id.number);
  }
  if (name == *prefix || name.find('\0') != std::string_view::npos) {
    return make_errno(EINVAL, "invalid attribute name: name=\"{}\"", name);
  }
  return std::nullopt;
}

Error make_absent_error(InodeId id, std::string_view name) {
  return make_errno(ENODATA, "no such attribute: number={} name=\"{}\"", id.number, name);
}

Error make_damage_error(InodeId id) {
  return make_errno(EIO, "invalid extended attributes: inode_number={}", id.number);
}

Field get_index_field(InodeId id) {
  return {get_inode_address(id), get_xattr_index_offset(id.get_type())};
}

bool lacks_extension(InodeId id, const Inode& inode) {
  return id.get_type() == S_IFREG && !inode.has_extension();
}

// Returns and expects the xattr index.
uint32_t load_index(Transaction& transaction, InodeId id, const Inode& inode) {
  const uint32_t xattr_index = get_xattr_index(id, inode);
  if (lacks_extension(id, inode)) {
    transaction.expect_identity(MINITX_INODE_FIELD(id, extension_state),
                                view_bytes(inode.extension_state));
  } else {
    transaction.expect(get_index_field(id), view_bytes(xattr_index));
  }
  return xattr_index;
}

// Must follow load_index.
void store_index(Transaction& transaction, InodeId id, const Inode& inode, uint32_t xattr_index) {
  if (!lacks_extension(id, inode))
    return transaction.write(get_index_field(id), view_bytes(xattr_index));
  transaction.write(MINITX_INODE_FIELD(id, extension_state), view_bytes(kValidExtension));
  transaction.write(MINITX_INODE_FIELD(id, extension), view_bytes(InodeExtension{xattr_index}));
}

// Returns and expects the record.
Task<StoredRecord> load_record(Transaction& transaction, InodeId id, const Inode& inode) {
  const uint32_t xattr_index = load_index(transaction, id, inode);
  if (xattr_index == 0) co_return StoredRecord();
  const Address address =
      get_xattr_address(transaction.get_volume().geometry, id.get_node_id(), xattr_index);
  if (!transaction.is_valid_address(Table::kCells, address)) co_return make_damage_error(id);
  // The blocks of the group follow its cells, so this stays inside the node.
  const ByteView bytes = co_await transaction.load(address, kMaxXattrRecordBytes);
  std::optional<XattrRecord> record = decode_xattr_record(bytes);
  const size_t length = record ? encode_xattr_record(*record).size() : sizeof(XattrHeader);
  transaction.expect_identity({address}, bytes.substr(0, length));
  const auto is_valid_block = [&](Address block) {
    return transaction.is_valid_address(Table::kBlocks, block);
  };
  if (!record || !transaction.is_valid_address(Table::kCells, address, record->get_cell_count()) ||
      !std::ranges::all_of(record->blocks, is_valid_block)) {
    co_return make_damage_error(id);
  }
  co_return StoredRecord{address, *std::move(record)};
}

// Returns and expects all attributes. If they are in blocks, that takes a commit, after which the
// transaction keeps its compares.
Task<StoredXattrs> load_xattrs(Transaction& transaction, InodeUpdate update) {
  const InodeId id = update.id;
  StoredXattrs loaded;
  loaded.inode = co_await load_inode(transaction, id);
  if (auto error = apply_options(transaction, update, loaded.inode)) co_return *error;
  loaded.stored = co_await load_record(transaction, id, loaded.inode);
  const XattrRecord& record = loaded.stored.record;
  loaded.bytes = record.inline_bytes;
  if (!record.blocks.empty()) {
    for (size_t index = 0; index < record.blocks.size(); ++index) {
      transaction.read(record.blocks[index], record.get_block_length(index));
    }
    const TransactionResult result = co_await transaction.commit();
    transaction.keep_only_compares();
    for (const Bytes& part : result.reads) loaded.bytes += part;
    loaded.is_confirmed = true;
  }
  std::optional<XattrMap> xattrs = decode_xattrs(loaded.bytes);
  if (!xattrs) co_return make_damage_error(id);
  loaded.xattrs = *std::move(xattrs);
  co_return loaded;
}

Task<XattrMap> read_xattrs(Transaction& transaction, InodeUpdate update) {
  StoredXattrs loaded = co_await load_xattrs(transaction, update);
  if (!loaded.is_confirmed) co_await transaction.commit();
  co_return std::move(loaded.xattrs);
}

void free_record(Transaction& transaction, const StoredRecord& stored) {
  if (stored.address == 0) return;
  transaction.release(Table::kCells, stored.address, stored.record.get_cell_count());
  transaction.evict_on_commit(stored.address);
  for (const Address block : stored.record.blocks) transaction.release(Table::kBlocks, block);
}

// Stores `bytes` in the blocks of `old`, and claims or frees the difference. Returns the blocks.
Task<std::vector<Address>> store_blocks(Transaction& transaction, NodeId node_id,
                                        const StoredXattrs& old, ByteView bytes) {
  std::vector<Address> blocks = old.stored.record.blocks;
  const size_t block_count = divide_up(bytes.size(), kBlockBytes);
  for (; blocks.size() > block_count; blocks.pop_back()) {
    transaction.release(Table::kBlocks, blocks.back());
  }
  for (size_t index = 0; index < block_count; ++index) {
    const ByteView part = bytes.substr(index * kBlockBytes, kBlockBytes);
    if (index == blocks.size()) {
      const Address block = co_await transaction.claim(Table::kBlocks, node_id);
      blocks.push_back(block);
    } else if (ByteView(old.bytes).substr(index * kBlockBytes).starts_with(part)) {
      continue;
    }
    transaction.write_uncached(blocks[index], part);
  }
  co_return blocks;
}

// Returns the address of `count` cells for the record that replaces `old`, and frees its others.
// Changes nothing if it fails.
Task<Address> replace_cells(Transaction& transaction, NodeId node_id, const StoredRecord& old,
                            size_t count) {
  const size_t old_count = old.address != 0 ? old.record.get_cell_count() : 0;
  const size_t kept_count = count <= old_count ? count : 0;
  Address address = old.address;
  if (kept_count == 0) address = co_await transaction.claim(Table::kCells, node_id, count);
  if (kept_count < old_count) {
    transaction.release(Table::kCells, old.address + kept_count * kCellBytes,
                        old_count - kept_count);
  }
  co_return address;
}

// Replaces `old` with the nonempty string `bytes`, and returns the address of the record. A shorter
// string needs no free space, because a string in blocks stays there.
Task<Address> store_record(Transaction& transaction, NodeId node_id, const StoredXattrs& old,
                           ByteView bytes) {
  XattrRecord record = {transaction.get_volume().random(), bytes.size()};
  Address address = 0;
  if (bytes.size() <= kMaxInlineXattrBytes && old.stored.record.blocks.empty()) {
    record.inline_bytes = bytes;
    const Result<Address> cells =
        co_await replace_cells(transaction, node_id, old.stored, record.get_cell_count()).capture();
    // Without enough adjacent cells, the string goes to a block, whose record takes one cell.
    if (!cells.ok() && (cells.error().number != ENOSPC || record.get_cell_count() == 1))
      co_return cells.error();
    if (cells.ok()) address = *cells;
  }
  if (address == 0) {
    record.inline_bytes.clear();
    record.blocks = co_await store_blocks(transaction, node_id, old, bytes);
    address = co_await replace_cells(transaction, node_id, old.stored, record.get_cell_count());
  }
  Bytes encoded = encode_xattr_record(record);
  transaction.write_uncached(address, encoded);
  encoded.resize(kMaxXattrRecordBytes);
  transaction.cache_on_commit(address, encoded);
  co_return address;
}

std::optional<Error> check_xattr_totals(InodeId id, const XattrMap& xattrs, size_t total_bytes) {
  size_t list_bytes = 0;
  for (const auto& xattr : xattrs) list_bytes += xattr.first.size() + 1;
  if (list_bytes <= kMaxXattrListBytes && total_bytes <= kMaxInodeXattrBytes) return std::nullopt;
  return make_errno(ENOSPC,
                    "too many attributes: number={} list_bytes={} max_list_bytes={} total_bytes={} "
                    "max_total_bytes={}",
                    id.number, list_bytes, kMaxXattrListBytes, total_bytes, kMaxInodeXattrBytes);
}

// Removes the attribute if `value` is not set.
Task<> change_xattr(Transaction& transaction, InodeUpdate update, const std::string& name,
                    const std::optional<Bytes>& value, XattrMode mode) {
  const InodeId id = update.id;
  if (auto error = check_xattr_name(id, name, /*is_update=*/true)) co_return *error;
  if (value && value->size() > kMaxXattrValueBytes) {
    co_return make_errno(E2BIG, "attribute value is too long: length={} limit={}", value->size(),
                         kMaxXattrValueBytes);
  }
  StoredXattrs loaded = co_await load_xattrs(transaction, update);
  const bool exists = loaded.xattrs.erase(name) > 0;
  if (!exists && mode == XattrMode::kReplace) co_return make_absent_error(id, name);
  if (exists && mode == XattrMode::kCreate) {
    co_return make_errno(EEXIST, "attribute exists: number={} name=\"{}\"", id.number, name);
  }
  if (value) loaded.xattrs[name] = *value;
  const Bytes bytes = encode_xattrs(loaded.xattrs);
  if (auto error = check_xattr_totals(id, loaded.xattrs, bytes.size())) co_return *error;
  uint32_t xattr_index = 0;
  if (bytes.empty()) {
    free_record(transaction, loaded.stored);
  } else {
    co_await require_feature(transaction.get_volume(), kXattrsFeature, transaction.get_deadline());
    const Address address = co_await store_record(transaction, id.get_node_id(), loaded, bytes);
    xattr_index = make_xattr_index(transaction.get_volume().geometry, address);
  }
  store_index(transaction, id, loaded.inode, xattr_index);
  update_change_time(transaction, id);
  co_await transaction.commit();
  co_return kDone;
}

}  // namespace

Task<> free_xattrs(Transaction& transaction, InodeId id, const Inode& inode) {
  const StoredRecord stored = co_await load_record(transaction, id, inode);
  free_record(transaction, stored);
  co_return kDone;
}

Task<Bytes> run_xattr_read(Volume& volume, InodeId id, std::string name, UpdateOptions options) {
  if (auto error = check_xattr_name(id, name, /*is_update=*/false)) co_return *error;
  const auto stage = [&](Transaction& transaction) {
    return read_xattrs(transaction, {id, &options});
  };
  XattrMap xattrs = co_await run_transaction(volume, stage);
  const auto xattr = xattrs.find(name);
  if (xattr == xattrs.end()) co_return make_absent_error(id, name);
  co_return std::move(xattr->second);
}

Task<> run_xattr_update(Volume& volume, InodeId id, std::string name, std::optional<Bytes> value,
                        XattrMode mode, UpdateOptions options) {
  const auto stage = [&](Transaction& transaction) {
    return change_xattr(transaction, {id, &options}, name, value, mode);
  };
  co_return co_await run_transaction(volume, stage);
}

Task<Bytes> FileSystem::get_xattr(InodeId inode, std::string name) {
  return run_xattr_read(*volume_, inode, std::move(name));
}

Task<std::vector<std::string>> FileSystem::list_xattrs(InodeId inode) {
  const auto stage = [=](Transaction& transaction) { return read_xattrs(transaction, {inode}); };
  const XattrMap xattrs = co_await run_transaction(*volume_, stage);
  std::vector<std::string> names;
  names.reserve(xattrs.size());
  for (const auto& xattr : xattrs) names.push_back(xattr.first);
  co_return names;
}

Task<> FileSystem::set_xattr(InodeId inode, std::string name, Bytes value, XattrMode mode) {
  return run_xattr_update(*volume_, inode, std::move(name), std::move(value), mode);
}

Task<> FileSystem::remove_xattr(InodeId inode, std::string name) {
  return run_xattr_update(*volume_, inode, std::move(name), std::nullopt, XattrMode::kReplace);
}

}  // namespace minitx::fs

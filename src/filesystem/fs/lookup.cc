#include "fs/lookup.h"

#include "fs/directory.h"
#include "fs/entry_search.h"
#include "fs/inodes.h"

namespace minitx::fs {
namespace {

// The cache stores this before the parent's id and the name. One without a target marks a name for
// which search_entry was inconclusive.
struct Binding {
  bool operator==(const Binding&) const = default;

  InodeId target;
  uint64_t version = 0;  // The name_version of a directory, or else the change_time.
  uint64_t update_count = 0;
};

Binding make_binding(InodeId id, const Inode& inode) {
  if (id.get_type() == S_IFDIR) return {id, inode.name_version};
  return {id, static_cast<uint64_t>(inode.change_time), inode.update_count};
}

// No address has bit 62 set, and the key of a directory's window has bit 63.
uint64_t get_binding_key(const HashedName& name) { return name.hash >> 2 | uint64_t{1} << 62; }

void store_binding(Transaction& transaction, const HashedName& name, const Binding& binding) {
  Bytes bytes(view_bytes(binding));
  bytes.append(view_bytes(name.directory)).append(name.name);
  transaction.store(get_binding_key(name), std::move(bytes));
}

std::optional<Binding> find_binding(Transaction& transaction, const HashedName& name) {
  const Bytes* bytes =
      transaction.find(get_binding_key(name), sizeof(Binding) + sizeof(InodeId) + name.name.size());
  if (bytes == nullptr || !bytes->ends_with(name.name) ||
      parse_bytes<InodeId>(ByteView(*bytes).substr(sizeof(Binding))) != name.directory) {
    return std::nullopt;
  }
  return parse_bytes<Binding>(*bytes);
}

// The cached inode includes this client's own updates.
bool is_known_to_be_stale(Transaction& transaction, const Binding& binding) {
  const Bytes* cached = find_cached_inode(transaction, binding.target);
  if (cached == nullptr) return binding.target.get_type() != S_IFDIR;
  return make_binding(binding.target, parse_bytes<Inode>(*cached)) != binding;
}

// Fails with ERESTART if the inode may have lost `name`. Precondition: `transaction` is empty.
Task<Attributes> read_bound_inode(Transaction& transaction, HashedName name, Binding binding) {
  transaction.set_guessed_node(transaction.get_attempt_index() == 0 &&
                               binding.target.get_node_id() != name.directory.get_node_id());
  const Result<Inode> inode = co_await commit_and_read_inode(transaction, binding.target).capture();
  if (!inode.ok() && inode.error().number != ESTALE && inode.error().number != ERESTART)
    co_return inode.error();
  if (inode.ok() && !inode->is_unlinked() && find_binding(transaction, name) == binding &&
      make_binding(binding.target, *inode) == binding) {
    co_return make_attributes(get_inode_address(binding.target), *inode);
  }
  transaction.get_volume().cache.erase(get_binding_key(name));
  co_return make_restart();
}

// `transaction` must expect the entry that names `directory`. It reads only fields that updates
// inside `directory` do not change.
Task<Binding> commit_and_read_binding(Transaction& transaction, InodeId directory) {
  const size_t generation_index =
      transaction.read(MINITX_INODE_FIELD(directory, generation).get_address(), sizeof(uint64_t));
  const size_t version_index =
      transaction.read(MINITX_INODE_FIELD(directory, name_version).get_address(), sizeof(uint64_t));
  const TransactionResult result = co_await transaction.commit();
  if (parse_bytes<uint64_t>(result.reads[generation_index]) != directory.generation) {
    co_return make_errno(ESTALE, "entry names no live inode: number={}", directory.number);
  }
  co_return Binding{directory, parse_bytes<uint64_t>(result.reads[version_index])};
}

// The general case, in which the entry's blocks and the inode may be on any nodes.
Task<Attributes> look_up_with_compares(Transaction& transaction, HashedName name) {
  const Probe probe = co_await find_entry_without_search(transaction, name.directory, name.name);
  const InodeId target = *probe.target;
  const bool is_remote = target.get_node_id() != name.directory.get_node_id();
  if (is_remote && is_valid_directory_id(transaction, target)) {
    const Binding binding = co_await commit_and_read_binding(transaction, target);
    store_binding(transaction, name, binding);
    transaction.clear_items();
    co_return co_await read_bound_inode(transaction, name, binding);
  }
  const Inode inode = co_await commit_and_read_inode(transaction, target);
  if (is_remote) store_binding(transaction, name, make_binding(target, inode));
  co_return make_attributes(get_inode_address(target), inode);
}

// `entry` is the result of find_cached_entry.
Task<Attributes> look_up_unbound_name(Transaction& transaction, HashedName name,
                                      CachedEntry entry) {
  if (!entry.target || entry.target->get_node_id() == name.directory.get_node_id() ||
      find_cached_inode(transaction, name.directory) == nullptr) {
    const SearchResult result = co_await search_entry(
        transaction, name, entry.slot_index.value_or(0), /*precedes_update=*/false);
    if (result.attributes) co_return *result.attributes;
    if (result.is_conclusive && !result.target)
      co_return make_missing_entry_error(name.directory, name.name);
    if (!result.is_conclusive) store_binding(transaction, name, {});
    entry.target = result.target;
  }
  if (!entry.target || entry.target->get_type() != S_IFDIR) {
    co_return co_await look_up_with_compares(transaction, name);
  }
  const Binding binding = {*entry.target, name.hash};
  store_binding(transaction, name, binding);
  co_return co_await read_bound_inode(transaction, name, binding);
}

Task<Attributes> choose_lookup(Transaction& transaction, const HashedName& name) {
  if (transaction.get_attempt_index() > 0 || check_name(name.name) ||
      !is_valid_directory_id(transaction, name.directory)) {
    return look_up_with_compares(transaction, name);
  }
  if (const std::optional<Binding> binding = find_binding(transaction, name)) {
    if (*binding == Binding{}) return look_up_with_compares(transaction, name);
    if (!is_known_to_be_stale(transaction, *binding))
      return read_bound_inode(transaction, name, *binding);
  }
  const CachedEntry entry = find_cached_entry(transaction, name);
  if (entry.is_in_overflow_block) return look_up_with_compares(transaction, name);
  return look_up_unbound_name(transaction, name, entry);
}

}  // namespace

Task<Attributes> look_up_name(Transaction& transaction, Name name) {
  return choose_lookup(transaction,
                       {name.directory, name.name, hash_name(name.directory, name.name)});
}

Task<Attributes> look_up_parent(Transaction& transaction, InodeId directory) {
  const Inode inode = co_await load_directory(transaction, directory);
  transaction.expect(MINITX_INODE_FIELD(directory, parent), view_bytes(inode.parent));
  if (!transaction.is_valid_address(Table::kInodes, inode.parent)) {
    co_return make_errno(EIO, "directory has no parent: number={}", directory.number);
  }
  transaction.read(inode.parent, sizeof(Inode));
  const TransactionResult result = co_await transaction.commit();
  co_return make_attributes(inode.parent, parse_bytes<Inode>(result.reads[0]));
}

Task<std::optional<uint64_t>> read_last_parent_number(Volume& volume, Attributes directory) {
  const Bytes bytes = co_await volume.channel.read(get_inode_address(directory.inode),
                                                   sizeof(Inode), volume.channel.make_deadline());
  const auto inode = parse_bytes<Inode>(bytes);
  // Freeing clears the generation and keeps the parent. A later inode has another access time.
  if ((inode.generation != 0 && !inode.is_unlinked()) ||
      inode.access_time != directory.access_time) {
    co_return std::nullopt;
  }
  co_return inode.parent / sizeof(Inode);
}

}  // namespace minitx::fs

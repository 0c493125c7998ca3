#include "fs/lookup.h"

#include "fs/directory.h"
#include "fs/inodes.h"

namespace minitx::fs {
namespace {

// A directory, and the name_version that it had under a name. The cache stores it before the
// parent's id and the name.
struct Binding {
  InodeId target;
  uint64_t name_version = 0;
};

// No address has bit 62 set, and the key of a directory's window has bit 63.
uint64_t get_binding_key(Name name) {
  return hash_name(name.directory, name.name) >> 2 | uint64_t{1} << 62;
}

Bytes encode_binding(const Binding& binding, Name name) {
  return Bytes(view_bytes(binding)).append(view_bytes(name.directory)).append(name.name);
}

std::optional<Binding> find_binding(Cache& cache, Name name) {
  const Bytes* bytes = cache.find(get_binding_key(name));
  if (bytes == nullptr) return std::nullopt;
  const auto binding = parse_bytes<Binding>(*bytes);
  return *bytes == encode_binding(binding, name) ? std::optional(binding) : std::nullopt;
}

// `transaction` must expect the entry of `name`. It reads only fields that updates inside `target`
// do not change.
Task<Binding> commit_and_read_binding(Transaction& transaction, Name name, InodeId target) {
  const size_t generation_index =
      transaction.read(MINITX_INODE_FIELD(target, generation).get_address(), sizeof(uint64_t));
  const size_t version_index =
      transaction.read(MINITX_INODE_FIELD(target, name_version).get_address(), sizeof(uint64_t));
  const TransactionResult result = co_await transaction.commit();
  if (parse_bytes<uint64_t>(result.reads[generation_index]) != target.generation) {
    co_return make_errno(ESTALE, "entry names no live inode: number={}", target.number);
  }
  const Binding binding = {target, parse_bytes<uint64_t>(result.reads[version_index])};
  transaction.get_volume().cache.insert(get_binding_key(name), encode_binding(binding, name));
  co_return binding;
}

// Fails with ERESTART if the directory no longer has `name`.
Task<Attributes> read_bound_directory(Volume& volume, Deadline deadline, Name name,
                                      Binding binding) {
  AttemptHistory history;
  Transaction transaction(volume, deadline, history);
  const Result<Inode> inode = co_await commit_and_read_inode(transaction, binding.target).capture();
  if (!inode.ok() && inode.error().number != ESTALE) co_return inode.error();
  if (inode.ok() && !inode->is_unlinked() && inode->name_version == binding.name_version) {
    co_return make_attributes(get_inode_address(binding.target), *inode);
  }
  volume.cache.erase(get_binding_key(name));
  co_return make_restart();
}

bool is_directory_on_other_node(Transaction& transaction, InodeId target, InodeId parent) {
  return target.get_type() == S_IFDIR && target.get_node_id() != parent.get_node_id() &&
         transaction.is_valid_address(Table::kInodes, get_inode_address(target));
}

}  // namespace

Task<Attributes> look_up_name(Transaction& transaction, Name name) {
  Volume& volume = transaction.get_volume();
  std::optional<Binding> binding = find_binding(volume.cache, name);
  if (!binding) {
    const Probe probe = co_await find_entry(transaction, name.directory, name.name);
    if (!is_directory_on_other_node(transaction, *probe.target, name.directory)) {
      const Inode inode = co_await commit_and_read_inode(transaction, *probe.target);
      co_return make_attributes(get_inode_address(*probe.target), inode);
    }
    binding = co_await commit_and_read_binding(transaction, name, *probe.target);
  }
  co_return co_await read_bound_directory(volume, transaction.get_deadline(), name, *binding);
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

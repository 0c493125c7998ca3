#include "fs/lookup.h"

#include "fs/contents.h"
#include "fs/directory.h"
#include "fs/directory_cache.h"
#include "fs/inodes.h"

namespace minitx::fs {
namespace {

// No address has bit 62 set. The key of a directory has bit 61, and that of a window bit 63.
uint64_t get_binding_key(Name name) {
  return hash_name(name.directory, name.name) >> 2 | uint64_t{1} << 62;
}

// The cache stores a binding before the parent's id and the name, because keys can collide.
std::optional<Binding> find_binding(Cache& cache, Name name) {
  const Bytes* bytes = cache.find(get_binding_key(name));
  if (bytes == nullptr) return std::nullopt;
  const ByteView suffix = ByteView(*bytes).substr(sizeof(Binding));
  const bool has_name =
      suffix.starts_with(view_bytes(name.directory)) && suffix.substr(sizeof(InodeId)) == name.name;
  return has_name ? std::optional(parse_bytes<Binding>(*bytes)) : std::nullopt;
}

void store_binding(Cache& cache, Name name, const Binding& binding) {
  Bytes bytes(view_bytes(binding));
  bytes.append(view_bytes(name.directory)).append(name.name);
  cache.insert(get_binding_key(name), std::move(bytes));
}

// `transaction` must expect the entry of `name`. It reads only fields that updates inside `target`
// do not change.
Task<Binding> commit_and_read_binding(Transaction& transaction, Name name, InodeId target) {
  const size_t generation_index =
      transaction.read(MINITX_INODE_FIELD(target, generation).get_address(), sizeof(uint64_t));
  const size_t version_index = transaction.read(
      MINITX_INODE_FIELD(target, versions.name_version).get_address(), sizeof(uint32_t));
  const TransactionResult result = co_await transaction.commit();
  const Inode inode = {.generation = parse_bytes<uint64_t>(result.reads[generation_index])};
  if (!inode.matches(target) || inode.is_unlinked()) {
    co_return make_errno(ESTALE, "entry names no live inode: number={}", target.number);
  }
  const Binding binding = {target, parse_bytes<uint32_t>(result.reads[version_index])};
  store_binding(transaction.get_volume().cache, name, binding);
  co_return binding;
}

// Fails with ERESTART if the directory no longer has `name`.
Task<Attributes> read_bound_directory(Transaction& transaction, Name name, Binding binding,
                                      uint64_t min_sequence) {
  Volume& volume = transaction.get_volume();
  const Result<Inode> inode = co_await read_directory_inode(volume, binding.target, min_sequence,
                                                            transaction.get_deadline())
                                  .capture();
  if (!inode.ok() && inode.error().number != ESTALE) co_return inode.error();
  if (inode.ok() && !inode->is_unlinked() && inode->versions.name_version == binding.name_version) {
    co_return make_attributes(get_inode_address(binding.target), *inode);
  }
  volume.cache.erase(get_binding_key(name));
  co_return make_restart();
}

bool is_directory_on_other_node(Transaction& transaction, InodeId target, InodeId parent) {
  return target.get_type() == S_IFDIR && target.get_node_id() != parent.get_node_id() &&
         transaction.is_valid_address(Table::kInodes, get_inode_address(target));
}

void read_ahead_after_miss(Transaction& transaction, Name name) {
  // The first attempt guesses that an uncached name does not exist.
  if (transaction.get_history().wrong_guess_count == 0) return;
  Volume& volume = transaction.get_volume();
  if (std::exchange(volume.last_missed_directory, name.directory) != name.directory) return;
  start_block_prefetch(volume, name.directory, hash_name(name.directory, name.name));
}

Task<Binding> read_binding(Transaction& transaction, Name name) {
  const Probe probe = co_await find_entry(transaction, name.directory, name.name);
  if (probe.target->get_type() != S_IFDIR) {
    co_return make_errno(ENOTDIR, "not a directory: name=\"{}\" type={:#o}", name.name,
                         probe.target->get_type());
  }
  if (!transaction.is_valid_address(Table::kInodes, get_inode_address(*probe.target))) {
    co_return make_errno(EIO, "entry names an invalid inode: number={}", probe.target->number);
  }
  co_return co_await commit_and_read_binding(transaction, name, *probe.target);
}

}  // namespace

Task<Binding> load_binding(Volume& volume, Name name, Deadline deadline) {
  if (const std::optional<Binding> binding = find_binding(volume.cache, name)) co_return *binding;
  const auto stage = [=](Transaction& transaction) { return read_binding(transaction, name); };
  co_return co_await run_transaction(volume, stage, deadline);
}

bool has_binding(Cache& cache, Name name) { return find_binding(cache, name).has_value(); }

void expect_binding(Transaction& transaction, Name name, Binding binding) {
  const uint64_t key = get_binding_key(name);
  transaction.expect_cached(key, MINITX_INODE_FIELD(binding.target, generation),
                            view_bytes(binding.target.generation), view_bytes(~kRegistrationMask));
  transaction.expect_cached(key, MINITX_INODE_FIELD(binding.target, versions.name_version),
                            view_bytes(static_cast<uint32_t>(binding.name_version)));
}

Task<Attributes> look_up_name(Transaction& transaction, Name name,
                              std::optional<uint64_t> min_sequence) {
  Volume& volume = transaction.get_volume();
  const bool has_earlier_compares = transaction.has_compares();
  if (const std::optional<Binding> binding = find_binding(volume.cache, name)) {
    const Attributes attributes = co_await read_bound_directory(
        transaction, name, *binding, min_sequence.value_or(volume.read_sequence));
    if (has_earlier_compares) co_await transaction.commit();
    co_return attributes;
  }
  const Probe probe = co_await find_entry(transaction, name.directory, name.name);
  const InodeId target = *probe.target;
  if (!is_directory_on_other_node(transaction, target, name.directory)) {
    const Inode inode = co_await commit_and_read_inode(transaction, target);
    if (target.get_type() == S_IFDIR) {
      store_binding(volume.cache, name, {target, inode.versions.name_version});
    }
    co_return make_attributes(get_inode_address(target), inode);
  }
  const Binding binding = co_await commit_and_read_binding(transaction, name, target);
  const Attributes attributes =
      co_await read_bound_directory(transaction, name, binding, volume.read_sequence);
  transaction.keep_only_compares();
  if (has_earlier_compares) co_await transaction.commit();
  co_return attributes;
}

Task<Attributes> look_up_and_read_ahead(Transaction& transaction, Name name,
                                        std::optional<uint64_t> min_sequence) {
  const Attributes attributes = co_await look_up_name(transaction, name, min_sequence);
  if (!S_ISDIR(attributes.mode)) read_ahead_after_miss(transaction, name);
  co_return attributes;
}

Task<InodeId> find_and_read_ahead(Transaction& transaction, Name name) {
  const Probe probe = co_await find_entry(transaction, name.directory, name.name);
  read_ahead_after_miss(transaction, name);
  co_return *probe.target;
}

Task<Attributes> look_up_in_scope(Volume& volume, InodeId directory, std::string name,
                                  ReadScope& scope) {
  const auto stage = [&](Transaction& transaction) {
    return look_up_and_read_ahead(transaction, {directory, name}, scope.min_sequence);
  };
  const Attributes found = co_await run_transaction(volume, stage);
  if (S_ISDIR(found.mode)) {
    if (!std::exchange(scope.has_found_directory, true)) count_path_use(volume, directory);
    count_path_use(volume, found.inode);
  }
  co_return found;
}

Task<Attributes> read_attributes_in_scope(Volume& volume, InodeId inode, ReadScope scope) {
  if (inode.get_type() != S_IFDIR) {
    const auto stage = [=](Transaction& transaction) {
      return read_attributes(transaction, inode);
    };
    co_return co_await run_transaction(volume, stage);
  }
  const Inode directory = co_await read_directory_inode(volume, inode, scope.min_sequence,
                                                        volume.channel.make_deadline());
  co_return make_attributes(get_inode_address(inode), directory);
}

}  // namespace minitx::fs

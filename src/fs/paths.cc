#include "fs/paths.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "fs/directory_cache.h"
#include "fs/holds.h"
#include "fs/lookup.h"

namespace minitx::fs {
namespace {

struct Ancestor {
  Name name;
  Binding binding;
  // Set if a version table vouches for the binding.
  std::optional<VersionWord> word;
};
using Ancestors = absl::InlinedVector<Ancestor, 8>;

// Removes the first component from `path`, and returns it. Skips the slashes around it.
std::string_view take_component(std::string_view& path) {
  const auto skip_slashes = [&] {
    path.remove_prefix(std::min(path.find_first_not_of('/'), path.size()));
  };
  skip_slashes();
  const std::string_view component = path.substr(0, path.find('/'));
  path.remove_prefix(component.size());
  skip_slashes();
  return component;
}

// Returns the last component and its directory, without validation. Appends each directory that it
// passes to `ancestors`, also if it fails.
Task<Name> resolve_parent(Transaction& transaction, InodeId directory, std::string_view path,
                          Ancestors& ancestors) {
  Volume& volume = transaction.get_volume();
  if (path.size() > kMaxPathBytes) {
    co_return make_errno(ENAMETOOLONG, "path too long: length={} limit={}", path.size(),
                         kMaxPathBytes);
  }
  Name name = {directory, take_component(path)};
  while (!path.empty()) {
    const std::string_view next_component = take_component(path);
    if (!path.empty()) co_await refresh_version_table(volume, kAnyCurrentSequence);
    Ancestor ancestor = {name};
    ancestor.binding = co_await load_binding(volume, name, transaction.get_deadline());
    // The operation visits the last directory's node, unless it only reads a known subdirectory.
    if (!path.empty() || has_binding(volume.cache, {ancestor.binding.target, next_component})) {
      ancestor.word =
          co_await find_name_word(volume, ancestor.binding.target, ancestor.binding.name_version,
                                  transaction.get_deadline());
    }
    ancestors.push_back(ancestor);
    name = {ancestor.binding.target, next_component};
  }
  co_return name;
}

// Like resolve_parent, and expects what validates the result or the error. If `deferred` is set, it
// receives the ancestors whose words would add a participant, and the caller validates those.
Task<Name> expect_parent(Transaction& transaction, InodeId directory, std::string_view path,
                         Ancestors* deferred = nullptr) {
  Ancestors ancestors;
  const Result<Name> name =
      co_await resolve_parent(transaction, directory, path, ancestors).capture();
  for (const Ancestor& ancestor : ancestors) {
    if (!ancestor.word) {
      expect_binding(transaction, ancestor.name, ancestor.binding);
    } else if (deferred != nullptr && name.ok() &&
               get_node_id(ancestor.word->address) != name->directory.get_node_id()) {
      deferred->push_back(ancestor);
    } else {
      transaction.expect_version_word(*ancestor.word);
    }
  }
  if (!name.ok()) co_return name.error();
  co_return *name;
}

// A minitransaction on one node takes no lock, and a stopped node with a version table delays a
// separate read only briefly. So the table is read afterwards: the words have not changed since
// they were cached, and thus not at the instant of the lookup.
Task<Attributes> look_up_last_component(Transaction& transaction, InodeId directory,
                                        std::string_view path, Ancestors& deferred) {
  deferred.clear();
  const Name name = co_await expect_parent(transaction, directory, path, &deferred);
  co_return co_await look_up_and_read_ahead(transaction, name);
}

Task<Attributes> open_last_component(Transaction& transaction, InodeId directory,
                                     std::string_view path) {
  const Name name = co_await expect_parent(transaction, directory, path);
  const InodeId target = co_await find_and_read_ahead(transaction, name);
  co_return co_await commit_and_open(transaction, target);
}

Task<Attributes> create_last_component(Transaction& transaction, InodeId directory,
                                       std::string_view path, uint32_t type,
                                       const CreateOptions& options) {
  const Name name = co_await expect_parent(transaction, directory, path);
  co_return co_await create_inode(transaction, name, type, options, {});
}

// The node of the version table may be the one that does not answer.
Task<Attributes> replace_table_after_timeout(Volume& volume, Task<Attributes> operation) {
  const Result<Attributes> result = co_await operation.capture();
  if (result.ok()) co_return *result;
  if (result.error().number == ETIMEDOUT || result.error().number == EINPROGRESS) {
    volume.version_table.mark_stale();
  }
  co_return result.error();
}

}  // namespace

Task<Attributes> look_up_path(Volume& volume, InodeId directory, std::string path) {
  const Deadline deadline = volume.channel.make_deadline();
  Ancestors deferred;
  const auto stage = [&](Transaction& transaction) {
    return look_up_last_component(transaction, directory, path, deferred);
  };
  const auto is_unchanged = [&](const Ancestor& ancestor) {
    return ancestor.word == volume.version_table.get_word(ancestor.binding.target);
  };
  while (true) {
    const Result<Attributes> result = co_await run_transaction(volume, stage, deadline).capture();
    if (result.error().number == ETIMEDOUT) co_return result.error();
    if (!deferred.empty()) co_await refresh_version_table(volume, volume.read_sequence);
    if (!std::ranges::all_of(deferred, is_unchanged)) continue;
    if (!result.ok()) co_return result.error();
    co_return *result;
  }
}

Task<Attributes> open_path(Volume& volume, InodeId directory, std::string path) {
  if (volume.options.is_read_only) {
    const Attributes found = co_await look_up_path(volume, directory, std::move(path));
    ++get_inode_use(volume, found.inode).pin_count;
    co_return found;
  }
  const auto stage = [&](Transaction& transaction) {
    return open_last_component(transaction, directory, path);
  };
  co_return co_await replace_table_after_timeout(volume, run_transaction(volume, stage));
}

Task<Attributes> create_path(Volume& volume, InodeId directory, std::string path, uint32_t type,
                             CreateOptions options) {
  const auto stage = [&](Transaction& transaction) {
    return create_last_component(transaction, directory, path, type, options);
  };
  co_return co_await replace_table_after_timeout(volume, run_transaction(volume, stage));
}

}  // namespace minitx::fs

#include "fs_bench/tree.h"

#include <sys/stat.h>

#include <algorithm>
#include <map>
#include <random>

#include "bench/words.h"
#include "fs/status.h"
#include "minitx/fs/parallel.h"

namespace minitx::fs_bench {
namespace {

constexpr size_t kMaxRunningDirectoryCount = 32;
constexpr size_t kMaxRunningRemovalCount = 32;

using Entries = std::vector<fs::DirectoryEntry>;
// By run prefix.
using EndTimes = std::map<std::string, fs::Timestamp>;

Task<InodeId> open_top_directory(fs::FileSystem& file_system) {
  return open_directory(file_system, file_system.get_root(), "bench");
}

Task<InodeId> open_marker_directory(fs::FileSystem& file_system) {
  const InodeId top = co_await open_top_directory(file_system);
  co_return co_await open_directory(file_system, top, "finished");
}

Task<> prepare_directory(fs::FileSystem& file_system, InodeId top, const DirectorySpec& spec,
                         InodeId& directory) {
  if (directory.number == 0)
    directory = co_await open_directory(file_system, top, spec.name, spec.node_id);
  co_return co_await file_system.reserve_entries(directory, spec.reserved_entry_count);
}

// Another host may remove the entry first, and a user may have put files into a directory.
Task<> remove_entry(fs::FileSystem& file_system, InodeId directory,
                    const fs::DirectoryEntry& entry) {
  const auto remove = entry.inode.get_type() == S_IFDIR ? &fs::FileSystem::remove_directory
                                                        : &fs::FileSystem::unlink;
  const fs::Result<> removed = co_await (file_system.*remove)(directory, entry.name).capture();
  const int number = removed.error().number;
  if (!removed.ok() && number != ENOENT && number != ENOTEMPTY) co_return removed.error();
  co_return fs::kDone;
}

// Keeps a file that was written after its run ended.
Task<> remove_unchanged_entry(fs::FileSystem& file_system, InodeId directory,
                              const fs::DirectoryEntry& entry, fs::Timestamp end_time) {
  const auto found = co_await file_system.lookup(directory, entry.name).capture();
  if (!found.ok() && found.error().number != ENOENT) co_return found.error();
  if (!found.ok() || found->modification_time > end_time) co_return fs::kDone;
  co_return co_await remove_entry(file_system, directory, entry);
}

Task<> remove_run_entries(fs::FileSystem& file_system, InodeId directory,
                          const EndTimes& end_times) {
  Entries entries = co_await list_directory(file_system, directory);
  std::erase_if(entries, [&](const fs::DirectoryEntry& entry) {
    return !is_run_name(entry.name) || !end_times.contains(entry.name.substr(0, kRunPrefixLength));
  });
  const std::function<Task<>(size_t)> make_task = [&](size_t index) {
    return remove_unchanged_entry(file_system, directory, entries[index],
                                  end_times.at(entries[index].name.substr(0, kRunPrefixLength)));
  };
  co_return co_await fs::run_in_parallel(entries.size(), kMaxRunningRemovalCount, make_task);
}

}  // namespace

StatusOr<std::unique_ptr<fs::FileSystem>> open_for_set_up(Client& client,
                                                          const bench::BenchOptions& options) {
  const fs::FormatOptions format = {.may_overwrite = [&options](ByteView data) {
    return options.overwrites_data || bench::find_other_data(data) == ByteView::npos;
  }};
  return make_status_or(
      fs::FileSystem::open(client, {.use_background_thread = false, .format = format}));
}

Task<InodeId> open_directory(fs::FileSystem& file_system, InodeId parent, std::string name,
                             std::optional<NodeId> node_id) {
  const fs::CreateOptions options = {.permissions = 0755, .node_id = node_id};
  const auto created = co_await file_system.make_directory(parent, name, options).capture();
  if (created.ok()) co_return created->inode;
  if (created.error().number != EEXIST) co_return created.error();
  const fs::Attributes found = co_await file_system.lookup(parent, name);
  co_return found.inode;
}

Task<Entries> list_directory(fs::FileSystem& file_system, InodeId directory) {
  Entries entries;
  while (true) {
    const uint64_t cursor = entries.empty() ? 0 : entries.back().next_cursor;
    const Entries page = co_await file_system.read_directory(directory, cursor);
    if (page.empty()) co_return entries;
    entries.insert(entries.end(), page.begin(), page.end());
  }
}

Task<std::vector<InodeId>> open_directories(fs::FileSystem& file_system,
                                            std::span<const DirectorySpec> specs) {
  const InodeId top = co_await open_top_directory(file_system);
  const Entries entries = co_await list_directory(file_system, top);
  std::map<std::string_view, InodeId> existing;
  for (const fs::DirectoryEntry& entry : entries) existing[entry.name] = entry.inode;
  std::vector<InodeId> directories;
  for (const DirectorySpec& spec : specs) directories.push_back(existing[spec.name]);
  // Hosts that set up at the same time start at different directories.
  const size_t first_index = std::random_device()();
  const std::function<Task<>(size_t)> make_task = [&](size_t step) {
    const size_t index = (first_index + step) % specs.size();
    return prepare_directory(file_system, top, specs[index], directories[index]);
  };
  co_await fs::run_in_parallel(specs.size(), kMaxRunningDirectoryCount, make_task);
  co_return directories;
}

Task<> mark_run_finished(fs::FileSystem& file_system, uint32_t run_id) {
  const InodeId marker_directory = co_await open_marker_directory(file_system);
  co_await file_system.create(marker_directory, make_run_prefix(run_id));
  co_return fs::kDone;
}

Task<> remove_finished_runs(fs::FileSystem& file_system) {
  const InodeId marker_directory = co_await open_marker_directory(file_system);
  const Entries markers = co_await list_directory(file_system, marker_directory);
  EndTimes end_times;
  for (const fs::DirectoryEntry& marker : markers) {
    if (!is_run_prefix(marker.name) || marker.inode.get_type() != S_IFREG) continue;
    const auto found = co_await file_system.lookup(marker_directory, marker.name).capture();
    if (!found.ok() && found.error().number != ENOENT) co_return found.error();
    if (found.ok() && found->size == 0) end_times[marker.name] = found->modification_time;
  }
  if (end_times.empty()) co_return fs::kDone;
  const InodeId top = co_await open_top_directory(file_system);
  Entries directories = co_await list_directory(file_system, top);
  std::erase_if(directories, [&](const fs::DirectoryEntry& entry) {
    return entry.inode == marker_directory || entry.inode.get_type() != S_IFDIR;
  });
  const std::function<Task<>(size_t)> make_task = [&](size_t index) {
    return remove_run_entries(file_system, directories[index].inode, end_times);
  };
  co_await fs::run_in_parallel(directories.size(), kMaxRunningDirectoryCount, make_task);
  for (const fs::DirectoryEntry& marker : markers) {
    if (end_times.contains(marker.name))
      co_await remove_entry(file_system, marker_directory, marker);
  }
  co_return fs::kDone;
}

}  // namespace minitx::fs_bench

#include "fs_bench/tree.h"

#include <sys/stat.h>

#include <algorithm>
#include <map>

#include "base/errors.h"
#include "fs/status.h"
#include "fs/volume.h"
#include "minitx/fs/parallel.h"

namespace minitx::fs_bench {
namespace {

using namespace std::chrono_literals;

// Each of these levels runs inside the one before.
constexpr size_t kMaxRunningNodeCount = 32;
constexpr size_t kMaxRunningDirectoryCount = 16;
constexpr size_t kMaxRunningRemovalCount = 64;
constexpr Duration kBarrierPollInterval = 50ms;

using Entries = std::vector<fs::DirectoryEntry>;
// By run prefix.
using EndTimes = std::map<std::string, fs::Timestamp>;

// The part of the common set-up that one host does, in proportion to its clients.
struct HostShare {
  bool contains(uint64_t key) const {
    // The multiplication spreads adjacent keys, such as those of the busiest nodes, over the hosts.
    const uint64_t index = (key * 0x9e3779b97f4a7c15 >> 32) % total_count;
    return index >= first_index && index < first_index + count;
  }

  uint64_t first_index = 0;
  uint64_t count = 1;
  uint64_t total_count = 1;
};

Duration get_unix_time() { return std::chrono::system_clock::now().time_since_epoch(); }

bool has_other_hosts(const bench::BenchOptions& options) {
  return options.start_time && options.client_count < options.total_client_count;
}

HostShare get_host_share(const bench::BenchOptions& options) {
  return {options.first_client_index, options.client_count, options.total_client_count};
}

std::string make_barrier_name(const bench::BenchOptions& options) {
  return fmt::format("ready.{}", *options.start_time / 1ms);
}

Task<InodeId> open_top_directory(fs::FileSystem& file_system) {
  return open_directory(file_system, file_system.get_root(), "bench");
}

Task<InodeId> open_marker_directory(fs::FileSystem& file_system) {
  const InodeId top = co_await open_top_directory(file_system);
  co_return co_await open_directory(file_system, top, "finished");
}

using InodesByName = std::map<std::string, InodeId>;

Task<InodesByName> list_inodes(fs::FileSystem& file_system, InodeId directory) {
  const Entries entries = co_await list_directory(file_system, directory);
  InodesByName inodes;
  for (const fs::DirectoryEntry& entry : entries) inodes[entry.name] = entry.inode;
  co_return inodes;
}

Task<> prepare_directory(fs::FileSystem& file_system, InodeId parent, const DirectorySpec& spec,
                         InodeId& directory) {
  if (directory.number == 0)
    directory = co_await open_directory(file_system, parent, spec.name, spec.node_id);
  co_return co_await file_system.reserve_entries(directory, spec.reserved_entry_count);
}

// A node's directories and their parent are on that node, so no node takes part in all of them.
struct NodeDirectories {
  NodeId node_id = 0;
  InodeId parent;
  std::vector<size_t> spec_indexes;
};

std::string make_node_name(NodeId node_id) { return fmt::format("node{}", node_id); }

Task<> prepare_node(fs::FileSystem& file_system, InodeId top, NodeDirectories node,
                    std::span<const DirectorySpec> specs, std::span<InodeId> directories) {
  if (node.parent.number == 0) {
    node.parent =
        co_await open_directory(file_system, top, make_node_name(node.node_id), node.node_id);
  }
  InodesByName existing = co_await list_inodes(file_system, node.parent);
  const std::function<Task<>(size_t)> make_task = [&](size_t step) {
    const size_t index = node.spec_indexes[step];
    directories[index] = existing[specs[index].name];
    return prepare_directory(file_system, node.parent, specs[index], directories[index]);
  };
  co_return co_await fs::run_in_parallel(node.spec_indexes.size(), kMaxRunningDirectoryCount,
                                         make_task);
}

// Leaves the directories of nodes outside `share` unset.
Task<std::vector<InodeId>> open_directories(fs::FileSystem& file_system, InodeId top,
                                            std::span<const DirectorySpec> specs, HostShare share) {
  InodesByName existing = co_await list_inodes(file_system, top);
  std::map<NodeId, std::vector<size_t>> indexes_by_node;
  for (size_t index = 0; index < specs.size(); ++index) {
    if (share.contains(specs[index].node_id))
      indexes_by_node[specs[index].node_id].push_back(index);
  }
  std::vector<NodeDirectories> nodes;
  nodes.reserve(indexes_by_node.size());
  for (auto& [node_id, indexes] : indexes_by_node) {
    nodes.push_back({node_id, existing[make_node_name(node_id)], std::move(indexes)});
  }
  std::vector<InodeId> directories(specs.size());
  const std::function<Task<>(size_t)> make_task = [&](size_t index) {
    return prepare_node(file_system, top, std::move(nodes[index]), specs, directories);
  };
  co_await fs::run_in_parallel(nodes.size(), kMaxRunningNodeCount, make_task);
  co_return directories;
}

// Keeps a file that was written after its run ended.
Task<> remove_unchanged_entry(fs::FileSystem& file_system, InodeId directory,
                              const fs::DirectoryEntry& entry, fs::Timestamp end_time) {
  const auto found = co_await file_system.lookup(directory, entry.name).capture();
  if (!found.ok() && found.error().number != ENOENT) co_return found.error();
  if (!found.ok() || found->modification_time > end_time) co_return fs::kDone;
  co_return co_await remove_entry(file_system, directory, entry);
}

// Also descends `depth` levels into the subdirectories that no run created as one of its files.
Task<> remove_run_entries(fs::FileSystem& file_system, InodeId directory, const EndTimes& end_times,
                          int depth) {
  const Entries entries = co_await list_directory(file_system, directory);
  Entries files;
  std::vector<InodeId> subdirectories;
  for (const fs::DirectoryEntry& entry : entries) {
    if (!is_run_name(entry.name)) {
      if (depth > 0 && entry.inode.get_type() == S_IFDIR) subdirectories.push_back(entry.inode);
    } else if (end_times.contains(entry.name.substr(0, kRunPrefixLength))) {
      files.push_back(entry);
    }
  }
  const std::function<Task<>(size_t)> remove_file = [&](size_t index) {
    return remove_unchanged_entry(file_system, directory, files[index],
                                  end_times.at(files[index].name.substr(0, kRunPrefixLength)));
  };
  co_await fs::run_in_parallel(files.size(), kMaxRunningRemovalCount, remove_file);
  const std::function<Task<>(size_t)> descend = [&](size_t index) {
    return remove_run_entries(file_system, subdirectories[index], end_times, depth - 1);
  };
  co_return co_await fs::run_in_parallel(subdirectories.size(), kMaxRunningDirectoryCount, descend);
}

struct FinishedRuns {
  InodeId marker_directory;
  Entries markers;
  EndTimes end_times;
};

Task<> read_marker(fs::FileSystem& file_system, const fs::DirectoryEntry& marker,
                   FinishedRuns& runs) {
  if (!is_run_prefix(marker.name) || marker.inode.get_type() != S_IFREG) co_return fs::kDone;
  const auto found = co_await file_system.lookup(runs.marker_directory, marker.name).capture();
  if (!found.ok() && found.error().number != ENOENT) co_return found.error();
  if (!found.ok() || found->size != 0) co_return fs::kDone;
  runs.markers.push_back(marker);
  runs.end_times[marker.name] = found->modification_time;
  co_return fs::kDone;
}

Task<FinishedRuns> find_finished_runs(fs::FileSystem& file_system) {
  FinishedRuns runs;
  runs.marker_directory = co_await open_marker_directory(file_system);
  const Entries markers = co_await list_directory(file_system, runs.marker_directory);
  const std::function<Task<>(size_t)> make_task = [&](size_t index) {
    return read_marker(file_system, markers[index], runs);
  };
  co_await fs::run_in_parallel(markers.size(), kMaxRunningRemovalCount, make_task);
  co_return runs;
}

Task<> remove_run_files(fs::FileSystem& file_system, InodeId top, const FinishedRuns& runs,
                        HostShare share) {
  if (runs.markers.empty()) co_return fs::kDone;
  Entries directories = co_await list_directory(file_system, top);
  std::erase_if(directories, [&](const fs::DirectoryEntry& entry) {
    return entry.inode == runs.marker_directory || entry.inode.get_type() != S_IFDIR ||
           !share.contains(entry.inode.get_node_id());
  });
  const std::function<Task<>(size_t)> make_task = [&](size_t index) {
    return remove_run_entries(file_system, directories[index].inode, runs.end_times, 1);
  };
  co_return co_await fs::run_in_parallel(directories.size(), kMaxRunningNodeCount, make_task);
}

Task<> remove_markers(fs::FileSystem& file_system, const FinishedRuns& runs) {
  const std::function<Task<>(size_t)> make_task = [&](size_t index) {
    return remove_entry(file_system, runs.marker_directory, runs.markers[index]);
  };
  co_return co_await fs::run_in_parallel(runs.markers.size(), kMaxRunningRemovalCount, make_task);
}

// Each host adds an entry with its number of clients to a directory. Returns false if some are
// missing after three quarters of the time until the start.
Task<bool> wait_for_other_hosts(fs::FileSystem& file_system, const bench::BenchOptions& options,
                                std::string phase) {
  const Duration deadline = *options.start_time - (*options.start_time - get_unix_time()) / 4;
  const InodeId parent = co_await open_marker_directory(file_system);
  const InodeId barrier = co_await open_directory(file_system, parent, make_barrier_name(options));
  const std::string name =
      fmt::format("{}.{}.{}", options.client_count, options.first_client_index, phase);
  const auto created = co_await file_system.create(barrier, name).capture();
  if (!created.ok() && created.error().number != EEXIST) co_return created.error();
  while (get_unix_time() < deadline) {
    const Entries hosts = co_await list_directory(file_system, barrier);
    uint64_t client_count = 0;
    for (const fs::DirectoryEntry& host : hosts) {
      if (host.name.ends_with(phase)) client_count += std::strtoul(host.name.c_str(), nullptr, 10);
    }
    if (client_count >= options.total_client_count) co_return true;
    co_await file_system.get_volume().channel.sleep_for(kBarrierPollInterval);
  }
  co_return false;
}

Task<> remove_barrier(fs::FileSystem& file_system, const bench::BenchOptions& options,
                      InodeId parent) {
  const std::string name = make_barrier_name(options);
  const InodeId barrier = co_await open_directory(file_system, parent, name);
  const Entries hosts = co_await list_directory(file_system, barrier);
  const std::function<Task<>(size_t)> make_task = [&](size_t index) {
    return remove_entry(file_system, barrier, hosts[index]);
  };
  co_await fs::run_in_parallel(hosts.size(), kMaxRunningRemovalCount, make_task);
  const fs::DirectoryEntry entry = {name, barrier};
  co_return co_await remove_entry(file_system, parent, entry);
}

}  // namespace

StatusOr<std::unique_ptr<fs::FileSystem>> open_for_set_up(Client& client,
                                                          const bench::BenchOptions& options) {
  const fs::FormatOptions format = {
      .may_overwrite = [&options](ByteView) { return options.overwrites_data; }};
  return make_status_or(
      fs::FileSystem::open(client, {.use_background_thread = false, .format = format}));
}

StatusOr<std::unique_ptr<fs::FileSystem>> open_for_client(
    bench::ClientContext& context, std::function<void(const RollbackNotice&)> on_rollback) {
  const ExecuteOptions& execution = context.get_options().execute_options;
  return make_status_or(
      fs::FileSystem::open(context.get_client(), {.ack = execution.ack,
                                                  .timeout = execution.timeout,
                                                  .outcome_timeout = execution.timeout,
                                                  .use_background_thread = false,
                                                  .on_rollback = std::move(on_rollback)}));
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

Task<> remove_entry(fs::FileSystem& file_system, InodeId directory,
                    const fs::DirectoryEntry& entry) {
  const auto remove = entry.inode.get_type() == S_IFDIR ? &fs::FileSystem::remove_directory
                                                        : &fs::FileSystem::unlink;
  const fs::Result<> removed = co_await (file_system.*remove)(directory, entry.name).capture();
  const int number = removed.error().number;
  if (!removed.ok() && number != ENOENT && number != ENOTEMPTY) co_return removed.error();
  co_return fs::kDone;
}

Task<> remove_finished_runs(fs::FileSystem& file_system, const bench::BenchOptions& options) {
  const InodeId top = co_await open_top_directory(file_system);
  const FinishedRuns runs = co_await find_finished_runs(file_system);
  bool is_divided = false;
  if (has_other_hosts(options)) {
    co_await remove_run_files(file_system, top, runs, get_host_share(options));
    is_divided = co_await wait_for_other_hosts(file_system, options, "removed");
  }
  if (!is_divided) co_await remove_run_files(file_system, top, runs, HostShare());
  if (!is_divided || options.first_client_index == 0) co_await remove_markers(file_system, runs);
  co_return fs::kDone;
}

Task<std::vector<InodeId>> prepare_directories(fs::FileSystem& file_system,
                                               const bench::BenchOptions& options,
                                               std::vector<DirectorySpec> specs,
                                               bool are_specs_common) {
  const InodeId top = co_await open_top_directory(file_system);
  if (are_specs_common && has_other_hosts(options)) {
    co_await open_directories(file_system, top, specs, get_host_share(options));
    const bool is_divided = co_await wait_for_other_hosts(file_system, options, "prepared");
    if (is_divided) {
      for (DirectorySpec& spec : specs) spec.reserved_entry_count = 0;
    }
  }
  co_return co_await open_directories(file_system, top, specs, HostShare());
}

Task<> mark_run_finished(fs::FileSystem& file_system, const bench::BenchOptions& options,
                         uint32_t run_id) {
  const InodeId marker_directory = co_await open_marker_directory(file_system);
  co_await file_system.create(marker_directory, make_run_prefix(run_id));
  if (!has_other_hosts(options) || options.first_client_index != 0) co_return fs::kDone;
  co_return co_await remove_barrier(file_system, options, marker_directory);
}

}  // namespace minitx::fs_bench

// The directories of the benchmark, under /bench/node<id>. Any number of runs may use them at once.
//
// A run leaves its files, so that `fs check` has something to check, and records in /bench/finished
// that the next run may remove them. That run leaves every other name, and files written since.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "bench/workload.h"
#include "fs_journal/file_state.h"

namespace minitx::fs_bench {

struct DirectorySpec {
  std::string name;
  NodeId node_id = 0;
  uint64_t reserved_entry_count = 0;
};

// Formats an empty cluster. Set-up and verification wait out a failure for longer than a measured
// operation does. `options` must outlive the result.
StatusOr<std::unique_ptr<fs::FileSystem>> open_for_set_up(Client& client,
                                                          const bench::BenchOptions& options);
// Opens the file system for the measured operations of a client process.
StatusOr<std::unique_ptr<fs::FileSystem>> open_for_client(
    bench::ClientContext& context, std::function<void(const RollbackNotice&)> on_rollback = {});

// Creates the directory if it is missing.
Task<InodeId> open_directory(fs::FileSystem& file_system, InodeId parent, std::string name,
                             std::optional<NodeId> node_id = 0);
Task<std::vector<fs::DirectoryEntry>> list_directory(fs::FileSystem& file_system,
                                                     InodeId directory);
// Also succeeds if another host has removed the entry, or a user has put files into its directory.
Task<> remove_entry(fs::FileSystem& file_system, InodeId directory,
                    const fs::DirectoryEntry& entry);

// The hosts of a run with a start time divide the work of these two, and wait for each other.
Task<> remove_finished_runs(fs::FileSystem& file_system, const bench::BenchOptions& options);
// Returns the directories. Creates those that are missing, and reserves their entries. If
// `are_specs_common` is false, `specs` differs between hosts, and each prepares all of its own.
Task<std::vector<InodeId>> prepare_directories(fs::FileSystem& file_system,
                                               const bench::BenchOptions& options,
                                               std::vector<DirectorySpec> specs,
                                               bool are_specs_common);

Task<> mark_run_finished(fs::FileSystem& file_system, const bench::BenchOptions& options,
                         uint32_t run_id);

}  // namespace minitx::fs_bench

// A formatted file system in a MemoryCluster.
#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <memory>
#include <string>
#include <vector>

#include "base/errors.h"
#include "memory_cluster.h"
#include "minitx/fs/check.h"
#include "minitx/fs/file_system.h"

namespace minitx::fs {

inline constexpr uint64_t kMebibyte = 1 << 20;

class FileSystemFixture : public testing::Test {
 protected:
  explicit FileSystemFixture(uint32_t node_count = 3, uint64_t node_bytes = 64 * kMebibyte)
      : cluster_(node_count, node_bytes) {}

  std::unique_ptr<FileSystem> open_file_system(FileSystemOptions options = {}) {
    options.use_background_thread = false;
    if (!options.format) options.format.emplace();
    auto opened = FileSystem::open(cluster_, options);
    MINITX_CHECK(opened.ok(), "{}", opened.error().message);
    return *std::move(opened);
  }

  // Returns the value of a task that must succeed.
  template <typename T>
  T run_task(Task<T> task) {
    Result<T> result = fs_->wait(std::move(task));
    MINITX_CHECK(result.ok(), "errno={}: {}", result.error().number, result.error().message);
    return *std::move(result);
  }

  template <typename T>
  int get_errno(Task<T> task) {
    return fs_->wait(std::move(task)).error().number;
  }

  InodeId create_file(InodeId directory, const std::string& name) {
    return run_task(fs_->create(directory, name)).inode;
  }
  InodeId create_directory(InodeId directory, const std::string& name) {
    return run_task(fs_->make_directory(directory, name)).inode;
  }

  std::vector<std::string> list_names(InodeId directory) {
    std::vector<std::string> names;
    for (uint64_t cursor = 0;;) {
      const std::vector<DirectoryEntry> entries = run_task(fs_->read_directory(directory, cursor));
      if (entries.empty()) break;
      for (const DirectoryEntry& entry : entries) names.push_back(entry.name);
      cursor = entries.back().next_cursor;
    }
    std::sort(names.begin(), names.end());
    return names;
  }

  CheckReport run_check() {
    cluster_.run_until_idle();
    return run_task(check_file_system(*fs_));
  }

  CheckReport expect_consistent() {
    CheckReport report = run_check();
    for (const Problem& problem : report.problems) {
      ADD_FAILURE() << get_problem_name(problem.kind) << ": " << problem.message;
    }
    return report;
  }

  MemoryCluster cluster_;
  std::unique_ptr<FileSystem> fs_ = open_file_system();
  InodeId root_ = fs_->get_root();
};

}  // namespace minitx::fs

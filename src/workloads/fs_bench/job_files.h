// The files that the clients of one host create in `job-start`, and the check of a listing.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <array>
#include <atomic>
#include <string>
#include <vector>

#include "base/shared_array.h"
#include "minitx/fs/types.h"

namespace minitx::fs_bench {

inline constexpr uint32_t kJobDirectoryCount = 4;

// A writer is one slot of one client. It creates its files one at a time, in the order of their
// indexes, and in the directories in turn.
struct JobFile {
  std::string get_name() const;
  uint32_t get_directory_index() const { return (writer_index + file_index) % kJobDirectoryCount; }

  uint32_t writer_index = 0;  // Over all hosts.
  uint32_t file_index = 0;
};

// The acknowledged files of this host's writers. Shared across fork, and valid whenever a process
// is killed.
class JobFiles {
 public:
  JobFiles(uint32_t first_writer_index, uint32_t writer_count)
      : first_writer_index_(first_writer_index), writers_(writer_count) {}

  JobFile get_next_file(uint32_t writer_index) const;
  void acknowledge_file(JobFile file, fs::InodeId inode);

 private:
  friend class ListingCheck;

  struct Writer {
    std::atomic<uint32_t> file_count;
    // At index n % 2: by directory, the sum of the inode generations of the first n files.
    std::array<std::array<std::atomic<uint64_t>, kJobDirectoryCount>, 2> generation_sums;
  };

  const uint32_t first_writer_index_;
  SharedArray<Writer> writers_;
};

// Checks one listing of a directory against the files acknowledged before its construction. Each
// function returns a description of a wrong answer, or an empty string.
class ListingCheck {
 public:
  ListingCheck(const JobFiles& files, uint32_t directory_index);

  std::string check_entries(const std::vector<fs::DirectoryEntry>& entries);
  // Call after the last entries.
  std::string check_completeness() const;

 private:
  const JobFiles& files_;
  const uint32_t directory_index_;
  // By writer of this host: its acknowledged files, and their generation sum less that of the
  // listed ones.
  std::vector<uint32_t> file_counts_;
  std::vector<uint64_t> unlisted_sums_;
  absl::flat_hash_set<std::pair<uint32_t, uint32_t>> listed_files_;
};

}  // namespace minitx::fs_bench

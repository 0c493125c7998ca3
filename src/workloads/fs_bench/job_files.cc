#include "fs_bench/job_files.h"

#include <absl/strings/numbers.h>

#include <algorithm>

namespace minitx::fs_bench {
namespace {

constexpr std::string_view kNamePrefix = "frame.";

std::optional<JobFile> parse_name(std::string_view name) {
  if (!name.starts_with(kNamePrefix)) return std::nullopt;
  name.remove_prefix(kNamePrefix.size());
  const size_t separator = name.find('.');
  JobFile file;
  const bool is_valid = separator != std::string_view::npos &&
                        absl::SimpleAtoi({name.data(), separator}, &file.writer_index) &&
                        absl::SimpleAtoi({name.data() + separator + 1, name.size() - separator - 1},
                                         &file.file_index);
  return is_valid ? std::optional(file) : std::nullopt;
}

}  // namespace

std::string JobFile::get_name() const {
  return fmt::format("{}{}.{}", kNamePrefix, writer_index, file_index);
}

JobFile JobFiles::get_next_file(uint32_t writer_index) const {
  return {writer_index, writers_[writer_index - first_writer_index_].file_count};
}

void JobFiles::acknowledge_file(JobFile file, fs::InodeId inode) {
  Writer& writer = writers_[file.writer_index - first_writer_index_];
  const auto& old_sums = writer.generation_sums[file.file_index % 2];
  auto& new_sums = writer.generation_sums[(file.file_index + 1) % 2];
  for (uint32_t index = 0; index < kJobDirectoryCount; ++index) {
    new_sums[index] =
        old_sums[index] + (index == file.get_directory_index() ? inode.generation : 0);
  }
  ++writer.file_count;
}

ListingCheck::ListingCheck(const JobFiles& files, uint32_t directory_index)
    : files_(files), directory_index_(directory_index) {
  for (const JobFiles::Writer& writer : files.writers_) {
    uint32_t file_count = 0;
    uint64_t sum = 0;
    do {
      file_count = writer.file_count;
      sum = writer.generation_sums[file_count % 2][directory_index];
    } while (file_count != writer.file_count);
    file_counts_.push_back(file_count);
    unlisted_sums_.push_back(sum);
  }
}

std::string ListingCheck::check_entries(const std::vector<fs::DirectoryEntry>& entries) {
  for (const fs::DirectoryEntry& entry : entries) {
    const auto reject = [&](std::string_view reason) {
      return fmt::format("a listed name {}: directory_index={} name={}", reason, directory_index_,
                         entry.name);
    };
    const std::optional<JobFile> file = parse_name(entry.name);
    if (!file || file->get_directory_index() != directory_index_) return reject("is unknown");
    if (!listed_files_.emplace(file->writer_index, file->file_index).second) {
      return reject("is repeated");
    }
    const uint32_t local_index = file->writer_index - files_.first_writer_index_;
    if (local_index >= file_counts_.size()) continue;  // Another host checks it.
    if (file->file_index > files_.writers_[local_index].file_count) {
      return reject("was never created");
    }
    if (file->file_index < file_counts_[local_index]) {
      unlisted_sums_[local_index] -= entry.inode.generation;
    }
  }
  return "";
}

std::string ListingCheck::check_completeness() const {
  const auto sum = std::ranges::find_if(unlisted_sums_, [](uint64_t value) { return value != 0; });
  if (sum == unlisted_sums_.end()) return "";
  return fmt::format(
      "a listing lacks an acknowledged file, or has another inode for it: directory_index={} "
      "writer_index={}",
      directory_index_, files_.first_writer_index_ + (sum - unlisted_sums_.begin()));
}

}  // namespace minitx::fs_bench

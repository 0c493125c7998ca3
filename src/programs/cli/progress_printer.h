// The progress lines of a long command.
#pragma once

#include <absl/time/clock.h>

#include "backup/backup_job.h"
#include "backup/parallel_jobs.h"
#include "cli/cluster_options.h"

namespace minitx::cli {

// Prints "<verb> N of M <noun>s" to stderr, at most once a second.
class ProgressPrinter {
 public:
  ProgressPrinter(const char* verb, size_t total_count, const char* noun)
      : verb_(verb), total_(format_count(total_count, noun)) {}

  void count_item();
  // The lines then also have the sum of these sizes, and its rate.
  void count_bytes(uint64_t byte_count);
  ProgressCallbacks make_callbacks() {
    return {[this] { count_item(); }, [this](uint64_t byte_count) { count_bytes(byte_count); }};
  }

 private:
  void print_if_due();

  const char* verb_;
  std::string total_;
  size_t item_count_ = 0;
  uint64_t byte_count_ = 0;
  const absl::Time start_time_ = absl::Now();
  absl::Time print_time_ = start_time_;
};

// Prints the nodes and bytes that a backup has copied, and the rate since this call.
std::function<void(const BackupProgress&)> make_copy_progress_printer();

}  // namespace minitx::cli

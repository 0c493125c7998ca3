// The progress lines of the commands that copy or read a whole cluster.
#pragma once

#include <absl/time/clock.h>
#include <fmt/core.h>

#include "backup/backup.h"
#include "cli/cluster_options.h"
#include "config/units.h"

namespace minitx::cli {

// Prints "<verb> N of M <noun>s" to stderr, at most once a second.
class ProgressPrinter {
 public:
  ProgressPrinter(const char* verb, size_t total_count, const char* noun)
      : verb_(verb), total_(format_count(total_count, noun)) {}

  void count_item() {
    ++count_;
    if (absl::Now() - print_time_ < absl::Seconds(1)) return;
    print_time_ = absl::Now();
    fmt::print(stderr, "{} {} of {}\n", verb_, count_, total_);
  }

 private:
  const char* verb_;
  std::string total_;
  size_t count_ = 0;
  absl::Time print_time_ = absl::Now();
};

// Returns a value for BackupOptions::report_progress, for a copy that starts now.
inline auto make_copy_progress_printer() {
  return [start_time = absl::Now()](const BackupProgress& progress) {
    const double seconds = absl::ToDoubleSeconds(absl::Now() - start_time);
    fmt::print(stderr, "copied {:.1f} of {}, {} at {}/s\n", progress.copied_node_count,
               format_count(progress.node_count, "node"),
               format_approximate_size(progress.received_bytes),
               format_approximate_size(progress.received_bytes / seconds));
  };
}

}  // namespace minitx::cli

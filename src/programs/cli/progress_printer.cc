#include "cli/progress_printer.h"

#include <fmt/core.h>

#include "config/units.h"

namespace minitx::cli {

void ProgressPrinter::count_item() {
  ++item_count_;
  print_if_due();
}

void ProgressPrinter::count_bytes(uint64_t byte_count) {
  byte_count_ += byte_count;
  print_if_due();
}

void ProgressPrinter::print_if_due() {
  if (absl::Now() - print_time_ < absl::Seconds(1)) return;
  print_time_ = absl::Now();
  std::string line = fmt::format("{} {} of {}", verb_, item_count_, total_);
  if (byte_count_ > 0) {
    const double seconds = absl::ToDoubleSeconds(print_time_ - start_time_);
    line += fmt::format(", {} at {}/s", format_approximate_size(byte_count_),
                        format_approximate_size(byte_count_ / seconds));
  }
  write_diagnostic(line);
}

std::function<void(const BackupProgress&)> make_copy_progress_printer() {
  return [start_time = absl::Now()](const BackupProgress& progress) {
    const double seconds = absl::ToDoubleSeconds(absl::Now() - start_time);
    fmt::print(stderr, "copied {:.1f} of {}, {} at {}/s\n", progress.copied_node_count,
               format_count(progress.node_count, "node"),
               format_approximate_size(progress.received_bytes),
               format_approximate_size(progress.received_bytes / seconds));
  };
}

}  // namespace minitx::cli

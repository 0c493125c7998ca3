#include "runtime/pass_pacer.h"

#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <ctime>
#include <string_view>

namespace minitx {
namespace {

// Runnable threads per CPU. Bursts and CPU-bound neighbors cause shorter queues, and a delay would
// then only add latency.
constexpr double kMaxUnpacedQueueLength = 8;
constexpr Duration kIntervalPerQueuedThread = 400us;
constexpr Duration kSampleInterval = 40ms;
constexpr double kSampleWeight = 0.5;

}  // namespace

Duration compute_pass_interval(double runnable_thread_count, size_t cpu_count,
                               Duration max_interval) {
  const double queue_length = runnable_thread_count / static_cast<double>(cpu_count);
  const auto interval = std::chrono::duration_cast<Duration>(
      (queue_length - kMaxUnpacedQueueLength) * kIntervalPerQueuedThread);
  return std::clamp(interval, Duration::zero(), max_interval);
}

PassPacer::PassPacer(Duration max_interval, const char* load_path)
    : max_interval_(max_interval),
      load_file_(open(load_path, O_RDONLY | O_CLOEXEC)),
      cpu_count_(sysconf(_SC_NPROCESSORS_ONLN)) {}

void PassPacer::delay_next_pass(TimePoint pass_time) {
  if (pass_time >= next_sample_time_) {
    next_sample_time_ = pass_time + kSampleInterval;
    sample_run_queues();
  }
  const Duration interval = compute_pass_interval(mean_runnable_count_, cpu_count_, max_interval_);
  if (interval == Duration::zero()) return;
  const Duration time = (pass_time + interval).time_since_epoch();
  const timespec deadline{.tv_sec = time / 1s, .tv_nsec = (time % 1s).count()};
  clock_nanosleep(CLOCK_BOOTTIME, TIMER_ABSTIME, &deadline, nullptr);
}

// The file reads like "0.10 0.20 0.30 4/567 8901", where 4 threads are runnable.
void PassPacer::sample_run_queues() {
  std::array<char, 128> buffer;
  const ssize_t size = pread(load_file_.get(), buffer.data(), buffer.size(), 0);
  std::string_view text(buffer.data(), std::max<ssize_t>(size, 0));
  text = text.substr(0, text.find('/'));
  text.remove_prefix(text.rfind(' ') + 1);
  uint32_t runnable_count = 0;
  if (!absl::SimpleAtoi({text.data(), text.size()}, &runnable_count)) runnable_count = 0;
  mean_runnable_count_ += kSampleWeight * (runnable_count - mean_runnable_count_);
}

}  // namespace minitx

#include "cli/logging.h"

#include <spdlog/sinks/rotating_file_sink.h>
#include <spdlog/sinks/stdout_color_sinks.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <unistd.h>

#include <condition_variable>
#include <deque>

#include "base/errors.h"
#include "base/file_descriptor.h"
#include "config/files.h"
#include "runtime/background_thread.h"

namespace minitx::cli {
namespace {

constexpr size_t kMaxLogFileBytes = size_t{10} << 20;
constexpr size_t kRotatedFileCount = 2;
constexpr size_t kMaxQueuedLineCount = 4096;
constexpr std::chrono::seconds kFlushTimeout{1};

// Queues the lines for write_lines. spdlog's asynchronous logger would lose the last lines at an
// abort, and wait for a full pipe at exit.
class QueuedSink final : public spdlog::sinks::base_sink<std::mutex> {
 public:
  [[noreturn]] void write_lines() {
    std::unique_lock lock(mutex_);
    while (true) {
      change_.wait(lock, [this] { return !lines_.empty(); });
      const std::string& line = lines_.front();
      lock.unlock();
      std::ignore = write(STDERR_FILENO, line.data(), line.size());
      lock.lock();
      lines_.pop_front();
      if (lines_.empty() && dropped_count_ > 0) {
        const std::string text = fmt::format("stderr was blocked: dropped_line_count={}",
                                             std::exchange(dropped_count_, 0));
        sink_it_({"", spdlog::level::warn, text});
      }
      change_.notify_all();
    }
  }

 private:
  void sink_it_(const spdlog::details::log_msg& message) override {
    if (lines_.size() >= kMaxQueuedLineCount) {
      ++dropped_count_;
      return;
    }
    spdlog::memory_buf_t line;
    formatter_->format(message, line);
    lines_.emplace_back(line.data(), line.size());
    change_.notify_all();
  }

  void flush_() override {
    change_.wait_for(mutex_, kFlushTimeout, [this] { return lines_.empty(); });
  }

  std::condition_variable_any change_;
  std::deque<std::string> lines_;
  size_t dropped_count_ = 0;
};

// Writes to stderr, which it points to the log file. spdlog's rotating sink would open each file by
// a path that another user may control.
class RotatingSink final : public spdlog::sinks::base_sink<std::mutex> {
 public:
  explicit RotatingSink(const std::string& path)
      : path_(std::filesystem::absolute(path)),
        directory_(open_path(path_.parent_path(), O_PATH | O_DIRECTORY)) {}

  Status open_log_file() const {
    const FileDescriptor file(
        open_path(path_, O_WRONLY | O_CREAT | O_APPEND, 0644, AT_FDCWD, DirectoryOwner::kParent));
    if (!file.is_open()) return make_system_error("open", path_.native());
    dup2(file.get(), STDOUT_FILENO);
    dup2(file.get(), STDERR_FILENO);
    return {};
  }

 private:
  // A failure of the log has nowhere to be reported. The next line tries again.
  void sink_it_(const spdlog::details::log_msg& message) override {
    spdlog::memory_buf_t line;
    formatter_->format(message, line);
    struct stat attributes {};
    if (!needs_new_file_ && fstat(STDERR_FILENO, &attributes) == 0 &&
        attributes.st_size + line.size() > kMaxLogFileBytes) {
      for (size_t index = kRotatedFileCount; index > 0; --index) {
        renameat(directory_.get(), get_file_name(index - 1).c_str(), directory_.get(),
                 get_file_name(index).c_str());
      }
      needs_new_file_ = true;
    }
    if (needs_new_file_) needs_new_file_ = !open_log_file().ok();
    std::fwrite(line.data(), 1, line.size(), stderr);
  }

  void flush_() override {}

  std::string get_file_name(size_t index) const {
    return spdlog::sinks::rotating_file_sink_mt::calc_filename(path_.filename(), index);
  }

  const std::filesystem::path path_;
  const FileDescriptor directory_;
  bool needs_new_file_ = false;
};

void set_log_sink(spdlog::sink_ptr sink) {
  spdlog::set_default_logger(std::make_shared<spdlog::logger>("minitx", std::move(sink)));
  spdlog::set_pattern("%Y-%m-%dT%H:%M:%S.%fZ %^%l%$ %v", spdlog::pattern_time_type::utc);
}

}  // namespace

void log_to_stderr() { set_log_sink(std::make_shared<spdlog::sinks::stderr_color_sink_mt>()); }

Status log_to_stderr_in_background() {
  const auto sink = std::make_shared<QueuedSink>();
  // The thread blocks SIGPIPE.
  MINITX_ASSIGN_OR_RETURN(std::thread thread,
                          start_background_thread("minitx-log", [sink] { sink->write_lines(); }));
  thread.detach();
  set_log_sink(sink);
  std::atexit([] { spdlog::default_logger()->flush(); });
  return {};
}

Status log_to_file(const std::string& path) {
  MINITX_RETURN_IF_ERROR(create_directory(get_parent_directory(path)));
  auto sink = std::make_shared<RotatingSink>(path);
  MINITX_RETURN_IF_ERROR(sink->open_log_file());
  if (!std::filesystem::is_regular_file(path)) return log_to_stderr_in_background();
  set_log_sink(std::move(sink));
  return {};
}

}  // namespace minitx::cli

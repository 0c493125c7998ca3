#include "cli/logging.h"

#include <spdlog/sinks/rotating_file_sink.h>
#include <spdlog/sinks/stdout_color_sinks.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

namespace minitx::cli {
namespace {

constexpr size_t kMaxLogFileBytes = size_t{10} << 20;
constexpr size_t kRotatedFileCount = 2;

void set_log_sink(spdlog::sink_ptr sink) {
  spdlog::set_default_logger(std::make_shared<spdlog::logger>("minitx", std::move(sink)));
  spdlog::set_pattern("%Y-%m-%dT%H:%M:%S.%fZ %^%l%$ %v", spdlog::pattern_time_type::utc);
  spdlog::flush_on(spdlog::level::trace);
}

}  // namespace

void log_to_stderr() { set_log_sink(std::make_shared<spdlog::sinks::stderr_color_sink_mt>()); }

Status log_to_file(const std::string& path) {
  spdlog::file_event_handlers handlers;
  handlers.after_open = [](const std::string&, std::FILE* file) {
    dup2(fileno(file), STDOUT_FILENO);
    dup2(fileno(file), STDERR_FILENO);
  };
  try {
    set_log_sink(std::make_shared<spdlog::sinks::rotating_file_sink_mt>(
        path, kMaxLogFileBytes, kRotatedFileCount, false, handlers));
    return {};
  } catch (const spdlog::spdlog_ex& error) {
    return {StatusCode::kIoError, error.what()};
  }
}

}  // namespace minitx::cli

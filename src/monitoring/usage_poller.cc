#include "monitoring/usage_poller.h"

#include <spdlog/spdlog.h>

#include "base/errors.h"
#include "fs/status.h"
#include "minitx/fs/file_system.h"

namespace minitx {
namespace {

constexpr Duration kPollInterval = std::chrono::seconds(5);
constexpr Duration kTimeout = std::chrono::seconds(4);

// Stays open, so that it still reads the other nodes while the node of the superblock is down.
class UsageReader {
 public:
  StatusOr<std::vector<fs::NodeUsage>> read_usage(const std::string& cluster_file) {
    if (client_ == nullptr) {
      MINITX_ASSIGN_OR_RETURN(client_,
                              Client::connect(cluster_file, {.connect_timeout = kTimeout}));
    }
    if (file_system_ == nullptr) {
      MINITX_ASSIGN_OR_RETURN(file_system_,
                              make_status_or(fs::FileSystem::open(
                                  *client_, {.timeout = kTimeout, .is_read_only = true})));
    }
    return make_status_or(
        file_system_->wait(read_node_usage(file_system_->get_volume(), fs::kTables)));
  }

 private:
  std::unique_ptr<Client> client_;
  std::unique_ptr<fs::FileSystem> file_system_;
};

}  // namespace

std::vector<fs::NodeUsage> UsagePoller::get_usage() {
  const std::lock_guard lock(mutex_);
  return usage_;
}

void UsagePoller::poll_until_stopped(const std::stop_token& stop) {
  UsageReader reader;
  StatusCode last_code = StatusCode::kOk;
  while (!stop.stop_requested()) {
    StatusOr<std::vector<fs::NodeUsage>> usage = reader.read_usage(cluster_file_);
    const StatusCode code = usage.status().code();
    if (std::exchange(last_code, code) != code && !usage.ok()) {
      spdlog::info("no file-system metrics: {}", usage.status().message());
    }
    std::unique_lock lock(mutex_);
    usage_ = usage.ok() ? *std::move(usage) : std::vector<fs::NodeUsage>();
    stop_condition_.wait_for(lock, stop, kPollInterval, [] { return false; });
  }
}

}  // namespace minitx

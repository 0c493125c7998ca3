// Keeps reading the free space of the cluster's file system on a thread of its own, so that an
// unavailable node never delays a scrape.
#pragma once

#include <condition_variable>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

#include "fs/usage.h"

namespace minitx {

class UsagePoller {
 public:
  explicit UsagePoller(std::string cluster_file)
      : cluster_file_(std::move(cluster_file)),
        thread_([this](const std::stop_token& stop) { poll_until_stopped(stop); }) {}

  // Thread-safe. Returns the latest result by node id, which is empty if there is no file system or
  // it could not be opened.
  std::vector<fs::NodeUsage> get_usage();

 private:
  void poll_until_stopped(const std::stop_token& stop);

  const std::string cluster_file_;
  std::mutex mutex_;
  std::condition_variable_any stop_condition_;
  std::vector<fs::NodeUsage> usage_;
  std::jthread thread_;
};

}  // namespace minitx

// Reads the cluster file on another thread, because its file system may hang.
#pragma once

#include <future>

#include "config/cluster_file.h"

namespace minitx {

// The destructor does not wait for a running read.
class ClusterFileReader {
 public:
  explicit ClusterFileReader(std::string path) : path_(std::move(path)) {}

  // Returns the result of the read that has ended since the last call, or else kUnavailable.
  // Starts a read unless one is running.
  StatusOr<ClusterConfig> poll_config();

 private:
  const std::string path_;
  std::future<StatusOr<ClusterConfig>> result_;
};

}  // namespace minitx

#include "client/cluster_file_reader.h"

#include "runtime/background_thread.h"

namespace minitx {

StatusOr<ClusterConfig> ClusterFileReader::poll_config() {
  StatusOr<ClusterConfig> config = Status(StatusCode::kUnavailable, "the read has not ended");
  if (result_.valid()) {
    if (result_.wait_for(Duration::zero()) != std::future_status::ready) return config;
    config = result_.get();
  }
  std::packaged_task task([path = path_] { return load_cluster_config(path); });
  auto result = task.get_future();
  if (auto thread = start_background_thread("minitx-config", std::move(task)); thread.ok()) {
    thread->detach();
    result_ = std::move(result);
  }
  return config;
}

}  // namespace minitx

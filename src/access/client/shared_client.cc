#include "client/shared_client.h"

#include <algorithm>

#include "base/errors.h"
#include "client/client_session.h"
#include "client/cluster_file_reader.h"
#include "client/connection_drainer.h"
#include "config/cluster_file.h"
#include "protocol/restore_marker.h"
#include "proxy/proxy_network.h"

namespace minitx {
namespace {

Status check_process_is_running() {
  if (!ForkGuard::is_process_exiting()) return {};
  return {StatusCode::kFailedPrecondition, "the process is exiting, and OpenSSL has shut down"};
}

}  // namespace

StatusOr<std::shared_ptr<SharedClient>> SharedClient::connect(const std::string& cluster_file,
                                                              const ClientOptions& options) {
  const StatusOr<ClusterConfig> config = load_cluster_config(cluster_file);
  if (!config.ok()) return config.status();
  auto driver = LoopDriver::create(options.use_background_thread);
  if (!driver.ok()) return driver.status();
  // The child of a fork leaks an inherited client: its destructor would use descriptors that
  // the child has closed, and wait for threads that it lacks.
  std::shared_ptr<SharedClient> client(new SharedClient(*std::move(driver)), [](auto* pointer) {
    if (!pointer->is_inherited()) delete pointer;
  });
  if (Status status = client->start_coordinator(*config, options.connect_timeout); !status.ok()) {
    client->close();
    return status;
  }
  const auto reader = std::make_shared<ClusterFileReader>(resolve_cluster_file(cluster_file));
  const LoopDriver::Lock lock = client->driver_->lock();
  client->coordinator_->set_cluster_file_loader([reader] { return reader->poll_config(); });
  return client;
}

SharedClient::SharedClient(std::shared_ptr<LoopDriver> driver) : driver_(std::move(driver)) {}

Status SharedClient::start_coordinator(const ClusterConfig& config, Duration timeout) {
  LoopDriver::Lock lock = driver_->lock();
  MINITX_RETURN_IF_ERROR(check_process_is_running());
  auto network = create_process_network(driver_->get_loop(), config, Credential::kClient);
  if (!network.ok()) return network.status();
  network_ = *std::move(network);
  cluster_id_ = config.cluster_id;
  driver_->get_loop().read_clock();
  coordinator_ = std::make_unique<Coordinator>(config, driver_->get_loop(), *network_);
  Status result;
  bool is_done = false;
  coordinator_->wait_until_connected(clamp_timeout(timeout), [&](Status status) {
    result = std::move(status);
    driver_->set_flag(is_done);
  });
  driver_->wait_for_flag(lock, is_done, Duration::max());
  return result;
}

void SharedClient::close() {
  if (is_inherited()) return;
  std::vector<LoopDriver::QueuedCallback> dropped_callbacks;
  std::unique_ptr<ConnectionDrainer> drainer;
  LoopDriver::Lock lock = driver_->lock();
  if (coordinator_ != nullptr) {
    for (ClientSession* session : std::exchange(sessions_, {})) session->detach();
    coordinator_->announce_disconnect();
    driver_->get_loop().flush();
    drainer = std::make_unique<ConnectionDrainer>(*driver_, std::move(network_),
                                                  coordinator_->release_busy_connections());
  }
  coordinator_.reset();
  network_.reset();
  dropped_callbacks = driver_->cancel_callbacks(lock, LoopDriver::kEveryOwner);
  driver_->stop(std::move(lock));
  if (drainer == nullptr) return;
  lock = driver_->lock();
  driver_->run_outside_pass(lock, [drainer = std::move(drainer)](LoopDriver::Lock& held_lock) {
    drainer->drain_connections(held_lock);
  });
}

bool SharedClient::is_inherited() const { return driver_->is_inherited(); }

StatusOr<LoopDriver::Lock> SharedClient::lock() {
  if (is_inherited()) {
    MINITX_RETURN_IF_ERROR(check_process_is_running());
    return Status(StatusCode::kFailedPrecondition,
                  "the client was created before a fork; connect again in the child process");
  }
  LoopDriver::Lock lock = driver_->lock();
  if (coordinator_ == nullptr) {
    return Status(StatusCode::kFailedPrecondition, "the client is closed");
  }
  driver_->get_loop().read_clock();
  return lock;
}

void SharedClient::read_pending_input() {
  if (driver_->has_background_thread()) return;
  if (const auto guard = lock(); guard.ok()) driver_->read_pending_input();
}

StatusOr<uint32_t> SharedClient::get_node_count() {
  const auto guard = lock();
  if (!guard.ok()) return guard.status();
  return static_cast<uint32_t>(coordinator_->get_nodes().size());
}

StatusOr<uint64_t> SharedClient::get_node_size(NodeId node_id) {
  const auto guard = lock();
  if (!guard.ok()) return guard.status();
  const std::vector<NodeConfig>& nodes = coordinator_->get_nodes();
  if (node_id >= nodes.size()) {
    return make_error(StatusCode::kInvalidArgument, "unknown node: node_id={} node_count={}",
                      node_id, nodes.size());
  }
  return nodes[node_id].size_bytes;
}

StatusOr<FailureEpoch> SharedClient::get_failure_epoch() {
  const auto guard = lock();
  if (!guard.ok()) return guard.status();
  return coordinator_->get_failure_epoch();
}

StatusOr<bool> SharedClient::is_restored_cluster() {
  const auto guard = lock();
  if (!guard.ok()) return guard.status();
  return !list_backup_ids(cluster_id_, coordinator_->get_failure_log().get_entries_after(0))
              .empty();
}

Status SharedClient::schedule_callback(Duration delay, std::function<void()> callback) {
  const auto guard = lock();
  if (!guard.ok()) return guard.status();
  EventLoop& loop = driver_->get_loop();
  // As a deferred task, a callback that schedules itself would keep a pass from ending.
  loop.start_timer(loop.get_time() + clamp_timeout(delay) + kNextPassDelay,
                   [driver = driver_.get(), callback = std::move(callback)]() mutable {
                     driver->queue_callback(driver, std::move(callback));
                   });
  driver_->flush();
  return {};
}

Status SharedClient::poll(Duration timeout) {
  auto guard = lock();
  if (!guard.ok()) return guard.status();
  if (driver_->has_background_thread() || driver_->is_in_callback()) {
    return {StatusCode::kFailedPrecondition,
            "poll requires use_background_thread=false, and cannot run inside a callback"};
  }
  driver_->poll(*guard, clamp_timeout(timeout));
  return {};
}

}  // namespace minitx

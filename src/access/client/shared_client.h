// The implementation of minitx::Client.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <memory>

#include "base/durations.h"
#include "client/loop_driver.h"
#include "coordinator/coordinator.h"
#include "minitx/client.h"

namespace minitx {

class ClientSession;

// The state that a client shares with its sessions, so that they can be closed and destroyed in any
// order and from any thread.
class SharedClient {
 public:
  static StatusOr<std::shared_ptr<SharedClient>> connect(const std::string& cluster_file,
                                                         const ClientOptions& options);

  // Closes the sessions and the connections. Idempotent.
  void close();

  ClusterId get_cluster_id() const { return cluster_id_; }
  // True in the child of a fork.
  bool is_inherited() const;
  // Takes the mutex. Fails with kFailedPrecondition after close, and in the child of a fork.
  StatusOr<LoopDriver::Lock> lock();
  // Call this before a request, without the lock. A prepare on a connection that has closed
  // meanwhile could have an unknown outcome for good.
  void read_pending_input();

  // These functions require the result of lock.
  LoopDriver& get_driver() { return *driver_; }
  Coordinator& get_coordinator() { return *coordinator_; }
  void register_session(ClientSession& session) { sessions_.insert(&session); }
  void unregister_session(ClientSession& session) { sessions_.erase(&session); }

  // These functions take the mutex.
  StatusOr<uint32_t> get_node_count();
  StatusOr<uint64_t> get_node_size(NodeId node_id);
  StatusOr<FailureEpoch> get_failure_epoch();
  StatusOr<bool> is_restored_cluster();
  Status schedule_callback(Duration delay, std::function<void()> callback);
  Status poll(Duration timeout);

 private:
  explicit SharedClient(std::shared_ptr<LoopDriver> driver);
  Status start_coordinator(const ClusterConfig& config, Duration timeout);

  const std::shared_ptr<LoopDriver> driver_;
  ClusterId cluster_id_ = 0;
  std::unique_ptr<Network> network_;
  std::unique_ptr<Coordinator> coordinator_;  // Null once closed.
  absl::flat_hash_set<ClientSession*> sessions_;
};

// Precondition: Client::connect created `client`.
SharedClient& get_shared_client(Client& client);

}  // namespace minitx

// The implementation of minitx::Client.
#pragma once

#include <memory>

#include "client/shared_client.h"
#include "minitx/client.h"

namespace minitx {

// Closes its SharedClient on destruction, even if sessions still refer to it.
class OwningClient final : public Client {
 public:
  static StatusOr<std::unique_ptr<OwningClient>> connect(const std::string& cluster_file,
                                                         const ClientOptions& options);

  explicit OwningClient(std::shared_ptr<SharedClient> client) : client_(std::move(client)) {}
  ~OwningClient() override { client_->close(); }

  // For a program that watches its own descriptors in the client's event loop.
  LoopDriver& get_driver() { return client_->get_driver(); }

  std::unique_ptr<Session> create_session(SessionOptions options) override;
  uint32_t get_node_count() override;
  StatusOr<uint64_t> get_node_size(NodeId node_id) override;
  FailureEpoch get_failure_epoch() override;
  void schedule_callback(Duration delay, std::function<void()> callback) override;
  void poll(Duration timeout) override;

 private:
  const std::shared_ptr<SharedClient> client_;
};

}  // namespace minitx

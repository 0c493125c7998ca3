#include "minitx/client.h"

#include "client/client_session.h"

namespace minitx {
namespace {

template <typename T>
T get_value_or_log(const StatusOr<T>& value) {
  log_ignored_call(value.status());
  return value.ok() ? *value : T{};
}

class OwningClient final : public Client {
 public:
  explicit OwningClient(std::shared_ptr<SharedClient> client) : client_(std::move(client)) {}
  ~OwningClient() override { client_->close(); }

  SharedClient& get_shared_client() const { return *client_; }

  std::unique_ptr<Session> create_session(SessionOptions options) override {
    return std::make_unique<ClientSession>(client_, std::move(options));
  }

  uint32_t get_node_count() override { return get_value_or_log(client_->get_node_count()); }
  StatusOr<uint64_t> get_node_size(NodeId node_id) override {
    return client_->get_node_size(node_id);
  }
  FailureEpoch get_failure_epoch() override {
    return get_value_or_log(client_->get_failure_epoch());
  }

  void schedule_callback(Duration delay, std::function<void()> callback) override {
    if (callback) log_ignored_call(client_->schedule_callback(delay, std::move(callback)));
  }
  void poll(Duration timeout) override {
    // The copy keeps the state alive if a callback destroys this client.
    log_ignored_call(std::shared_ptr(client_)->poll(timeout));
  }
  uint64_t get_cluster_id() override { return client_->get_cluster_id(); }
  bool is_restored_cluster() override { return get_value_or_log(client_->is_restored_cluster()); }

 private:
  const std::shared_ptr<SharedClient> client_;
};

}  // namespace

SharedClient& get_shared_client(Client& client) {
  return static_cast<OwningClient&>(client).get_shared_client();
}

StatusOr<std::unique_ptr<Client>> Client::connect(const std::string& cluster_file,
                                                  const ClientOptions& options) {
  auto client = SharedClient::connect(cluster_file, options);
  if (!client.ok()) return client.status();
  return std::unique_ptr<Client>(std::make_unique<OwningClient>(*std::move(client)));
}

}  // namespace minitx

#include "client/owning_client.h"

#include <spdlog/spdlog.h>

#include "base/errors.h"
#include "client/client_session.h"

namespace minitx {
namespace {

// The methods without a status fail only if the caller breaks the contract of minitx/client.h.
void log_error(const Status& status) {
  if (!status.ok()) spdlog::error("minitx ignored a call: {}", status.message());
}

template <typename T>
T get_value_or_log(const StatusOr<T>& value) {
  log_error(value.status());
  return value.ok() ? *value : T{};
}

}  // namespace

StatusOr<std::unique_ptr<OwningClient>> OwningClient::connect(const std::string& cluster_file,
                                                              const ClientOptions& options) {
  MINITX_ASSIGN_OR_RETURN(auto client, SharedClient::connect(cluster_file, options));
  return std::make_unique<OwningClient>(std::move(client));
}

std::unique_ptr<Session> OwningClient::create_session(SessionOptions options) {
  return std::make_unique<ClientSession>(client_, std::move(options));
}

uint32_t OwningClient::get_node_count() { return get_value_or_log(client_->get_node_count()); }

StatusOr<uint64_t> OwningClient::get_node_size(NodeId node_id) {
  return client_->get_node_size(node_id);
}

FailureEpoch OwningClient::get_failure_epoch() {
  return get_value_or_log(client_->get_failure_epoch());
}

void OwningClient::schedule_callback(Duration delay, std::function<void()> callback) {
  if (callback) log_error(client_->schedule_callback(delay, std::move(callback)));
}

void OwningClient::poll(Duration timeout) {
  // The copy keeps the state alive if a callback destroys this client.
  log_error(std::shared_ptr(client_)->poll(timeout));
}

StatusOr<std::unique_ptr<Client>> Client::connect(const std::string& cluster_file,
                                                  const ClientOptions& options) {
  MINITX_ASSIGN_OR_RETURN(auto client, OwningClient::connect(cluster_file, options));
  return std::unique_ptr<Client>(std::move(client));
}

}  // namespace minitx

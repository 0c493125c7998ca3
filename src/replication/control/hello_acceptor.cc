#include "control/hello_acceptor.h"

#include <spdlog/spdlog.h>

#include <bit>

#include "base/errors.h"
#include "protocol/leader_watcher.h"
#include "protocol/witness_groups.h"

namespace minitx {
namespace {

// Only servers and commands may use the descriptor reserve.
bool is_client_connection(const Connection& connection, const Hello& hello) {
  if (connection.get_peer_credential() != Credential::kCluster) return true;
  switch (hello.purpose) {
    case ConnectionPurpose::kSubscriber:
      return hello.sender_id != 0;
    case ConnectionPurpose::kLeaderWatch:
      return hello.sender_id != static_cast<uint64_t>(WatcherKind::kReplica);
    default:
      return hello.purpose == ConnectionPurpose::kClient ||
             hello.purpose == ConnectionPurpose::kRelayedClient ||
             hello.purpose == ConnectionPurpose::kWitness;
  }
}

}  // namespace

Status HelloAcceptor::listen(Network& network, const std::string& address) {
  const auto on_accept = [this](auto connection) { accept_connection(std::move(connection)); };
  MINITX_ASSIGN_OR_RETURN(listener_, network.listen(address, on_accept));
  return {};
}

void HelloAcceptor::close() {
  listener_.reset();
  pending_channels_.clear();
}

Status HelloAcceptor::check_capacity(int socket_count) {
  while (listener_) {
    Status status = listener_->check_capacity(socket_count);
    if (status.ok() || !evict_witness_ || !evict_witness_()) return status;
  }
  return {};
}

void HelloAcceptor::accept_connection(std::unique_ptr<Connection> connection) {
  const uint64_t id = next_connection_id_++;
  const auto on_message = [this, id](ByteView message) {
    handle_hello(id, message);
    return true;
  };
  const auto on_close = [this, id] { pending_channels_.erase(uint64_t{id}); };
  pending_channels_.try_emplace(id, on_message, on_close)
      .first->second.adopt(std::move(connection));
}

void HelloAcceptor::handle_hello(uint64_t connection_id, ByteView message) {
  std::unique_ptr<Connection> connection = pending_channels_.at(connection_id).release();
  pending_channels_.erase(connection_id);
  const StatusOr<Hello> hello = check_hello(message, *connection, cluster_id_);
  if (!hello.ok()) return send_refusal(*connection, hello.status());
  Status capacity;
  if (is_client_connection(*connection, *hello) && listener_ && connection->has_own_socket()) {
    const bool is_parallel_witness =
        hello->purpose == ConnectionPurpose::kWitness && hello->sender_id == kParallelWitnessId;
    capacity = is_parallel_witness ? listener_->check_capacity(0) : check_capacity(0);
  }
  if (capacity.ok()) return callback_(std::move(connection), *hello);
  if (std::has_single_bit(++refused_count_)) {
    spdlog::warn("{}; refused_count={}", capacity.message(), refused_count_);
  }
  send_refusal(*connection, capacity);
}

}  // namespace minitx

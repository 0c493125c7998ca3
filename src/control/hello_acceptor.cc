#include "control/hello_acceptor.h"

namespace minitx {

Status HelloAcceptor::listen(Network& network, const std::string& address) {
  auto listener = network.listen(address, [this](std::unique_ptr<Connection> connection) {
    accept_connection(std::move(connection));
  });
  if (!listener.ok()) return listener.status();
  listener_ = *std::move(listener);
  return {};
}

void HelloAcceptor::close() {
  listener_.reset();
  pending_channels_.clear();
  sweep_timer_.cancel();
}

void HelloAcceptor::accept_connection(std::unique_ptr<Connection> connection) {
  if (pending_channels_.size() == kMaxPendingCount) {
    pending_channels_.erase(pending_channels_.begin());
  }
  const uint64_t id = next_connection_id_++;
  const auto on_message = [this, id](ByteView message) {
    handle_hello(id, message);
    return true;
  };
  const auto on_close = [this, id] { pending_channels_.erase(uint64_t{id}); };
  pending_channels_.try_emplace(id, on_message, on_close)
      .first->second.adopt(std::move(connection));
  if (!sweep_timer_.is_pending()) schedule_sweep();
}

void HelloAcceptor::handle_hello(uint64_t connection_id, ByteView message) {
  std::unique_ptr<Connection> connection = pending_channels_.at(connection_id).release();
  pending_channels_.erase(connection_id);
  const StatusOr<Hello> hello = check_hello(message, *connection, cluster_id_);
  if (!hello.ok()) return send_refusal(*connection, hello.status());
  callback_(std::move(connection), *hello);
}

void HelloAcceptor::schedule_sweep() {
  sweep_timer_.start_after(kHelloTimeout, [this, end_id = next_connection_id_] {
    pending_channels_.erase(pending_channels_.begin(), pending_channels_.lower_bound(end_id));
    if (!pending_channels_.empty()) schedule_sweep();
  });
}

}  // namespace minitx

#include "runtime/tls_connection.h"

#include <utility>

namespace minitx {
namespace {

constexpr size_t kMaxHandshakeInputBytes = size_t{16} << 10;
// A long send queue is encrypted in parts, as the socket drains.
constexpr size_t kMaxWireQueueBytes = size_t{256} << 10;

bool is_same_token(ByteView token, ByteView expected_token) {
  return token.size() == kTokenBytes && expected_token.size() == kTokenBytes &&
         CRYPTO_memcmp(token.data(), expected_token.data(), kTokenBytes) == 0;
}

}  // namespace

TlsConnection::~TlsConnection() { flush_and_close(); }

void TlsConnection::start_stream() { advance_handshake({}); }

bool TlsConnection::consume_input(ByteView input) {
  return record_layer_ ? decrypt_input(input) : advance_handshake(input);
}

ByteQueue& TlsConnection::prepare_output() {
  ByteQueue& send_queue = get_send_queue();
  while (peer_credential_ && !send_queue.is_empty() &&
         wire_queue_.get_size() < kMaxWireQueueBytes) {
    send_queue.remove_prefix(record_layer_->encrypt_record(send_queue.get_front(), wire_queue_));
  }
  return wire_queue_;
}

void TlsConnection::release_buffers() {
  TcpConnection::release_buffers();
  wire_queue_.clear();
  record_layer_.reset();
  handshake_.reset();
  handshake_input_ = {};
}

bool TlsConnection::advance_handshake(ByteView input) {
  if (handshake_ == nullptr) {
    handshake_ = std::make_shared<TlsHandshake>(context_.ssl_context.get(), is_accepted());
  }
  if (!is_accepted() || (!is_worker_step_running_ && handshake_->has_send_secret())) {
    return finish_handshake_step(handshake_->consume_input(input));
  }
  handshake_input_ += input;
  if (handshake_input_.size() > kMaxHandshakeInputBytes) {
    fail(make_error(StatusCode::kUnavailable, "TLS handshake too large: size={} limit={}",
                    handshake_input_.size(), kMaxHandshakeInputBytes));
    return false;
  }
  if (!is_worker_step_running_) start_worker_step();
  return true;
}

bool TlsConnection::finish_handshake_step(const Status& status) {
  if (!status.ok()) {
    fail(status);
    return false;
  }
  wire_queue_.append_copy(handshake_->take_output());
  schedule_flush();
  if (!handshake_->is_finished()) return true;

  const std::shared_ptr<TlsHandshake> handshake = std::move(handshake_);
  record_layer_.emplace(context_.workspace, handshake->get_send_secret(),
                        handshake->get_receive_secret());
  if (!is_accepted()) {
    const Credentials& credentials = context_.credentials;
    record_layer_->encrypt_record(
        credentials.cluster_token.empty() ? credentials.client_token : credentials.cluster_token,
        wire_queue_);
    peer_credential_ = Credential::kCluster;
    finish_handshake();
  }
  return decrypt_input(handshake->get_remaining_input());
}

bool TlsConnection::decrypt_input(ByteView input) {
  while (!input.empty()) {
    const StatusOr<ByteView> plaintext = record_layer_->decrypt_record(input);
    if (!plaintext.ok()) {
      fail(plaintext.status());
      return false;
    }
    if (peer_credential_) {
      if (!deliver_messages(*plaintext)) return false;
    } else if (!plaintext->empty()) {
      if (const Status status = check_token(*plaintext); !status.ok()) {
        fail(status);
        return false;
      }
    }
  }
  return true;
}

void TlsConnection::start_worker_step() {
  is_worker_step_running_ = true;
  // A closed connection drops its handshake, so that its queued step costs nothing.
  context_.handshake_steps.start_operation(
      [weak_handshake = std::weak_ptr(handshake_), input = std::exchange(handshake_input_, {})] {
        const auto handshake = weak_handshake.lock();
        return handshake == nullptr ? Status() : handshake->consume_input(input);
      },
      [&set = get_set(), connection_id = get_id()](const Status& status) {
        if (TcpConnection* connection = set.find_connection(connection_id)) {
          static_cast<TlsConnection*>(connection)->finish_worker_step(status);
        }
      });
}

void TlsConnection::finish_worker_step(const Status& status) {
  is_worker_step_running_ = false;
  if (handshake_ == nullptr || !finish_handshake_step(status)) return;
  if (!handshake_input_.empty()) consume_input(std::exchange(handshake_input_, {}));
}

Status TlsConnection::check_token(ByteView token) {
  if (is_same_token(token, context_.credentials.cluster_token)) {
    peer_credential_ = Credential::kCluster;
  } else if (is_same_token(token, context_.credentials.client_token)) {
    peer_credential_ = Credential::kClient;
  } else {
    return {StatusCode::kPermissionDenied, "the peer presented an unknown token"};
  }
  schedule_flush();
  return {};
}

}  // namespace minitx

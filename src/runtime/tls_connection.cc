#include "runtime/tls_connection.h"

#include <malloc.h>

#include <utility>

namespace minitx {
namespace {

constexpr size_t kHandshakeReadBytes = 2048;
// A long send queue is encrypted in parts, as the socket drains.
constexpr size_t kMaxWireQueueBytes = size_t{256} << 10;
// A burst of handshakes ends after this long without a step.
constexpr Duration kBurstGap = 500ms;
constexpr size_t kMinTrimmedBurstStepCount = 500;

bool is_same_token(ByteView token, ByteView expected_token) {
  return token.size() == kTokenBytes && expected_token.size() == kTokenBytes &&
         CRYPTO_memcmp(token.data(), expected_token.data(), kTokenBytes) == 0;
}

}  // namespace

void TlsContext::start_handshake_step(absl::AnyInvocable<Status()> step,
                                      OperationGroup::Callback callback) {
  handshake_steps_.start_operation(std::move(step), std::move(callback));
  ++burst_step_count_;
  trim_timer_.start_after(kBurstGap, [this] {
    if (std::exchange(burst_step_count_, 0) < kMinTrimmedBurstStepCount) return;
    // Each concurrent handshake used about 40 KiB, which the allocator would keep.
    handshake_pool_.submit_task([] { malloc_trim(0); });
  });
}

TlsConnection::~TlsConnection() { flush_and_close(); }

void TlsConnection::start_stream() { advance_handshake({}); }

size_t TlsConnection::get_max_read_bytes() const {
  if (record_layer_) return SIZE_MAX;
  return is_worker_step_running_ ? 0 : kHandshakeReadBytes;
}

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
}

bool TlsConnection::advance_handshake(ByteView input) {
  if (handshake_ == nullptr) {
    handshake_ = std::make_shared<TlsHandshake>(context_.get_ssl_context(), is_accepted());
  }
  if (!is_accepted()) return finish_handshake_step(handshake_->consume_input(input));
  start_worker_step(input);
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
  record_layer_.emplace(handshake->create_record_layer(context_.get_workspace()));
  if (!is_accepted()) {
    const Credentials& credentials = context_.get_credentials();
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

void TlsConnection::start_worker_step(ByteView input) {
  is_worker_step_running_ = true;
  // A closed connection drops its handshake, so that its queued step costs nothing.
  context_.start_handshake_step(
      [weak_handshake = std::weak_ptr(handshake_), input = Bytes(input)] {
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
  if (handshake_ != nullptr && finish_handshake_step(status)) rearm_socket();
}

Status TlsConnection::check_token(ByteView token) {
  if (is_same_token(token, context_.get_credentials().cluster_token)) {
    peer_credential_ = Credential::kCluster;
  } else if (is_same_token(token, context_.get_credentials().client_token)) {
    peer_credential_ = Credential::kClient;
  } else {
    return {StatusCode::kPermissionDenied, "the peer presented an unknown token"};
  }
  schedule_flush();
  return {};
}

}  // namespace minitx

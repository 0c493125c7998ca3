#include "runtime/tls_connection.h"

#include <utility>

namespace minitx {
namespace {

constexpr size_t kHandshakeReadBytes = 2048;
// A long send queue is encrypted in parts, as the socket drains.
constexpr size_t kMaxWireQueueBytes = size_t{256} << 10;

}  // namespace

TlsConnection::~TlsConnection() { flush_and_close(); }

void TlsConnection::start_stream() { advance_handshake({}); }

size_t TlsConnection::get_max_read_bytes() const {
  if (is_handshake_finished_) return SIZE_MAX;
  return is_worker_step_running_ ? 0 : kHandshakeReadBytes;
}

bool TlsConnection::consume_input(ByteView input) {
  return is_handshake_finished_ ? decrypt_input(input) : advance_handshake(input);
}

ByteQueue& TlsConnection::prepare_output() {
  ByteQueue& send_queue = get_send_queue();
  while (peer_credential_ && !send_queue.is_empty() &&
         wire_queue_.get_size() < kMaxWireQueueBytes) {
    const StatusOr<size_t> size = stream_->encrypt_record(send_queue.get_front(), wire_queue_);
    if (size.ok()) {
      send_queue.remove_prefix(*size);
    } else {
      fail(size.status());
    }
  }
  return wire_queue_;
}

void TlsConnection::release_buffers() {
  TcpConnection::release_buffers();
  wire_queue_.clear();
  stream_.reset();
}

bool TlsConnection::advance_handshake(ByteView input) {
  const bool is_first_step = stream_ == nullptr;
  if (is_first_step) stream_ = context_.create_stream(is_accepted());
  if (!is_accepted()) return finish_handshake_step(stream_->advance_handshake(input));
  // Otherwise no handshake of a burst would finish until all had started.
  start_worker_step(input, is_first_step ? TaskPriority::kNormal : TaskPriority::kHigh);
  return true;
}

bool TlsConnection::finish_handshake_step(const Status& status) {
  if (!status.ok()) {
    fail(status);
    return false;
  }
  wire_queue_.append_copy(stream_->take_handshake_output());
  schedule_flush();
  if (!stream_->is_handshake_finished()) return true;

  is_handshake_finished_ = true;
  if (!is_accepted()) {
    const StatusOr<size_t> size = stream_->encrypt_record(context_.get_token(), wire_queue_);
    if (!size.ok()) {
      fail(size.status());
      return false;
    }
    peer_credential_ = Credential::kCluster;
    finish_handshake();
  }
  return decrypt_input(stream_->take_remaining_input());
}

bool TlsConnection::decrypt_input(ByteView input) {
  while (!input.empty()) {
    const StatusOr<ByteView> plaintext =
        stream_->decrypt_record(input, context_.get_record_buffer());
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

void TlsConnection::start_worker_step(ByteView input, TaskPriority priority) {
  is_worker_step_running_ = true;
  // A closed connection drops its stream, so that its queued step costs nothing.
  context_.start_handshake_step(
      [weak_stream = std::weak_ptr(stream_), input = Bytes(input)] {
        const auto stream = weak_stream.lock();
        return stream == nullptr ? Status() : stream->advance_handshake(input);
      },
      [&set = get_set(), connection_id = get_id()](const Status& status) {
        if (FramedConnection* connection = set.find_connection(connection_id)) {
          static_cast<TlsConnection*>(connection)->finish_worker_step(status);
        }
      },
      priority);
}

void TlsConnection::finish_worker_step(const Status& status) {
  is_worker_step_running_ = false;
  if (stream_ != nullptr && finish_handshake_step(status)) rearm_socket();
}

Status TlsConnection::check_token(ByteView token) {
  peer_credential_ = context_.check_token(token);
  if (!peer_credential_)
    return {StatusCode::kPermissionDenied, "the peer presented an unknown token"};
  schedule_flush();
  return {};
}

}  // namespace minitx

#include "runtime/tls_connection.h"

#include <utility>

#include "runtime/tls_configuration.h"

namespace minitx {
namespace {

constexpr size_t kHandshakeReadBytes = 2048;
// A long send queue is encrypted in parts, as the socket drains.
constexpr size_t kMaxWireQueueBytes = size_t{256} << 10;

}  // namespace

TlsConnection::~TlsConnection() {
  context_.remove_observer(*this);
  flush_and_close();
}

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
  // Later steps have priority. Otherwise no handshake of a burst would finish until all had
  // started.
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
    if (const Status token_status = send_token(); !token_status.ok()) {
      fail(token_status);
      return false;
    }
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
      if (renewal_->receive_record(*stream_, *plaintext, context_.get_credentials())) continue;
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

// The holder of a leaked old key thus never sees a new token.
Status TlsConnection::send_token() {
  const Credentials* generation =
      find_generation(context_.get_credentials(), stream_->get_peer_certificate());
  if (generation == nullptr) {
    return {StatusCode::kUnavailable, "the server's certificate was retired during the handshake"};
  }
  const Credential credential = context_.get_credential();
  MINITX_RETURN_IF_ERROR(
      stream_->encrypt_record(generation->get_token(credential), wire_queue_).status());
  peer_credential_ = Credential::kCluster;
  renewal_.emplace(generation->generation_id, credential, false);
  return send_renewal();
}

Status TlsConnection::check_token(ByteView token) {
  for (const Credentials& generation : context_.get_credentials()) {
    const Credential credential = generation.check_token(token);
    if (credential == Credential::kNone) continue;
    peer_credential_ = credential;
    renewal_.emplace(generation.generation_id, credential, true);
    return send_renewal();
  }
  return {StatusCode::kPermissionDenied, "the peer presented an unknown token"};
}

Status TlsConnection::send_renewal() {
  schedule_flush();
  const auto record = renewal_->create_record(*stream_, context_.get_credentials().back());
  return record ? stream_->encrypt_record(*record, wire_queue_).status() : Status();
}

void TlsConnection::handle_new_credentials() {
  if (!renewal_ || is_closed()) return;
  const Status status = renewal_->check_peer(context_.get_credentials())
                            ? send_renewal()
                            : Status(StatusCode::kUnavailable, "the peer's credential is retired");
  if (!status.ok()) fail(status);
}

}  // namespace minitx

// A TcpConnection whose byte stream is TLS 1.3; see docs/security.md.
//
// The handshake authenticates the server. The first record from the connecting side is its token.
// Until the server has accepted the token, it neither delivers nor sends a message.
#pragma once

#include <optional>

#include "runtime/tcp_connection.h"
#include "runtime/tls_context.h"

namespace minitx {

class TlsConnection final : public TcpConnection {
 public:
  // `origin` is an address or an accepted descriptor.
  template <typename Origin>
  TlsConnection(TlsContext& context, SocketSet& set, Origin origin)
      : TcpConnection(set, std::move(origin)),
        wire_queue_(set.get_chunk_pool()),
        context_(context) {}
  ~TlsConnection() override;

  size_t get_queued_bytes() const override {
    return TcpConnection::get_queued_bytes() + wire_queue_.get_size();
  }
  Credential get_peer_credential() const override {
    return peer_credential_.value_or(Credential::kClient);
  }

 private:
  void start_stream() override;
  size_t get_max_read_bytes() const override;
  bool consume_input(ByteView input) override;
  ByteQueue& prepare_output() override;
  void release_buffers() override;

  // These functions return what consume_input does.
  bool advance_handshake(ByteView input);
  bool finish_handshake_step(const Status& status);
  bool decrypt_input(ByteView input);

  void start_worker_step(ByteView input, TaskPriority priority);
  void finish_worker_step(const Status& status);
  Status check_token(ByteView token);

  std::optional<Credential> peer_credential_;  // Set once the peer is authenticated.
  bool is_handshake_finished_ = false;
  bool is_worker_step_running_ = false;
  ByteQueue wire_queue_;
  std::shared_ptr<TlsStream> stream_;  // Shared with a running worker step.
  TlsContext& context_;
};

}  // namespace minitx

// A TcpConnection whose byte stream is TLS 1.3; see docs/security.md.
//
// The handshake authenticates the server. The first record from the connecting side is its token.
// Until the server has accepted the token, it neither delivers nor sends a message.
#pragma once

#include <optional>

#include "runtime/tcp_connection.h"
#include "runtime/tls_handshake.h"
#include "runtime/worker_pool.h"

namespace minitx {

// What the TLS connections of one network share.
struct TlsContext {
  static constexpr size_t kMaxHandshakeThreadCount = 4;

  TlsContext(EventLoop& loop, Credentials own_credentials)
      : credentials(std::move(own_credentials)), handshake_steps(loop, handshake_pool) {}

  const Credentials credentials;
  const OpenSslPointer<SSL_CTX> ssl_context = create_ssl_context(credentials);
  RecordWorkspace workspace;
  // Servers do their public-key operations here, so that handshakes do not delay messages.
  WorkerPool handshake_pool{kMaxHandshakeThreadCount};
  OperationGroup handshake_steps;
};

class TlsConnection final : public TcpConnection {
 public:
  // `origin` is an address or an accepted descriptor.
  template <typename Origin>
  TlsConnection(TlsContext& context, ConnectionSet& set, Origin origin)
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
  bool consume_input(ByteView input) override;
  ByteQueue& prepare_output() override;
  void release_buffers() override;

  // These return what consume_input does.
  bool advance_handshake(ByteView input);
  bool finish_handshake_step(const Status& status);
  bool decrypt_input(ByteView input);

  void start_worker_step();
  void finish_worker_step(const Status& status);
  Status check_token(ByteView token);

  std::optional<Credential> peer_credential_;  // Set once the peer is authenticated.
  bool is_worker_step_running_ = false;
  ByteQueue wire_queue_;
  std::optional<TlsRecordLayer> record_layer_;  // Set after the handshake.

  TlsContext& context_;
  std::shared_ptr<TlsHandshake> handshake_;  // Set during the handshake.
  Bytes handshake_input_;                    // Waits for a worker step.
};

}  // namespace minitx

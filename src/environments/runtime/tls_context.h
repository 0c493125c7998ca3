// What the TLS connections of one network share: credentials, a ticket and the handshake threads.
#pragma once

#include <optional>

#include "runtime/credentials.h"
#include "runtime/tls_stream.h"
#include "runtime/worker_pool.h"

namespace minitx {

class TlsContext {
 public:
  TlsContext(EventLoop& loop, Credentials credentials, bool is_resumption_enabled);

  // Returns the proof of this process's credential.
  ByteView get_token() const;
  // Returns what a peer's token proves.
  std::optional<Credential> check_token(ByteView token) const;
  std::shared_ptr<TlsStream> create_stream(bool is_accepted) const;
  // Its contents last until the next record is decrypted.
  TlsStream::RecordBuffer get_record_buffer() {
    return TlsStream::RecordBuffer(record_buffer_.get(), TlsStream::RecordBuffer::extent);
  }
  // Runs `step` on a worker thread, so that a server's handshakes do not delay its messages.
  void start_handshake_step(absl::AnyInvocable<Status()> step, OperationGroup::Callback callback,
                            TaskPriority priority);

 private:
  static int store_ticket(SSL* ssl, SSL_SESSION* session);

  const Credentials credentials_;
  const OpenSslPointer<SSL_CTX> ssl_context_;
  OpenSslPointer<SSL_SESSION> ticket_;  // The latest that any server has sent, or null.
  const std::unique_ptr<char[]> record_buffer_{new char[TlsStream::RecordBuffer::extent]};
  size_t burst_step_count_ = 0;
  Timer trim_timer_;
  WorkerPool handshake_pool_;
  OperationGroup handshake_steps_;
};

}  // namespace minitx

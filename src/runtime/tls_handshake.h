// The TLS 1.3 handshake, by OpenSSL, without I/O.
#pragma once

#include <optional>
#include <utility>

#include "runtime/credentials.h"
#include "runtime/tls_record_layer.h"

namespace minitx {

// Creates the configuration of both sides. The connecting side accepts only
// credentials.certificate, which must outlive the result.
OpenSslPointer<SSL_CTX> create_ssl_context(const Credentials& credentials);

// Any thread may use an instance, one at a time. All the work is in consume_input, which also
// allocates and frees OpenSSL's state.
class TlsHandshake {
 public:
  TlsHandshake(SSL_CTX* ssl_context, bool is_server)
      : ssl_context_(ssl_context), is_server_(is_server) {}
  TlsHandshake(const TlsHandshake&) = delete;
  TlsHandshake& operator=(const TlsHandshake&) = delete;

  // Processes received bytes. The connecting side starts with an empty `input`.
  // Precondition: !is_finished().
  Status consume_input(ByteView input);
  // Returns the bytes to send.
  Bytes take_output() { return std::exchange(output_, {}); }
  bool is_finished() const { return is_finished_; }

  // These two require is_finished().
  TlsRecordLayer create_record_layer(RecordWorkspace& workspace) const {
    return {workspace, send_key_.value(), receive_key_.value()};
  }
  // Returns the received bytes that follow the handshake.
  ByteView get_remaining_input() const { return remaining_input_; }

  // The key log callback, which is the only way in which OpenSSL reveals traffic secrets.
  static void capture_secret(const SSL* ssl, const char* line);

 private:
  void create_ssl();
  Status describe_failure();

  SSL_CTX* ssl_context_;
  const bool is_server_;
  bool is_finished_ = false;
  OpenSslPointer<SSL> ssl_;
  Bytes output_;
  Bytes remaining_input_;
  std::optional<TrafficKey> send_key_;
  std::optional<TrafficKey> receive_key_;
};

}  // namespace minitx

// The TLS 1.3 handshake, by OpenSSL, without I/O.
#pragma once

#include <optional>

#include "runtime/credentials.h"
#include "runtime/tls_record_layer.h"

namespace minitx {

// Creates the configuration of both sides. The connecting side accepts only
// credentials.certificate, which must outlive the result.
OpenSslPointer<SSL_CTX> create_ssl_context(const Credentials& credentials);

// Any thread may use an instance, one at a time.
class TlsHandshake {
 public:
  TlsHandshake(SSL_CTX* ssl_context, bool is_server);
  TlsHandshake(const TlsHandshake&) = delete;
  TlsHandshake& operator=(const TlsHandshake&) = delete;

  // Processes received bytes. The connecting side starts with an empty `input`.
  Status consume_input(ByteView input);
  // Returns the bytes to send.
  Bytes take_output();

  // True once this side has done all its public-key operations.
  bool has_send_secret() const { return send_secret_.has_value(); }
  bool is_finished() const { return SSL_is_init_finished(ssl_.get()); }

  // These three require is_finished().
  const TrafficSecret& get_send_secret() const { return send_secret_.value(); }
  const TrafficSecret& get_receive_secret() const { return receive_secret_.value(); }
  // Returns the received bytes that follow the handshake.
  ByteView get_remaining_input() const { return get_bio_contents(SSL_get_rbio(ssl_.get())); }

  // The key log callback, which is the only way in which OpenSSL reveals traffic secrets.
  static void capture_secret(const SSL* ssl, const char* line);

 private:
  OpenSslPointer<SSL> ssl_;
  std::optional<TrafficSecret> send_secret_;
  std::optional<TrafficSecret> receive_secret_;
};

}  // namespace minitx

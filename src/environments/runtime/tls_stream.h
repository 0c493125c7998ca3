// One OpenSSL connection that reads from and writes to memory instead of a socket.
#pragma once

#include <span>
#include <utility>

#include "minitx/status.h"
#include "runtime/openssl_support.h"
#include "transport/byte_queue.h"

namespace minitx {

// Any thread may use an instance, one at a time. After an error, only destruction is allowed.
class TlsStream {
 public:
  // RFC 8446, section 5.5, allows 2^24.5 records per AES-GCM key. OpenSSL does not count them.
  static constexpr uint32_t kMaxRecordsPerKey = uint32_t{1} << 24;
  using RecordBuffer = std::span<char, SSL3_RT_MAX_PLAIN_LENGTH>;

  // The accepting side. OpenSSL's state is allocated by the first advance_handshake.
  explicit TlsStream(SSL_CTX* ssl_context) : ssl_context_(ssl_context) {}
  // The connecting side, which tries to resume `ticket` unless that is null.
  TlsStream(SSL_CTX* ssl_context, const SSL_SESSION* ticket);
  TlsStream(const TlsStream&) = delete;
  TlsStream& operator=(const TlsStream&) = delete;

  // Processes received bytes. The connecting side starts with an empty `input`.
  Status advance_handshake(ByteView input);
  // Returns the handshake's bytes to send.
  Bytes take_handshake_output() { return std::exchange(handshake_output_, {}); }
  bool is_handshake_finished() const { return SSL_is_init_finished(ssl_.get()) == 1; }

  // The remaining functions require is_handshake_finished().
  bool is_resumed() const { return SSL_session_reused(ssl_.get()) == 1; }
  // Returns whether the handshake had an ephemeral key exchange.
  bool has_forward_secrecy() const;
  // Returns the received bytes that follow the handshake.
  Bytes take_remaining_input() { return std::exchange(remaining_input_, {}); }
  // Appends one record with a prefix of `plaintext` to `output`, and returns the prefix's size.
  // Precondition: !plaintext.empty().
  StatusOr<size_t> encrypt_record(ByteView plaintext, ByteQueue& output,
                                  uint32_t max_records_per_key = kMaxRecordsPerKey);
  // Consumes `input` up to the end of the next record with application data, or all of it. Returns
  // that data, if any, in `buffer`.
  StatusOr<ByteView> decrypt_record(ByteView& input, RecordBuffer buffer);

 private:
  static const BIO_METHOD* get_bio_method();
  static int read_input(BIO* bio, char* data, size_t capacity, size_t* size);
  static int write_output(BIO* bio, const char* data, size_t size, size_t* written_size);

  void create_ssl();
  Status describe_failure(std::string_view operation);

  OpenSslPointer<SSL> ssl_;
  // These two fields are set during a call of OpenSSL.
  ByteView input_;
  ByteQueue* output_ = nullptr;
  uint32_t record_count_ = 0;  // Sent with the current key.

  SSL_CTX* ssl_context_;
  Bytes handshake_output_;
  Bytes remaining_input_;
};

}  // namespace minitx

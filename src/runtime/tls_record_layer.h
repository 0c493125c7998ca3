// The TLS 1.3 record protocol (RFC 8446, section 5) for TLS_AES_128_GCM_SHA256, after the
// handshake. It does in user space what kernel TLS does: OpenSSL negotiates the traffic secrets and
// supplies the cipher, but no OpenSSL object stays with the connection. See journal/tls.md.
#pragma once

#include <array>

#include "runtime/byte_queue.h"
#include "runtime/frame_reader.h"
#include "runtime/openssl_support.h"

namespace minitx {

using TrafficSecret = std::array<unsigned char, 32>;

// The state of one direction of a connection.
struct TrafficKey {
  explicit TrafficKey(const TrafficSecret& traffic_secret);
  TrafficKey derive_next_key() const;
  // Prepares `context` for the next record, whose header is `header`.
  void start_record(EVP_CIPHER_CTX* context, const unsigned char* header);

  uint64_t record_count = 0;
  std::array<unsigned char, 16> key;
  std::array<unsigned char, 12> initialization_vector;
  TrafficSecret secret;
};

// The cipher contexts and the buffer that all record layers of one loop share.
struct RecordWorkspace {
  RecordWorkspace();

  OpenSslPointer<EVP_CIPHER_CTX> encryption_context;
  OpenSslPointer<EVP_CIPHER_CTX> decryption_context;
  std::unique_ptr<char[]> plaintext;
};

class TlsRecordLayer {
 public:
  // RFC 8446, section 5.5, allows 2^24.5 records per AES-GCM key.
  static constexpr uint64_t kMaxRecordsPerKey = uint64_t{1} << 24;

  TlsRecordLayer(RecordWorkspace& workspace, const TrafficKey& send_key,
                 const TrafficKey& receive_key, uint64_t max_records_per_key = kMaxRecordsPerKey);

  // Appends one record with a prefix of `plaintext` to `output`, and returns the prefix's size.
  size_t encrypt_record(ByteView plaintext, ByteQueue& output);

  // Consumes `input` up to the end of the next record, or all of it. Returns the record's
  // application data, if any, which is valid until the workspace decrypts again. After an error the
  // connection must be closed.
  StatusOr<ByteView> decrypt_record(ByteView& input);

 private:
  void seal_record(ByteView content, uint8_t content_type, ByteQueue& output);
  Status handle_control_record(ByteView content, uint8_t content_type);

  RecordWorkspace& workspace_;
  FrameReader record_reader_;
  const uint64_t max_records_per_key_;
  bool is_key_update_requested_ = false;
  TrafficKey send_key_;
  TrafficKey receive_key_;
};

}  // namespace minitx

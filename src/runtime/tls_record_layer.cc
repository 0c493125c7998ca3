#include "runtime/tls_record_layer.h"

#include <openssl/hmac.h>

#include <algorithm>

namespace minitx {
namespace {

using namespace std::string_view_literals;

constexpr size_t kHeaderBytes = SSL3_RT_HEADER_LENGTH;
constexpr size_t kTagBytes = EVP_GCM_TLS_TAG_LEN;
// The encrypted part of a record ends with its content type.
constexpr size_t kTrailerBytes = 1 + kTagBytes;
// A full record fills one pooled chunk.
constexpr size_t kMaxContentBytes = kPooledChunkBytes - kHeaderBytes - kTrailerBytes;
static_assert(kMaxContentBytes <= SSL3_RT_MAX_PLAIN_LENGTH);

// The two KeyUpdate messages: update_not_requested and update_requested.
constexpr ByteView kKeyUpdate = "\x18\0\0\1\0"sv;
constexpr ByteView kKeyUpdateRequest = "\x18\0\0\1\1"sv;

FrameLength load_record_length(const char* header) {
  return as_unsigned(header)[3] << 8 | as_unsigned(header)[4];
}

constexpr FrameFormat kRecordFormat{kHeaderBytes, load_record_length};

// HKDF-Expand-Label with an empty context. One HMAC block covers every size used here.
template <size_t kSize>
std::array<unsigned char, kSize> expand_label(const TrafficSecret& secret, ByteView label) {
  static_assert(kSize <= sizeof(TrafficSecret));
  const Bytes full_label = fmt::format("tls13 {}", label);
  const Bytes input =
      Bytes{0, kSize, static_cast<char>(full_label.size())} + full_label + Bytes{0, 1};
  TrafficSecret block;
  MINITX_CHECK_OPENSSL(HMAC(EVP_sha256(), secret.data(), secret.size(), as_unsigned(input.data()),
                            input.size(), block.data(), nullptr));
  std::array<unsigned char, kSize> output;
  std::copy_n(block.begin(), kSize, output.begin());
  return output;
}

void transform_bytes(EVP_CIPHER_CTX* context, unsigned char* output, const unsigned char* input,
                     size_t size) {
  int output_size = 0;
  MINITX_CHECK_OPENSSL(
      EVP_CipherUpdate(context, output, &output_size, input, static_cast<int>(size)));
}

OpenSslPointer<EVP_CIPHER_CTX> create_cipher_context(bool is_encrypting) {
  OpenSslPointer<EVP_CIPHER_CTX> context(EVP_CIPHER_CTX_new());
  MINITX_CHECK_OPENSSL(EVP_CipherInit_ex(context.get(), EVP_aes_128_gcm(), nullptr, nullptr,
                                         nullptr, is_encrypting));
  return context;
}

Status make_record_error(std::string_view problem, size_t record_bytes) {
  return make_error(StatusCode::kUnavailable, "TLS record {}: record_bytes={}", problem,
                    record_bytes);
}

}  // namespace

RecordWorkspace::RecordWorkspace()
    : encryption_context(create_cipher_context(true)),
      decryption_context(create_cipher_context(false)),
      plaintext(new char[SSL3_RT_MAX_TLS13_ENCRYPTED_LENGTH]) {}

TrafficKey::TrafficKey(const TrafficSecret& traffic_secret)
    : key(expand_label<sizeof(key)>(traffic_secret, "key")),
      initialization_vector(expand_label<sizeof(initialization_vector)>(traffic_secret, "iv")),
      secret(traffic_secret) {}

TrafficKey TrafficKey::derive_next_key() const {
  return TrafficKey(expand_label<sizeof(secret)>(secret, "traffic upd"));
}

void TrafficKey::start_record(EVP_CIPHER_CTX* context, const unsigned char* header) {
  auto nonce = initialization_vector;
  for (size_t index = 0; index < sizeof(record_count); ++index) {
    nonce[nonce.size() - 1 - index] ^= static_cast<unsigned char>(record_count >> (8 * index));
  }
  ++record_count;
  // Expanding the key again is cheaper than the cache misses of a context per connection.
  MINITX_CHECK_OPENSSL(EVP_CipherInit_ex(context, nullptr, nullptr, key.data(), nonce.data(), -1));
  transform_bytes(context, nullptr, header, kHeaderBytes);
}

TlsRecordLayer::TlsRecordLayer(RecordWorkspace& workspace, const TrafficKey& send_key,
                               const TrafficKey& receive_key, uint64_t max_records_per_key)
    : workspace_(workspace),
      max_records_per_key_(max_records_per_key),
      send_key_(send_key),
      receive_key_(receive_key) {}

size_t TlsRecordLayer::encrypt_record(ByteView plaintext, ByteQueue& output) {
  if (is_key_update_requested_ || send_key_.record_count >= max_records_per_key_) [[unlikely]] {
    seal_record(kKeyUpdate, SSL3_RT_HANDSHAKE, output);
    send_key_ = send_key_.derive_next_key();
    is_key_update_requested_ = false;
  }
  const ByteView content = plaintext.substr(0, kMaxContentBytes);
  seal_record(content, SSL3_RT_APPLICATION_DATA, output);
  return content.size();
}

StatusOr<ByteView> TlsRecordLayer::decrypt_record(ByteView& input) {
  const FrameReader::Frame record =
      record_reader_.read_frame(kRecordFormat, input, SSL3_RT_MAX_TLS13_ENCRYPTED_LENGTH);
  if (record.outcome == FrameReader::Outcome::kIncomplete) return ByteView();
  if (record.outcome == FrameReader::Outcome::kTooLarge || record.length < kTrailerBytes) {
    return make_record_error("has an invalid size", record.length);
  }

  EVP_CIPHER_CTX* context = workspace_.decryption_context.get();
  char* plaintext = workspace_.plaintext.get();
  size_t size = record.length - kTagBytes;
  receive_key_.start_record(context, as_unsigned(record.data) - kHeaderBytes);
  transform_bytes(context, as_unsigned(plaintext), as_unsigned(record.data), size);
  int final_size = 0;
  if (EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_SET_TAG, kTagBytes,
                          const_cast<char*>(record.data + size)) != 1 ||
      EVP_DecryptFinal_ex(context, as_unsigned(plaintext + size), &final_size) != 1) {
    ERR_clear_error();
    return make_record_error("failed authentication", record.length);
  }

  while (size > 1 && plaintext[size - 1] == 0) --size;  // Padding.
  const ByteView content(plaintext, size - 1);
  const uint8_t content_type = plaintext[size - 1];
  if (content_type == SSL3_RT_APPLICATION_DATA) return content;
  MINITX_RETURN_IF_ERROR(handle_control_record(content, content_type));
  return ByteView();
}

void TlsRecordLayer::seal_record(ByteView content, uint8_t content_type, ByteQueue& output) {
  const size_t length = content.size() + kTrailerBytes;
  unsigned char* header = as_unsigned(output.append_bytes(kHeaderBytes + length));
  header[0] = SSL3_RT_APPLICATION_DATA;
  header[1] = TLS1_2_VERSION_MAJOR;
  header[2] = TLS1_2_VERSION_MINOR;
  header[3] = length >> 8;
  header[4] = length & 0xff;
  unsigned char* body = header + kHeaderBytes;
  unsigned char* tag = body + content.size() + 1;
  std::memcpy(body, content.data(), content.size());
  body[content.size()] = content_type;

  EVP_CIPHER_CTX* context = workspace_.encryption_context.get();
  send_key_.start_record(context, header);
  transform_bytes(context, body, body, content.size() + 1);
  int final_size = 0;
  MINITX_CHECK_OPENSSL(EVP_EncryptFinal_ex(context, tag, &final_size) &&
                       EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_GET_TAG, kTagBytes, tag) == 1);
}

Status TlsRecordLayer::handle_control_record(ByteView content, uint8_t content_type) {
  // The servers issue no session tickets, so anything but a KeyUpdate ends the connection.
  if (content_type != SSL3_RT_HANDSHAKE ||
      (content != kKeyUpdate && content != kKeyUpdateRequest)) {
    return make_error(StatusCode::kUnavailable, "TLS stream ended by the peer: content_type={}",
                      content_type);
  }
  receive_key_ = receive_key_.derive_next_key();
  if (content == kKeyUpdateRequest) is_key_update_requested_ = true;
  return {};
}

}  // namespace minitx

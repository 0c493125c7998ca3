#include "runtime/tls_stream.h"

namespace minitx {
namespace {

// A full record, with its header, content type and tag, fills one pooled chunk.
constexpr size_t kMaxContentBytes =
    kPooledChunkBytes - SSL3_RT_HEADER_LENGTH - 1 - EVP_GCM_TLS_TAG_LEN;
static_assert(kMaxContentBytes <= SSL3_RT_MAX_PLAIN_LENGTH);

long control_bio(BIO* /*bio*/, int command, long /*number*/, void* /*pointer*/) {
  return command == BIO_CTRL_FLUSH ? 1 : 0;
}

}  // namespace

TlsStream::TlsStream(SSL_CTX* ssl_context, const SSL_SESSION* ticket) : ssl_context_(ssl_context) {
  create_ssl();
  SSL_set_verify(ssl_.get(), SSL_VERIFY_PEER, nullptr);
  SSL_set_connect_state(ssl_.get());
  if (ticket == nullptr) return;
  // OpenSSL invalidates the session that it has used.
  const OpenSslPointer<SSL_SESSION> session(SSL_SESSION_dup(ticket));
  MINITX_CHECK_OPENSSL(session != nullptr && SSL_set_session(ssl_.get(), session.get()));
}

Status TlsStream::advance_handshake(ByteView input) {
  ERR_clear_error();
  if (ssl_ == nullptr) {
    create_ssl();
    SSL_set_accept_state(ssl_.get());
  }
  input_ = input;
  const int result = SSL_do_handshake(ssl_.get());
  remaining_input_ = std::exchange(input_, {});
  if (result == 1 || SSL_get_error(ssl_.get(), result) == SSL_ERROR_WANT_READ) return {};
  return describe_failure("handshake");
}

bool TlsStream::has_forward_secrecy() const {
  EVP_PKEY* key = nullptr;
  const bool has_key = SSL_get_peer_tmp_key(ssl_.get(), &key) == 1;
  EVP_PKEY_free(key);
  return has_key;
}

StatusOr<size_t> TlsStream::encrypt_record(ByteView plaintext, ByteQueue& output,
                                           uint32_t max_records_per_key) {
  if (record_count_ >= max_records_per_key) [[unlikely]] {
    if (SSL_key_update(ssl_.get(), SSL_KEY_UPDATE_NOT_REQUESTED) != 1) {
      return describe_failure("key update");
    }
    record_count_ = 0;
  }
  ++record_count_;
  const ByteView content = plaintext.substr(0, kMaxContentBytes);
  size_t size = 0;
  output_ = &output;
  const int result = SSL_write_ex(ssl_.get(), content.data(), content.size(), &size);
  output_ = nullptr;
  if (result != 1) return describe_failure("write");
  return size;
}

StatusOr<ByteView> TlsStream::decrypt_record(ByteView& input, RecordBuffer buffer) {
  size_t size = 0;
  input_ = input;
  const int result = SSL_read_ex(ssl_.get(), buffer.data(), buffer.size(), &size);
  input = std::exchange(input_, {});
  if (result == 1) return ByteView(buffer.data(), size);
  // Unlike SSL_get_error, this does not need the thread's error queue to be cleared for each
  // record.
  if (SSL_want_read(ssl_.get()) && input.empty()) return ByteView();
  return describe_failure("read");
}

const BIO_METHOD* TlsStream::get_bio_method() {
  static const BIO_METHOD* const kMethod = [] {
    BIO_METHOD* method = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "minitx");
    MINITX_CHECK_OPENSSL(method != nullptr && BIO_meth_set_read_ex(method, read_input) &&
                         BIO_meth_set_write_ex(method, write_output) &&
                         BIO_meth_set_ctrl(method, control_bio));
    return method;
  }();
  return kMethod;
}

int TlsStream::read_input(BIO* bio, char* data, size_t capacity, size_t* size) {
  ByteView& input = static_cast<TlsStream*>(BIO_get_data(bio))->input_;
  BIO_clear_retry_flags(bio);
  *size = input.copy(data, capacity);
  input.remove_prefix(*size);
  if (*size > 0) return 1;
  BIO_set_retry_read(bio);
  return 0;
}

int TlsStream::write_output(BIO* bio, const char* data, size_t size, size_t* written_size) {
  auto* stream = static_cast<TlsStream*>(BIO_get_data(bio));
  if (stream->output_ != nullptr) {
    stream->output_->append_copy({data, size});
  } else {
    // A read writes nothing but a fatal alert, which is never sent.
    stream->handshake_output_.append(data, size);
  }
  *written_size = size;
  return 1;
}

void TlsStream::create_ssl() {
  ssl_.reset(SSL_new(ssl_context_));
  BIO* bio = BIO_new(get_bio_method());
  MINITX_CHECK_OPENSSL(ssl_ != nullptr && bio != nullptr);
  BIO_set_data(bio, this);
  SSL_set_bio(ssl_.get(), bio, bio);
}

Status TlsStream::describe_failure(std::string_view operation) {
  const std::string reason = take_openssl_error();
  if (SSL_get_verify_result(ssl_.get()) != X509_V_OK) {
    return {StatusCode::kPermissionDenied,
            "the server's certificate differs from the one in credentials_directory"};
  }
  if ((SSL_get_shutdown(ssl_.get()) & SSL_RECEIVED_SHUTDOWN) != 0) {
    return {StatusCode::kUnavailable, "TLS stream ended by the peer"};
  }
  return make_error(StatusCode::kUnavailable, "TLS {} failed: {}", operation, reason);
}

}  // namespace minitx

#include "runtime/tls_handshake.h"

namespace minitx {
namespace {

int verify_pinned_certificate(X509_STORE_CTX* store_context, void* pinned_certificate) {
  if (X509_cmp(X509_STORE_CTX_get0_cert(store_context), static_cast<X509*>(pinned_certificate)) ==
      0) {
    return 1;
  }
  X509_STORE_CTX_set_error(store_context, X509_V_ERR_CERT_UNTRUSTED);
  return 0;
}

}  // namespace

OpenSslPointer<SSL_CTX> create_ssl_context(const Credentials& credentials) {
  OpenSslPointer<SSL_CTX> context(SSL_CTX_new(TLS_method()));
  SSL_CTX* raw = context.get();
  MINITX_CHECK_OPENSSL(raw != nullptr && SSL_CTX_set_min_proto_version(raw, TLS1_3_VERSION) &&
                       SSL_CTX_set_max_proto_version(raw, TLS1_3_VERSION) &&
                       SSL_CTX_set_ciphersuites(raw, "TLS_AES_128_GCM_SHA256") &&
                       SSL_CTX_set1_groups_list(raw, "X25519") &&
                       SSL_CTX_set1_sigalgs_list(raw, "ECDSA+SHA256") &&
                       SSL_CTX_set_num_tickets(raw, 0));
  SSL_CTX_set_mode(raw, SSL_MODE_RELEASE_BUFFERS | SSL_MODE_NO_AUTO_CHAIN);
  SSL_CTX_clear_options(raw, SSL_OP_ENABLE_MIDDLEBOX_COMPAT);
  SSL_CTX_set_session_cache_mode(raw, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_keylog_callback(raw, TlsHandshake::capture_secret);
  SSL_CTX_set_cert_verify_callback(raw, verify_pinned_certificate, credentials.certificate.get());
  if (credentials.private_key != nullptr) {
    MINITX_CHECK_OPENSSL(SSL_CTX_use_certificate(raw, credentials.certificate.get()) &&
                         SSL_CTX_use_PrivateKey(raw, credentials.private_key.get()));
  }
  return context;
}

Status TlsHandshake::consume_input(ByteView input) {
  ERR_clear_error();
  if (ssl_ == nullptr) create_ssl();
  BIO* input_bio = SSL_get_rbio(ssl_.get());
  BIO* output_bio = SSL_get_wbio(ssl_.get());
  BIO_write(input_bio, input.data(), static_cast<int>(input.size()));
  const int result = SSL_do_handshake(ssl_.get());
  if (result != 1 && SSL_get_error(ssl_.get(), result) != SSL_ERROR_WANT_READ) {
    return describe_failure();
  }
  output_ += get_bio_contents(output_bio);
  BIO_reset(output_bio);
  if (result == 1) {
    is_finished_ = true;
    remaining_input_ = get_bio_contents(input_bio);
    ssl_.reset();
  }
  return {};
}

void TlsHandshake::create_ssl() {
  ssl_.reset(SSL_new(ssl_context_));
  MINITX_CHECK_OPENSSL(ssl_ != nullptr && SSL_set_app_data(ssl_.get(), this));
  SSL_set_bio(ssl_.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
  if (is_server_) {
    SSL_set_accept_state(ssl_.get());
  } else {
    SSL_set_verify(ssl_.get(), SSL_VERIFY_PEER, nullptr);
    SSL_set_connect_state(ssl_.get());
  }
}

Status TlsHandshake::describe_failure() {
  const std::string reason = take_openssl_error();
  if (SSL_get_verify_result(ssl_.get()) != X509_V_OK) {
    return {StatusCode::kPermissionDenied,
            "the server's certificate differs from the one in credentials_directory"};
  }
  return make_error(StatusCode::kUnavailable, "TLS handshake failed: {}", reason);
}

void TlsHandshake::capture_secret(const SSL* ssl, const char* line) {
  // The format is "<label> <client random> <secret>", the last two in hexadecimal.
  const std::string_view text = line;
  const bool is_server_secret = text.starts_with("SERVER_TRAFFIC_SECRET_0 ");
  if (!is_server_secret && !text.starts_with("CLIENT_TRAFFIC_SECRET_0 ")) return;
  auto* handshake = static_cast<TlsHandshake*>(SSL_get_app_data(ssl));
  TrafficSecret secret;
  size_t size = 0;
  MINITX_CHECK_OPENSSL(OPENSSL_hexstr2buf_ex(secret.data(), secret.size(), &size,
                                             line + text.rfind(' ') + 1, '\0') &&
                       size == secret.size());
  (is_server_secret == handshake->is_server_ ? handshake->send_key_ : handshake->receive_key_)
      .emplace(secret);
}

}  // namespace minitx

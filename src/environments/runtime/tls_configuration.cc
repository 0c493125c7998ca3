#include "runtime/tls_configuration.h"

#include <array>
#include <chrono>

namespace minitx {
namespace {

// The maximum that RFC 8446 allows.
constexpr std::chrono::seconds kTicketLifetime = std::chrono::days(7);
// A key name, an HMAC key and an AES key.
constexpr size_t kTicketKeyBytes = 16 + 32 + 32;
constexpr ByteView kTicketKeyLabel = "minitx ticket key v1";

int verify_pinned_certificate(X509_STORE_CTX* store_context, void* pinned_certificate) {
  if (X509_cmp(X509_STORE_CTX_get0_cert(store_context), static_cast<X509*>(pinned_certificate)) ==
      0) {
    return 1;
  }
  X509_STORE_CTX_set_error(store_context, X509_V_ERR_CERT_UNTRUSTED);
  return 0;
}

// A client keeps one ticket for all servers, so a resumed connection needs no new one.
SSL_TICKET_RETURN handle_decrypted_ticket(SSL* /*ssl*/, SSL_SESSION* /*session*/,
                                          const unsigned char* /*key_name*/,
                                          size_t /*key_name_size*/, SSL_TICKET_STATUS status,
                                          void* /*argument*/) {
  const bool is_valid = status == SSL_TICKET_SUCCESS || status == SSL_TICKET_SUCCESS_RENEW;
  return is_valid ? SSL_TICKET_RETURN_USE : SSL_TICKET_RETURN_IGNORE_RENEW;
}

void enable_tickets(SSL_CTX* context, ByteView cluster_token) {
  // The token is random, so one iteration is enough.
  std::array<unsigned char, kTicketKeyBytes> key;
  MINITX_CHECK_OPENSSL(
      PKCS5_PBKDF2_HMAC(cluster_token.data(), static_cast<int>(cluster_token.size()),
                        as_unsigned(kTicketKeyLabel.data()), kTicketKeyLabel.size(), 1,
                        EVP_sha256(), key.size(), key.data()) &&
      SSL_CTX_set_tlsext_ticket_keys(context, key.data(), key.size()) &&
      SSL_CTX_set_session_ticket_cb(context, nullptr, handle_decrypted_ticket, nullptr) &&
      SSL_CTX_set_num_tickets(context, 1));
  SSL_CTX_set_timeout(context, kTicketLifetime.count());
}

}  // namespace

OpenSslPointer<SSL_CTX> create_ssl_context(const Credentials& credentials,
                                           bool is_resumption_enabled) {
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
  SSL_CTX_set_session_cache_mode(raw, SSL_SESS_CACHE_CLIENT | SSL_SESS_CACHE_NO_INTERNAL);
  SSL_CTX_set_cert_verify_callback(raw, verify_pinned_certificate, credentials.certificate.get());
  // Forward secrecy for resumed connections too, whatever the system's openssl.cnf allows.
  SSL_CTX_clear_options(raw, SSL_OP_ALLOW_NO_DHE_KEX);
  if (credentials.private_key != nullptr) {
    MINITX_CHECK_OPENSSL(SSL_CTX_use_certificate(raw, credentials.certificate.get()) &&
                         SSL_CTX_use_PrivateKey(raw, credentials.private_key.get()));
    if (is_resumption_enabled) enable_tickets(raw, credentials.cluster_token);
  }
  return context;
}

}  // namespace minitx

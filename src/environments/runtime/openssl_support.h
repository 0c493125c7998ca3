// Ownership of OpenSSL objects, and checks of OpenSSL calls.
#pragma once

#include <openssl/err.h>
#include <openssl/ssl.h>

#include <memory>
#include <string>

#include "base/errors.h"
#include "minitx/types.h"

namespace minitx {

struct OpenSslDeleter {
  void operator()(BIO* object) const { BIO_free(object); }
  void operator()(EVP_PKEY* object) const { EVP_PKEY_free(object); }
  void operator()(SSL* object) const { SSL_free(object); }
  void operator()(SSL_CTX* object) const { SSL_CTX_free(object); }
  void operator()(SSL_SESSION* object) const { SSL_SESSION_free(object); }
  void operator()(X509* object) const { X509_free(object); }
};

template <typename T>
using OpenSslPointer = std::unique_ptr<T, OpenSslDeleter>;

inline unsigned char* as_unsigned(char* data) { return reinterpret_cast<unsigned char*>(data); }
inline const unsigned char* as_unsigned(const char* data) {
  return reinterpret_cast<const unsigned char*>(data);
}

// Returns the unread contents of a memory BIO.
inline ByteView get_bio_contents(BIO* bio) {
  char* data = nullptr;
  const size_t size = BIO_get_mem_data(bio, &data);
  return {data, size};
}

// Describes the first error of this thread, and clears all of them.
inline std::string take_openssl_error() {
  const char* reason = ERR_reason_error_string(ERR_get_error());
  ERR_clear_error();
  return reason == nullptr ? "unknown error" : reason;
}

}  // namespace minitx

// For calls that only a lack of memory or a broken installation can fail.
#define MINITX_CHECK_OPENSSL(condition) \
  MINITX_CHECK(condition, "OpenSSL: {}", ::minitx::take_openssl_error())

// OpenSSL's configuration for both sides of a connection; see docs/security.md.
#pragma once

#include "runtime/credentials.h"

namespace minitx {

// The connecting side accepts only credentials.certificate, which must outlive the result. With
// `is_resumption_enabled`, a server issues tickets that every server of its cluster accepts.
OpenSslPointer<SSL_CTX> create_ssl_context(const Credentials& credentials,
                                           bool is_resumption_enabled);

}  // namespace minitx

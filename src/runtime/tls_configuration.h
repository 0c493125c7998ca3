// OpenSSL's configuration for both sides of a connection; see docs/security.md.
#pragma once

#include "runtime/credentials.h"

namespace minitx {

// The connecting side accepts only the certificates of `set`, which must outlive the result, and a
// server presents the newest one that the other side has. With `is_resumption_enabled`, a server
// issues tickets that every server of its cluster accepts.
OpenSslPointer<SSL_CTX> create_ssl_context(const CredentialSet& set, bool is_resumption_enabled);

// Returns the server name with which the connecting side announces its generations.
std::string format_server_name(const CredentialSet& set);
// Returns nullptr if no generation has `certificate`.
const Credentials* find_generation(const CredentialSet& set, const X509* certificate);

}  // namespace minitx

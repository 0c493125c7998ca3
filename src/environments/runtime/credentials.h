// The TLS credentials of one cluster; see docs/security.md.
#pragma once

#include <string>

#include "env/network.h"
#include "minitx/status.h"
#include "runtime/openssl_support.h"

namespace minitx {

// The files of a credentials directory. Each is self-contained and secret.
inline constexpr char kClientCredentialFile[] = "client.pem";    // For client hosts.
inline constexpr char kClusterCredentialFile[] = "cluster.pem";  // For servers and administrators.

inline constexpr size_t kTokenBytes = 32;

// A server proves itself with the certificate's key, and the connecting side with a token.
struct Credentials {
  OpenSslPointer<X509> certificate;
  Bytes client_token;
  // These two fields are empty for Credential::kClient.
  OpenSslPointer<EVP_PKEY> private_key;
  Bytes cluster_token;
};

// Creates `directory` if it is missing, and both files in it with mode 0600. Fails with
// kFailedPrecondition if either exists.
Status generate_credentials(const std::string& directory);

std::string get_credential_path(const std::string& directory, Credential credential);

// Takes the same time wherever the tokens differ. An empty token equals no other.
bool is_same_token(ByteView token, ByteView expected_token);

// Reads only the file of `credential`.
StatusOr<Credentials> load_credentials(const std::string& directory, Credential credential);

// Returns the text of a file with a key, a token or a password. Fails if its group may write it, or
// if other users have any access.
StatusOr<std::string> read_secret_file(const std::string& path);

}  // namespace minitx

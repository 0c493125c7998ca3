// The TLS credentials of one cluster; see docs/security.md.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "env/network.h"
#include "minitx/status.h"
#include "runtime/openssl_support.h"

namespace minitx {

// The files of a credentials directory. Each is self-contained and secret.
inline constexpr char kReadOnlyCredentialFile[] = "read-only.pem";
inline constexpr char kClientCredentialFile[] = "client.pem";    // For client hosts.
inline constexpr char kClusterCredentialFile[] = "cluster.pem";  // For servers and administrators.

inline constexpr size_t kTokenBytes = 32;
// A rotation adds a second generation, and later retires the first.
inline constexpr size_t kMaxGenerationCount = 2;

// One generation. A server proves itself with the certificate's key, and the connecting side with a
// token. The secrets of a role above that of the file are empty.
struct Credentials {
  // Returns an empty view for Credential::kNone.
  ByteView get_token(Credential credential) const;
  // Returns what `token` proves. Takes the same time wherever it differs from the valid ones.
  Credential check_token(ByteView token) const;

  std::string generation_id;  // The first 16 hexadecimal digits of the certificate's SHA-256.
  OpenSslPointer<X509> certificate;
  Bytes read_only_token;  // A one-way function of `client_token`.
  Bytes client_token;
  Bytes cluster_token;
  OpenSslPointer<EVP_PKEY> private_key;
};

// The contents of one file, oldest first. Never empty.
using CredentialSet = std::vector<Credentials>;

Credentials generate_generation();
// Replaces the three files, keeping their owner and mode, or creates them with mode 0600.
// Precondition: `generations` has the cluster's secrets.
Status save_credentials(const std::string& directory, std::span<const Credentials> generations);
// Saves one new generation. Fails with kFailedPrecondition if a credential file exists.
Status generate_credentials(const std::string& directory);

// Precondition: credential != Credential::kNone.
std::string get_credential_path(const std::string& directory, Credential credential);
// Returns kReadOnly in place of kClient if this process can read only the former's file.
Credential select_credential(const std::string& directory, Credential credential);

// Reads only the file of `credential`.
StatusOr<CredentialSet> load_credentials(const std::string& directory, Credential credential);

// Returns the HMAC-SHA256 of `message`, which has kTokenBytes.
Bytes compute_hmac(ByteView key, ByteView message);
// Takes the same time wherever the tokens differ. An empty token equals no other.
bool is_same_token(ByteView token, ByteView expected_token);

// Returns the text of a file with a key, a token or a password. Fails if its group may write it, or
// if other users have any access.
StatusOr<std::string> read_secret_file(const std::string& path);

}  // namespace minitx

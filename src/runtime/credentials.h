// The TLS credentials of one cluster; see docs/security.md.
#pragma once

#include <string>

#include "minitx/status.h"

namespace minitx {

// The files of a credentials directory. Each is self-contained and secret.
inline constexpr char kClientCredentialFile[] = "client.pem";    // For client hosts.
inline constexpr char kClusterCredentialFile[] = "cluster.pem";  // For servers and administrators.

// Creates `directory` if it is missing, and both files in it with mode 0600. Fails with
// kFailedPrecondition if either exists.
Status generate_credentials(const std::string& directory);

}  // namespace minitx

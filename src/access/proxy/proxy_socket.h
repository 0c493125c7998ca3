// The Unix sockets at which the processes of one cluster find their host's proxy.
//
// The names are in the abstract namespace, so they need no configuration, vanish with the process,
// and belong to one network namespace. Any user can bind them, so a process checks the peer's user,
// and a proxy whose usual names are taken adds a random suffix, which processes find through
// sock_diag.
#pragma once

#include <sys/socket.h>

#include <optional>
#include <string>
#include <vector>

#include "base/file_descriptor.h"
#include "config/cluster_config.h"
#include "env/network.h"
#include "minitx/status.h"

namespace minitx {

struct ProxyListeners {
  FileDescriptor clients;              // The proxy assigns each client to a relay.
  std::vector<FileDescriptor> relays;  // A server connects to all of them.
};

// Fails with kFailedPrecondition if a trusted proxy is running. `owner_id` is for is_trusted_user.
StatusOr<ProxyListeners> create_proxy_listeners(ClusterId cluster_id, uid_t owner_id,
                                                size_t relay_count);

struct ProxySocket {
  FileDescriptor descriptor;  // Connected and non-blocking.
  ucred peer{};
};

// Returns the sockets of a trusted proxy, if there is one: one for a client, and one per relay for
// a server. Never blocks, and succeeds even if the proxy is stopped.
std::vector<ProxySocket> connect_to_proxy(ClusterId cluster_id, uid_t owner_id, bool is_server);

// Returns the other end of a connected Unix socket if is_trusted_user accepts its user.
std::optional<ucred> find_trusted_peer(const FileDescriptor& socket, uid_t owner_id);

// Returns the owner of the file of `credential`, or of cluster.toml without TLS. That user could
// already redirect the process to other servers.
uid_t find_trusted_owner(const ClusterConfig& config, Credential credential);

// Returns an empty string without TLS.
std::string find_credential_path(const ClusterConfig& config, Credential credential);

// Returns std::nullopt if no trusted proxy runs.
std::optional<pid_t> find_proxy_process_id(const ClusterConfig& config);

}  // namespace minitx

// The Unix sockets at which the processes of one cluster find their host's proxy.
//
// The names are in the abstract namespace, so they need no configuration, vanish with the process,
// and belong to one network namespace. Any user can bind them, so a process checks the peer's user.
#pragma once

#include <sys/socket.h>

#include <optional>
#include <string>

#include "config/cluster_config.h"
#include "env/network.h"
#include "minitx/status.h"
#include "runtime/file_descriptor.h"

namespace minitx {

// Such as "@minitx-proxy-00c0ffee00c0ffee" for clients, whom the proxy assigns to a relay. A server
// connects to every relay, at that name with the suffix "-0", "-1" and so on.
std::string get_proxy_socket_name(ClusterId cluster_id, std::optional<size_t> relay_index = {});

// Fails with kFailedPrecondition if another process listens there.
StatusOr<FileDescriptor> create_proxy_listener(const std::string& name);

struct ProxySocket {
  FileDescriptor descriptor;  // Connected and non-blocking.
  ucred peer{};
};

// Never blocks, and succeeds even if the proxy is stopped. Fails with kNotFound if no process
// listens, and with kPermissionDenied unless its user is root, this process's, or the owner of
// `credential_path`, which may be empty.
StatusOr<ProxySocket> connect_to_proxy(const std::string& name, const std::string& credential_path);

// Returns an empty string without TLS.
std::string find_credential_path(const ClusterConfig& config, Credential credential);

// Returns std::nullopt if no trusted proxy runs.
std::optional<pid_t> find_proxy_process_id(const ClusterConfig& config);

}  // namespace minitx

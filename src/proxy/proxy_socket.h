// The Unix socket at which the clients of one cluster find their host's proxy.
//
// The name is in the abstract namespace, so it needs no configuration, vanishes with the process,
// and belongs to one network namespace. Any user can bind it, so a client checks the peer's user.
#pragma once

#include <sys/socket.h>

#include <optional>
#include <string>

#include "config/cluster_config.h"
#include "minitx/status.h"
#include "runtime/file_descriptor.h"

namespace minitx {

// Such as "@minitx-proxy-00c0ffee00c0ffee".
std::string get_proxy_socket_name(ClusterId cluster_id);

// Fails with kFailedPrecondition if another process listens there.
StatusOr<FileDescriptor> create_proxy_listener(ClusterId cluster_id);

struct ProxySocket {
  FileDescriptor descriptor;  // Connected and non-blocking.
  ucred peer{};
};

// Never blocks, and succeeds even if the proxy is stopped. Fails with kNotFound if no process
// listens, and with kPermissionDenied unless its user is root, this process's, or the owner of the
// client credential file.
StatusOr<ProxySocket> connect_to_proxy(const ClusterConfig& config);

// Returns std::nullopt if connect_to_proxy fails.
std::optional<pid_t> find_proxy_process_id(const ClusterConfig& config);

// Returns the token with which a client proves itself to the proxy; empty without TLS.
StatusOr<Bytes> load_proxy_token(const ClusterConfig& config);

}  // namespace minitx

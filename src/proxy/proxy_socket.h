// The Unix sockets at which the clients of one cluster find their host's proxy.
//
// The names are in the abstract namespace, so they need no configuration, vanish with the process,
// and belong to one network namespace. Any user can bind one, so a client checks the peer's user.
#pragma once

#include <sys/socket.h>

#include <optional>
#include <string>

#include "config/cluster_config.h"
#include "minitx/status.h"
#include "runtime/file_descriptor.h"

namespace minitx {

// Each shard of a proxy is a thread with its own socket. The indexes start at 0 and have no gaps.
inline constexpr size_t kMaxProxyShardCount = 16;

// Such as "@minitx-proxy-00c0ffee00c0ffee-0".
std::string get_proxy_socket_name(ClusterId cluster_id, size_t shard_index);

// Fails with kFailedPrecondition if another process listens there.
StatusOr<FileDescriptor> create_proxy_listener(ClusterId cluster_id, size_t shard_index);

struct ProxySocket {
  FileDescriptor descriptor;  // Connected and non-blocking.
  ucred peer{};
};

// Never blocks, and succeeds even if the proxy is stopped. Fails with kNotFound if no process
// listens, and with kPermissionDenied unless its user is root, this process's, or the owner of the
// client credential file.
StatusOr<ProxySocket> connect_to_proxy(const ClusterConfig& config, size_t shard_index);

// Returns std::nullopt if connect_to_proxy fails.
std::optional<pid_t> find_proxy_process_id(const ClusterConfig& config);

// Returns the token with which a client proves itself to the proxy; empty without TLS.
StatusOr<Bytes> load_proxy_token(const ClusterConfig& config);

}  // namespace minitx

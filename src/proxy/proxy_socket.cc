#include "proxy/proxy_socket.h"

#include <sys/stat.h>
#include <sys/un.h>

#include "base/errors.h"
#include "config/files.h"
#include "runtime/address.h"
#include "runtime/credentials.h"

namespace minitx {
namespace {

SocketAddress make_abstract_address(const std::string& name) {
  SocketAddress address{.size =
                            static_cast<socklen_t>(offsetof(sockaddr_un, sun_path) + name.size())};
  auto& unix_address = reinterpret_cast<sockaddr_un&>(address.storage);
  unix_address.sun_family = AF_UNIX;
  name.copy(unix_address.sun_path + 1, name.size() - 1, 1);
  return address;
}

FileDescriptor create_unix_socket() {
  return FileDescriptor(socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
}

// Each of these users could already replace the certificate that the client trusts.
bool is_trusted_user(const std::string& credential_path, uid_t user_id) {
  struct stat file {};
  return user_id == 0 || user_id == geteuid() ||
         (stat(credential_path.c_str(), &file) == 0 && file.st_uid == user_id);
}

}  // namespace

std::string get_proxy_socket_name(ClusterId cluster_id, std::optional<size_t> relay_index) {
  return fmt::format("@minitx-proxy-{:016x}{}", cluster_id,
                     relay_index ? fmt::format("-{}", *relay_index) : "");
}

StatusOr<FileDescriptor> create_proxy_listener(const std::string& name) {
  const SocketAddress address = make_abstract_address(name);
  FileDescriptor descriptor = create_unix_socket();
  if (descriptor.is_open() && bind(descriptor.get(), address.get(), address.size) == 0 &&
      listen(descriptor.get(), UINT16_MAX) == 0) {
    return descriptor;
  }
  if (errno != EADDRINUSE) return make_system_error("listen on", name);
  return make_error(StatusCode::kFailedPrecondition,
                    "a proxy of this cluster is already running: socket={}", name);
}

StatusOr<ProxySocket> connect_to_proxy(const std::string& name,
                                       const std::string& credential_path) {
  const SocketAddress address = make_abstract_address(name);
  ProxySocket socket{create_unix_socket()};
  socklen_t size = sizeof(socket.peer);
  if (!socket.descriptor.is_open() ||
      connect(socket.descriptor.get(), address.get(), address.size) != 0 ||
      getsockopt(socket.descriptor.get(), SOL_SOCKET, SO_PEERCRED, &socket.peer, &size) != 0) {
    if (errno != ECONNREFUSED) return make_system_error("connect to", name);
    return make_error(StatusCode::kNotFound, "no proxy is running: socket={}", name);
  }
  if (is_trusted_user(credential_path, socket.peer.uid)) return socket;
  return make_error(StatusCode::kPermissionDenied,
                    "the proxy runs as an untrusted user: socket={} uid={}", name, socket.peer.uid);
}

std::optional<pid_t> find_proxy_process_id(const ClusterConfig& config) {
  const StatusOr<ProxySocket> socket = connect_to_proxy(
      get_proxy_socket_name(config.cluster_id), find_credential_path(config, Credential::kClient));
  // The pid is 0 if the proxy is in another pid namespace.
  if (!socket.ok() || socket->peer.pid == 0) return std::nullopt;
  return socket->peer.pid;
}

std::string find_credential_path(const ClusterConfig& config, Credential credential) {
  const std::string& directory = config.credentials_directory;
  return directory.empty() ? "" : get_credential_path(directory, credential);
}

}  // namespace minitx

#include "proxy/proxy_socket.h"

#include <linux/netlink.h>
#include <linux/sock_diag.h>
#include <linux/unix_diag.h>
#include <netinet/tcp.h>
#include <sys/un.h>

#include <random>
#include <set>

#include "base/errors.h"
#include "config/files.h"
#include "runtime/address.h"
#include "runtime/credentials.h"
#include "runtime/socket_owner.h"

namespace minitx {
namespace {

constexpr size_t kSuffixLength = 17;  // A period and 16 hexadecimal digits.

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

std::string get_usual_name(ClusterId cluster_id) {
  return fmt::format("@minitx-proxy-{:016x}", cluster_id);
}

std::string get_relay_name(const std::string& name, size_t relay_index) {
  return fmt::format("{}-{}", name, relay_index);
}

// Returns nothing unless a trusted user listens at `name`.
std::optional<ProxySocket> connect_to_name(const std::string& name, uid_t owner_id) {
  const SocketAddress address = make_abstract_address(name);
  FileDescriptor socket = create_unix_socket();
  if (connect(socket.get(), address.get(), address.size) != 0) return std::nullopt;
  const std::optional<ucred> peer = find_trusted_peer(socket, owner_id);
  if (!peer) return std::nullopt;
  return ProxySocket{std::move(socket), *peer};
}

std::vector<ProxySocket> connect_to_sockets(const std::string& name, uid_t owner_id,
                                            bool is_server) {
  std::vector<ProxySocket> sockets;
  do {
    auto socket =
        connect_to_name(is_server ? get_relay_name(name, sockets.size()) : name, owner_id);
    if (!socket) break;
    sockets.push_back(*std::move(socket));
  } while (is_server);
  return sockets;
}

// Returns the names of trusted listeners that consist of `usual_name` and a random suffix.
std::set<std::string> list_suffixed_names(const std::string& usual_name, uid_t owner_id) {
  std::set<std::string> names;
  const std::string prefix = '\0' + usual_name.substr(1) + ".";
  const unix_diag_req request{.sdiag_family = AF_UNIX,
                              .udiag_states = 1 << TCP_LISTEN,
                              .udiag_show = UDIAG_SHOW_NAME | UDIAG_SHOW_UID};
  const auto add_listener = [&](ByteView reply) {
    const ByteView attributes = reply.substr(std::min(reply.size(), sizeof(unix_diag_msg)));
    const ByteView name = find_netlink_attribute(attributes, UNIX_DIAG_NAME);
    const auto user_id = read_structure<uid_t>(find_netlink_attribute(attributes, UNIX_DIAG_UID));
    if (name.starts_with(prefix) && user_id && is_trusted_user(*user_id, owner_id)) {
      names.insert(usual_name + std::string(name.substr(usual_name.size(), kSuffixLength)));
    }
  };
  NetlinkSocket(NETLINK_SOCK_DIAG)
      .send_request(SOCK_DIAG_BY_FAMILY, NLM_F_DUMP, request, add_listener);
  return names;
}

Status make_running_error(const ProxySocket& socket) {
  return make_error(StatusCode::kFailedPrecondition,
                    "a proxy of this cluster is already running: pid={}", socket.peer.pid);
}

// Fails with kFailedPrecondition if a trusted process has the name, and with kUnavailable if
// another one has.
StatusOr<FileDescriptor> create_listener(const std::string& name, uid_t owner_id) {
  const SocketAddress address = make_abstract_address(name);
  FileDescriptor descriptor = create_unix_socket();
  if (descriptor.is_open() && bind(descriptor.get(), address.get(), address.size) == 0 &&
      listen(descriptor.get(), UINT16_MAX) == 0) {
    return descriptor;
  }
  if (errno != EADDRINUSE) return make_system_error("listen on", name);
  if (const auto socket = connect_to_name(name, owner_id)) return make_running_error(*socket);
  return make_error(StatusCode::kUnavailable, "another user has the name: socket={}", name);
}

StatusOr<ProxyListeners> create_listeners(const std::string& name, uid_t owner_id,
                                          size_t relay_count) {
  ProxyListeners listeners;
  listeners.relays.resize(relay_count);
  // In descending order, because a server takes the first missing name for the end of the list. The
  // name for clients comes last, so that it shows that the proxy is ready.
  for (size_t index = relay_count; index-- > 0;) {
    MINITX_ASSIGN_OR_RETURN(listeners.relays[index],
                            create_listener(get_relay_name(name, index), owner_id));
  }
  MINITX_ASSIGN_OR_RETURN(listeners.clients, create_listener(name, owner_id));
  return listeners;
}

}  // namespace

StatusOr<ProxyListeners> create_proxy_listeners(ClusterId cluster_id, uid_t owner_id,
                                                size_t relay_count) {
  if (const auto sockets = connect_to_proxy(cluster_id, owner_id, false); !sockets.empty()) {
    return make_running_error(sockets[0]);
  }
  const std::string name = get_usual_name(cluster_id);
  StatusOr<ProxyListeners> listeners = create_listeners(name, owner_id, relay_count);
  if (listeners.status().code() != StatusCode::kUnavailable) return listeners;
  std::random_device random;
  return create_listeners(fmt::format("{}.{:08x}{:08x}", name, random(), random()), owner_id,
                          relay_count);
}

std::vector<ProxySocket> connect_to_proxy(ClusterId cluster_id, uid_t owner_id, bool is_server) {
  const std::string usual_name = get_usual_name(cluster_id);
  std::vector<ProxySocket> sockets = connect_to_sockets(usual_name, owner_id, is_server);
  if (!sockets.empty()) return sockets;
  for (const std::string& name : list_suffixed_names(usual_name, owner_id)) {
    sockets = connect_to_sockets(name, owner_id, is_server);
    if (!sockets.empty()) break;
  }
  return sockets;
}

std::optional<ucred> find_trusted_peer(const FileDescriptor& socket, uid_t owner_id) {
  ucred peer{};
  socklen_t size = sizeof(peer);
  if (getsockopt(socket.get(), SOL_SOCKET, SO_PEERCRED, &peer, &size) != 0 ||
      !is_trusted_user(peer.uid, owner_id)) {
    return std::nullopt;
  }
  return peer;
}

uid_t find_trusted_owner(const ClusterConfig& config, Credential credential) {
  const std::string path = find_credential_path(config, credential);
  return path.empty() ? config.owner_id : find_file_owner(path);
}

std::optional<pid_t> find_proxy_process_id(const ClusterConfig& config) {
  const std::vector<ProxySocket> sockets =
      connect_to_proxy(config.cluster_id, find_trusted_owner(config, Credential::kClient), false);
  // The pid is 0 if the proxy is in another pid namespace.
  if (sockets.empty() || sockets[0].peer.pid == 0) return std::nullopt;
  return sockets[0].peer.pid;
}

std::string find_credential_path(const ClusterConfig& config, Credential credential) {
  const std::string& directory = config.credentials_directory;
  return directory.empty() ? "" : get_credential_path(directory, credential);
}

}  // namespace minitx

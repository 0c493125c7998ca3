#include "runtime/socket_owner.h"

#include <linux/inet_diag.h>
#include <linux/netlink.h>
#include <linux/sock_diag.h>
#include <netinet/in.h>
#include <netinet/tcp.h>

#include <algorithm>
#include <fstream>
#include <span>

namespace minitx {
namespace {

struct Endpoint {
  std::span<const uint32_t> host;
  uint16_t port;  // In network byte order.
};

Endpoint get_endpoint(const SocketAddress& address) {
  if (address.storage.ss_family == AF_INET) {
    const auto& ipv4 = reinterpret_cast<const sockaddr_in&>(address.storage);
    return {{&ipv4.sin_addr.s_addr, 1}, ipv4.sin_port};
  }
  const auto& ipv6 = reinterpret_cast<const sockaddr_in6&>(address.storage);
  return {ipv6.sin6_addr.s6_addr32, ipv6.sin6_port};
}

}  // namespace

bool may_be_unmapped(uid_t user_id) {
  constexpr uid_t kOverflowUserId = 65534;
  if (user_id != kOverflowUserId) return false;
  uint64_t ignored = 0;
  uint64_t mapped_count = 0;
  std::ifstream("/proc/self/uid_map") >> ignored >> ignored >> mapped_count;
  return mapped_count != UINT32_MAX;
}

bool is_trusted_user(uid_t user_id, uid_t owner_id) {
  return (user_id == 0 || user_id == owner_id || user_id == geteuid()) && !may_be_unmapped(user_id);
}

SocketOwnerResolver::SocketOwnerResolver() : netlink_(NETLINK_SOCK_DIAG) {}

std::optional<uid_t> SocketOwnerResolver::find_peer_user(int descriptor, bool is_accepted) {
  SocketAddress own{.size = sizeof(sockaddr_storage)};
  SocketAddress peer{.size = sizeof(sockaddr_storage)};
  if (getsockname(descriptor, reinterpret_cast<sockaddr*>(&own.storage), &own.size) != 0 ||
      getpeername(descriptor, reinterpret_cast<sockaddr*>(&peer.storage), &peer.size) != 0) {
    return std::nullopt;
  }
  // Without the connection, sock_diag returns a listener on the same port. Without an inode, older
  // kernels report user 0 whoever has created the socket.
  const std::optional<SocketEntry> entry = find_socket(peer, own);
  if (!entry) return std::nullopt;
  if (entry->state != TCP_LISTEN && (entry->inode != 0 || entry->user_id != 0)) {
    return entry->user_id;
  }
  const bool awaits_accept =
      entry->state == TCP_LISTEN || entry->state == TCP_SYN_RECV || entry->state == TCP_ESTABLISHED;
  if (is_accepted || !awaits_accept) return std::nullopt;
  const SocketAddress unspecified{.storage = {.ss_family = own.storage.ss_family}};
  const std::optional<SocketEntry> listener = find_socket(peer, unspecified);
  return listener ? std::optional(listener->user_id) : std::nullopt;
}

std::optional<SocketOwnerResolver::SocketEntry> SocketOwnerResolver::find_socket(
    const SocketAddress& local, const SocketAddress& remote) {
  const Endpoint source = get_endpoint(local);
  const Endpoint destination = get_endpoint(remote);
  inet_diag_req_v2 request{.sdiag_family = static_cast<uint8_t>(local.storage.ss_family),
                           .sdiag_protocol = IPPROTO_TCP,
                           .idiag_states = UINT32_MAX,
                           .id = {.idiag_sport = source.port,
                                  .idiag_dport = destination.port,
                                  .idiag_cookie = {INET_DIAG_NOCOOKIE, INET_DIAG_NOCOOKIE}}};
  std::ranges::copy(source.host, request.id.idiag_src);
  std::ranges::copy(destination.host, request.id.idiag_dst);
  std::optional<SocketEntry> entry;
  netlink_.send_request(SOCK_DIAG_BY_FAMILY, 0, request, [&](ByteView payload) {
    if (const auto reply = read_structure<inet_diag_msg>(payload)) {
      entry = SocketEntry{reply->idiag_state, reply->idiag_uid, reply->idiag_inode};
    }
  });
  return entry;
}

}  // namespace minitx

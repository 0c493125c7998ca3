#include "runtime/socket.h"

#include <linux/tcp.h>
#include <netdb.h>
#include <netinet/in.h>

#include <algorithm>
#include <array>

#include "base/errors.h"
#include "config/files.h"

namespace minitx {
namespace {

struct SocketOption {
  int level;
  int name;
  int value;
};

constexpr std::array<SocketOption, 6> kSocketOptions = {{
    {IPPROTO_TCP, TCP_NODELAY, 1},
    // Also on outgoing sockets, so that an ephemeral port never keeps a server from restarting.
    {SOL_SOCKET, SO_REUSEADDR, 1},
    // The protocol detects a silent peer much sooner. These free its socket after 60 s.
    {SOL_SOCKET, SO_KEEPALIVE, 1},
    {IPPROTO_TCP, TCP_KEEPIDLE, 30},
    {IPPROTO_TCP, TCP_KEEPINTVL, 10},
    {IPPROTO_TCP, TCP_USER_TIMEOUT, 60'000},
}};

constexpr std::array<SocketOption, 2> kLinkSocketOptions = {{
    {IPPROTO_TCP, TCP_NOTSENT_LOWAT, 128 << 10},
    {SOL_SOCKET, SO_REUSEPORT, 1},
}};

// The kernel lowers it to net.core.somaxconn.
constexpr int kListenBacklog = 65535;

StatusOr<FileDescriptor> create_socket(const SocketAddress& address, SocketUse use) {
  FileDescriptor descriptor(
      socket(address.storage.ss_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!descriptor.is_open()) return make_system_error("create", "a socket");
  const auto set_option = [&](const SocketOption& option) {
    return setsockopt(descriptor.get(), option.level, option.name, &option.value, sizeof(int)) == 0;
  };
  if (!std::ranges::all_of(kSocketOptions, set_option) ||
      (use == SocketUse::kLink && !std::ranges::all_of(kLinkSocketOptions, set_option))) {
    return make_system_error("set", "a socket option");
  }
  return descriptor;
}

// `get_name` is getsockname or getpeername.
std::string format_endpoint(int descriptor, int (*get_name)(int, sockaddr*, socklen_t*)) {
  SocketAddress address{.size = sizeof(sockaddr_storage)};
  std::array<char, NI_MAXHOST> host;
  std::array<char, NI_MAXSERV> port;
  if (get_name(descriptor, reinterpret_cast<sockaddr*>(&address.storage), &address.size) != 0 ||
      address.storage.ss_family == AF_UNIX ||
      getnameinfo(address.get(), address.size, host.data(), host.size(), port.data(), port.size(),
                  NI_NUMERICHOST | NI_NUMERICSERV) != 0) {
    return "unknown";
  }
  return join_address(host.data(), std::stoi(port.data()));
}

}  // namespace

StatusOr<FileDescriptor> create_listening_socket(const SocketAddress& address, SocketUse use) {
  auto descriptor = create_socket(address, use);
  if (descriptor.ok() && (bind(descriptor->get(), address.get(), address.size) != 0 ||
                          listen(descriptor->get(), kListenBacklog) != 0)) {
    return make_system_error("listen", "on the socket");
  }
  return descriptor;
}

StatusOr<FileDescriptor> create_connecting_socket(const SocketAddress& address, SocketUse use) {
  auto descriptor = create_socket(address, use);
  if (descriptor.ok() && connect(descriptor->get(), address.get(), address.size) != 0 &&
      errno != EINPROGRESS) {
    return make_system_error("connect", "the socket");
  }
  return descriptor;
}

Status finish_connect(int descriptor) {
  int error_number = 0;
  socklen_t size = sizeof(error_number);
  getsockopt(descriptor, SOL_SOCKET, SO_ERROR, &error_number, &size);
  // A socket connects to itself if its ephemeral port equals the port of a stopped local server.
  if (error_number == 0 &&
      format_endpoint(descriptor, getsockname) == get_peer_address(descriptor)) {
    error_number = ECONNREFUSED;
  }
  errno = error_number;
  return error_number == 0 ? Status() : make_system_error("connect", "the socket");
}

std::optional<Duration> find_min_round_trip_time(int descriptor) {
  tcp_info info{.tcpi_min_rtt = UINT32_MAX};
  socklen_t size = sizeof(info);
  getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &info, &size);
  if (info.tcpi_min_rtt == UINT32_MAX) return std::nullopt;
  return std::chrono::microseconds(info.tcpi_min_rtt);
}

std::string get_peer_address(int descriptor) { return format_endpoint(descriptor, getpeername); }

}  // namespace minitx

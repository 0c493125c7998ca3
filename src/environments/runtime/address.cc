#include "runtime/address.h"

#include <netdb.h>
#include <netinet/in.h>

#include <cstring>

#include "base/errors.h"

namespace minitx {
namespace {

StatusOr<SocketAddress> look_up_address(const HostAndPort& address, int flags) {
  const addrinfo hints{.ai_flags = flags | AI_NUMERICSERV, .ai_socktype = SOCK_STREAM};
  const char* host = address.host == "localhost" ? "127.0.0.1" : address.host.c_str();
  addrinfo* results = nullptr;
  if (const int error = getaddrinfo(host, std::to_string(address.port).c_str(), &hints, &results)) {
    return make_error(StatusCode::kUnavailable, "cannot resolve host={}: {}", address.host,
                      gai_strerror(error));
  }
  const addrinfo* chosen = results;
  while (chosen != nullptr && chosen->ai_family != AF_INET) chosen = chosen->ai_next;
  if (chosen == nullptr) chosen = results;
  SocketAddress socket_address{.size = chosen->ai_addrlen};
  std::memcpy(&socket_address.storage, chosen->ai_addr, chosen->ai_addrlen);
  freeaddrinfo(results);
  return socket_address;
}

}  // namespace

SocketAddress SocketAddress::copy_with_port(uint16_t port) const {
  static_assert(offsetof(sockaddr_in, sin_port) == offsetof(sockaddr_in6, sin6_port));
  SocketAddress copy = *this;
  reinterpret_cast<sockaddr_in&>(copy.storage).sin_port = htons(port);
  return copy;
}

bool is_loopback_address(std::string_view address) {
  const auto parsed_address = split_address(address);
  return parsed_address.ok() && is_loopback_host(parsed_address->host);
}

std::optional<SocketAddress> convert_numeric_address(const HostAndPort& address) {
  const auto socket_address = look_up_address(address, AI_NUMERICHOST);
  return socket_address.ok() ? std::optional(*socket_address) : std::nullopt;
}

StatusOr<SocketAddress> resolve_address(const HostAndPort& address) {
  return look_up_address(address, 0);
}

}  // namespace minitx

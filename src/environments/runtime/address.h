// Conversion of "host:port" addresses to socket addresses.
#pragma once

#include <sys/socket.h>

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "config/address.h"
#include "minitx/status.h"

namespace minitx {

// Returns true for "localhost", 127.0.0.0/8 and ::1. Never resolves a name. Returns false if
// `address` is malformed.
bool is_loopback_address(std::string_view address);

struct SocketAddress {
  sockaddr_storage storage{};
  socklen_t size = 0;

  const sockaddr* get() const { return reinterpret_cast<const sockaddr*>(&storage); }
  // Precondition: the family is AF_INET or AF_INET6.
  SocketAddress copy_with_port(uint16_t port) const;
};

// Never blocks. Returns std::nullopt unless the host is numeric or "localhost".
std::optional<SocketAddress> convert_numeric_address(const HostAndPort& address);

// Blocks while it resolves the host name. Prefers an IPv4 result.
StatusOr<SocketAddress> resolve_address(const HostAndPort& address);

}  // namespace minitx

// The "host:port" addresses of cluster.toml. Nothing here resolves a name.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "minitx/status.h"

namespace minitx {

struct HostAndPort {
  std::string host;  // A name, an IPv4 address, or an IPv6 address without brackets.
  uint16_t port = 0;
};

// Accepts "name:7000", "10.0.0.1:7000" and "[::1]:7000".
StatusOr<HostAndPort> split_address(std::string_view address);
std::string join_address(std::string_view host, uint16_t port);
// Precondition: split_address accepts `address`.
std::string get_address_host(std::string_view address);

Status validate_host(std::string_view host);
// True for "localhost", 127.0.0.0/8 and ::1.
bool is_loopback_host(std::string_view host);

}  // namespace minitx

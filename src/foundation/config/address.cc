#include "config/address.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <arpa/inet.h>

#include <algorithm>

#include "base/errors.h"

namespace minitx {

StatusOr<HostAndPort> split_address(std::string_view address) {
  const size_t separator = address.rfind(':');
  std::string_view host = address.substr(0, separator);
  const bool has_brackets = host.starts_with('[') && host.ends_with(']');
  if (has_brackets) host = host.substr(1, host.size() - 2);
  uint32_t port = 0;
  if (separator == std::string_view::npos || !validate_host(host).ok() ||
      has_brackets != (host.find(':') != std::string_view::npos) ||
      !absl::SimpleAtoi(std::string(address.substr(separator + 1)), &port) || port == 0 ||
      port > UINT16_MAX) {
    return make_error(StatusCode::kInvalidArgument,
                      "invalid address \"{}\": expected HOST:PORT or [IPV6]:PORT, with a port from "
                      "1 to 65535",
                      address);
  }
  return HostAndPort{std::string(host), static_cast<uint16_t>(port)};
}

std::string join_address(std::string_view host, uint16_t port) {
  return host.find(':') == std::string_view::npos ? fmt::format("{}:{}", host, port)
                                                  : fmt::format("[{}]:{}", host, port);
}

std::string get_address_host(std::string_view address) {
  const StatusOr<HostAndPort> parts = split_address(address);
  MINITX_CHECK(parts.ok(), "{}", parts.status().message());
  return parts->host;
}

Status validate_host(std::string_view host) {
  in6_addr ipv6_address{};
  const bool is_name = !host.empty() && std::all_of(host.begin(), host.end(), [](char character) {
    return absl::ascii_isalnum(character) || character == '.' || character == '-' ||
           character == '_';
  });
  if (is_name || inet_pton(AF_INET6, std::string(host).c_str(), &ipv6_address) == 1) return {};
  return make_error(StatusCode::kInvalidArgument,
                    "invalid host \"{}\": expected a host name or an IP address without a port",
                    host);
}

bool is_loopback_host(std::string_view host) {
  in_addr ipv4_address{};
  if (inet_pton(AF_INET, std::string(host).c_str(), &ipv4_address) == 1) {
    return ntohl(ipv4_address.s_addr) >> IN_CLASSA_NSHIFT == IN_LOOPBACKNET;
  }
  return host == "localhost" || host == "::1";
}

}  // namespace minitx

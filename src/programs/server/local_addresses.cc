#include "server/local_addresses.h"

#include <linux/rtnetlink.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <algorithm>
#include <cstring>
#include <fstream>
#include <numeric>
#include <random>

#include "base/errors.h"
#include "config/address.h"
#include "config/cluster_process.h"
#include "config/files.h"
#include "runtime/address.h"
#include "runtime/netlink.h"
#include "runtime/tcp_network.h"

namespace minitx {
namespace {

// Most well-known services use lower ports.
constexpr uint16_t kMinPort = 10'000;

// Returns a closed descriptor if the port is in use. Binds without SO_REUSEADDR, so any other
// socket on the port is a conflict.
StatusOr<FileDescriptor> bind_socket(const std::string& host, uint16_t port) {
  MINITX_ASSIGN_OR_RETURN(const SocketAddress address, resolve_address({host, port}));
  FileDescriptor socket(::socket(address.storage.ss_family, SOCK_STREAM | SOCK_CLOEXEC, 0));
  if (socket.is_open() && bind(socket.get(), address.get(), address.size) == 0) return socket;
  if (errno == EADDRINUSE) return FileDescriptor();
  return make_system_error("bind", join_address(host, port));
}

bool is_bound_on_any_address(uint16_t port) {
  const StatusOr<FileDescriptor> socket = bind_socket("0.0.0.0", port);
  return socket.ok() && !socket->is_open();
}

}  // namespace

// A successful bind would prove nothing with net.ipv4.ip_nonlocal_bind.
bool is_local_host(const std::string& host) {
  const StatusOr<SocketAddress> address = resolve_address({host, 0});
  if (!address.ok()) return false;
  const auto& ipv4 = reinterpret_cast<const sockaddr_in&>(address->storage);
  const auto& ipv6 = reinterpret_cast<const sockaddr_in6&>(address->storage);
  const bool is_ipv4 = address->storage.ss_family == AF_INET;
  const size_t size = is_ipv4 ? sizeof(in_addr) : sizeof(in6_addr);
  struct {
    rtmsg route;
    rtattr attribute;
    in6_addr destination;
  } request{{.rtm_family = static_cast<uint8_t>(address->storage.ss_family)},
            {static_cast<uint16_t>(RTA_LENGTH(size)), RTA_DST}};
  std::memcpy(&request.destination,
              is_ipv4 ? static_cast<const void*>(&ipv4.sin_addr) : &ipv6.sin6_addr, size);
  bool is_local = false;
  NetlinkSocket(NETLINK_ROUTE)
      .send_request(
          RTM_GETROUTE, 0, request,
          [&](ByteView reply) {
            const auto route = read_structure<rtmsg>(reply);
            is_local = route && route->rtm_type == RTN_LOCAL;
          },
          sizeof(rtmsg) + RTA_LENGTH(size));
  return is_local;
}

// With SO_REUSEADDR, the closed connections of a stopped server are no conflict.
bool has_listener(const std::string& address) {
  const StatusOr<SocketAddress> target = resolve_address(*split_address(address));
  if (!target.ok()) return false;
  const FileDescriptor probe(socket(target->storage.ss_family, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const int enabled = 1;
  setsockopt(probe.get(), SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof(enabled));
  return bind(probe.get(), target->get(), target->size) != 0 && errno == EADDRINUSE;
}

PortReservations::PortReservations(const ClusterConfig& config)
    : candidate_ports_(UINT16_MAX - kMinPort + 1) {
  raise_descriptor_limit();
  uint16_t first_ephemeral_port = 0;
  uint16_t last_ephemeral_port = 0;
  std::ifstream("/proc/sys/net/ipv4/ip_local_port_range") >> first_ephemeral_port >>
      last_ephemeral_port;
  std::iota(candidate_ports_.begin(), candidate_ports_.end(), kMinPort);
  for (const ClusterProcess& process : list_processes(config)) {
    std::erase(candidate_ports_, split_address(process.address)->port);
  }
  const auto ephemeral_ports = std::stable_partition(
      candidate_ports_.begin(), candidate_ports_.end(),
      [&](uint16_t port) { return port < first_ephemeral_port || port > last_ephemeral_port; });
  // A random start makes it unlikely that a new cluster takes the ports of a stopped one.
  const auto start_index =
      std::random_device()() % std::max<ptrdiff_t>(1, ephemeral_ports - candidate_ports_.begin());
  std::rotate(candidate_ports_.begin(), candidate_ports_.begin() + start_index, ephemeral_ports);
}

StatusOr<std::string> PortReservations::reserve_address(const std::string& host) {
  while (next_index_ < candidate_ports_.size()) {
    const uint16_t port = candidate_ports_[next_index_++];
    if (is_bound_on_any_address(port)) continue;
    MINITX_ASSIGN_OR_RETURN(FileDescriptor socket, bind_socket(host, port));
    if (!socket.is_open()) continue;
    // Set after bind, the option admits the server's socket, which has it too.
    const int enabled = 1;
    if (setsockopt(socket.get(), SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof(enabled)) != 0) {
      return make_system_error("reserve", join_address(host, port));
    }
    sockets_.push_back(std::move(socket));
    return join_address(host, port);
  }
  return make_error(StatusCode::kResourceExhausted, "host {} has no free port from {} to {}", host,
                    kMinPort, UINT16_MAX);
}

StatusOr<ClusterConfig> plan_loopback_cluster(PlacementOptions options, PortReservations& ports) {
  options.hosts = {{"127.0.0.1"}};
  return plan_cluster(options, std::vector(options.manager_count, options.hosts.front().name),
                      [&](const std::string& host) { return ports.reserve_address(host); });
}

}  // namespace minitx

#include "server/local_addresses.h"

#include <absl/cleanup/cleanup.h>
#include <ifaddrs.h>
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
  if (ipv4.sin_family == AF_INET &&
      ntohl(ipv4.sin_addr.s_addr) >> IN_CLASSA_NSHIFT == IN_LOOPBACKNET) {
    return true;
  }
  ifaddrs* interfaces = nullptr;
  if (getifaddrs(&interfaces) != 0) return false;
  const absl::Cleanup free_interfaces = [interfaces] { freeifaddrs(interfaces); };
  for (const ifaddrs* entry = interfaces; entry != nullptr; entry = entry->ifa_next) {
    if (entry->ifa_addr != nullptr && entry->ifa_addr->sa_family == address->storage.ss_family &&
        std::memcmp(entry->ifa_addr, address->get(), address->size) == 0) {
      return true;
    }
  }
  return false;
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

// The addresses and ports of this machine.
#pragma once

#include <string>
#include <vector>

#include "administration/placement.h"
#include "base/file_descriptor.h"
#include "config/cluster_config.h"
#include "minitx/status.h"

namespace minitx {

// True if `host` resolves to an address of this machine. Blocks while it resolves a name.
bool is_local_host(const std::string& host);
// Precondition: `address` is a valid address of this machine.
bool has_listener(const std::string& address);

// Finds free ports, preferring those outside the ephemeral range, which no outgoing connection can
// take while a server is down. Until this object is destroyed, a server can listen on a reserved
// port but no other PortReservations can reserve it.
class PortReservations {
 public:
  // Avoids the ports of `config`, whose processes may be down.
  explicit PortReservations(const ClusterConfig& config = {});

  // Returns "host:port".
  StatusOr<std::string> reserve_address(const std::string& host);

 private:
  std::vector<uint16_t> candidate_ports_;
  size_t next_index_ = 0;
  std::vector<FileDescriptor> sockets_;
};

// Places one manager and every replica on 127.0.0.1, whatever `options.hosts` says.
StatusOr<ClusterConfig> plan_loopback_cluster(PlacementOptions options, PortReservations& ports);

}  // namespace minitx

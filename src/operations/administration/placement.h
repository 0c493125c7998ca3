// Chooses the hosts, ports and directories of new processes.
#pragma once

#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "config/cluster_config.h"
#include "minitx/status.h"

namespace minitx {

struct Host {
  std::string name;
  std::string zone;  // May be empty.
};

// Accepts "HOST" and "HOST@ZONE".
StatusOr<Host> parse_host(std::string_view text);
// Accepts one "HOST", "HOST ZONE" or "HOST@ZONE" per line, blank lines and # comments. `path`
// locates errors.
StatusOr<std::vector<Host>> parse_host_list(std::string_view text, std::string_view path);

struct PlacementOptions {
  std::vector<Host> hosts;
  uint32_t node_count = 0;
  uint32_t replica_count = 3;
  // The manager count of a loopback cluster, whose managers would all fail with their one machine.
  uint32_t manager_count = 1;
  uint64_t node_size_bytes = uint64_t{64} << 20;
  // The parent of the data directories.
  std::string data_root;
};

inline constexpr uint16_t kDefaultBasePort = 7400;
inline constexpr size_t kDefaultManagerCount = 3;

// Returns an unused "host:port" address on the host.
using AddressAllocator = std::function<StatusOr<std::string>(const std::string& host)>;

// Counts up from `base_port`, or from the highest port that `config` uses on the host.
AddressAllocator create_sequential_allocator(const ClusterConfig& config, uint16_t base_port);
// A new host starts at the cluster's lowest port, from which the default proxy_port follows.
AddressAllocator create_sequential_allocator(const ClusterConfig& config);
// Skips the ports up to `max_port`, except on loopback hosts, whose ports are random.
AddressAllocator skip_ports(AddressAllocator allocate_address, uint16_t max_port);

// Appends nodes to `config`. A node's replicas get different hosts, unless all hosts are loopback
// addresses, and as many different zones as possible. Primaries and replicas go to the hosts that
// have the fewest.
Status place_nodes(const PlacementOptions& options, const AddressAllocator& allocate_address,
                   ClusterConfig& config);

// Returns at most `count` names. Takes the first host of each zone before a second host of any.
std::vector<std::string> choose_manager_hosts(const std::vector<Host>& hosts, size_t count);
// Appends a manager on each of `hosts` to `config`.
Status place_managers(const std::vector<std::string>& hosts, const std::string& data_root,
                      const AddressAllocator& allocate_address, ClusterConfig& config);

// Returns a configuration with a random cluster id and a manager on each of `manager_hosts`.
StatusOr<ClusterConfig> plan_cluster(const PlacementOptions& options,
                                     const std::vector<std::string>& manager_hosts,
                                     const AddressAllocator& allocate_address);

}  // namespace minitx

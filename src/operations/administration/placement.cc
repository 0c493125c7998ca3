#include "administration/placement.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <arpa/inet.h>

#include <algorithm>
#include <map>
#include <random>
#include <tuple>

#include "base/errors.h"
#include "config/address.h"
#include "config/cluster_file.h"
#include "config/cluster_process.h"
#include "config/files.h"
#include "config/names.h"

namespace minitx {
namespace {

struct HostLoad {
  size_t primary_count = 0;
  size_t replica_count = 0;
};

Status validate_options(const PlacementOptions& options, size_t existing_node_count) {
  MINITX_RETURN_IF_ERROR(validate_node_size(options.node_size_bytes));
  if (options.node_count == 0 || existing_node_count + options.node_count > kMaxNodeCount) {
    return make_error(StatusCode::kInvalidArgument, "invalid node_count={}: expected 1 to {}",
                      options.node_count, kMaxNodeCount - existing_node_count);
  }
  if (options.replica_count == 0 || options.replica_count > kMaxReplicaCount) {
    return make_error(StatusCode::kInvalidArgument, "invalid replica_count={}: expected 1 to {}",
                      options.replica_count, kMaxReplicaCount);
  }
  absl::flat_hash_set<std::string> names;
  bool is_loopback = !options.hosts.empty();
  for (const Host& host : options.hosts) {
    is_loopback &= is_loopback_host(host.name);
    if (!names.insert(absl::AsciiStrToLower(host.name)).second) {
      return make_error(StatusCode::kInvalidArgument, "host {} is listed twice", host.name);
    }
  }
  if (!is_loopback && options.hosts.size() < options.replica_count) {
    return make_error(StatusCode::kInvalidArgument,
                      "replica_count={} requires as many hosts, but host_count={}",
                      options.replica_count, options.hosts.size());
  }
  return {};
}

std::vector<HostLoad> get_host_loads(const std::vector<Host>& hosts, const ClusterConfig& config) {
  absl::flat_hash_map<std::string, HostLoad> loads_by_name;
  for (const NodeConfig& node : config.nodes) {
    ++loads_by_name[get_address_host(node.replicas.front().address)].primary_count;
    for (const ReplicaConfig& replica : node.replicas) {
      ++loads_by_name[get_address_host(replica.address)].replica_count;
    }
  }
  std::vector<HostLoad> loads;
  loads.reserve(hosts.size());
  for (const Host& host : hosts) loads.push_back(loads_by_name[host.name]);
  return loads;
}

// Gives zones with equal fold_name their first spelling, but keeps each that `config` already has.
void unify_zones(const ClusterConfig& config, std::vector<Host>& hosts) {
  absl::flat_hash_set<std::string> existing_zones;
  absl::flat_hash_map<std::string, std::string> spellings;
  for (const NodeConfig& node : config.nodes) {
    for (const ReplicaConfig& replica : node.replicas) {
      const auto [zone, is_new] = existing_zones.insert(normalize_name(replica.zone));
      if (is_new) spellings.emplace(fold_name(*zone), *zone);
    }
  }
  for (Host& host : hosts) {
    host.zone = normalize_name(host.zone);
    if (existing_zones.contains(host.zone)) continue;
    host.zone = spellings.emplace(fold_name(host.zone), host.zone).first->second;
  }
}

// Adds the index of the best host for a node's next replica to `chosen_indexes`. Among equal
// hosts, a follower gets the first that is more than `rotation` hosts after the primary's.
void choose_host(const std::vector<Host>& hosts, size_t rotation, std::vector<HostLoad>& loads,
                 std::vector<size_t>& chosen_indexes) {
  const bool is_primary = chosen_indexes.empty();
  auto get_cost = [&](size_t index) {
    size_t same_host_count = 0;
    size_t same_zone_count = 0;
    for (const size_t chosen_index : chosen_indexes) {
      same_host_count += chosen_index == index;
      same_zone_count += hosts[chosen_index].zone == hosts[index].zone;
    }
    const size_t first_index =
        is_primary ? 0 : (chosen_indexes.front() + rotation + 1) % hosts.size();
    const size_t distance = (index + hosts.size() - first_index) % hosts.size();
    return std::tuple(same_host_count, same_zone_count, is_primary ? loads[index].primary_count : 0,
                      loads[index].replica_count, distance);
  };
  size_t best_index = 0;
  for (size_t index = 1; index < hosts.size(); ++index) {
    if (get_cost(index) < get_cost(best_index)) best_index = index;
  }
  loads[best_index].primary_count += is_primary;
  ++loads[best_index].replica_count;
  chosen_indexes.push_back(best_index);
}

// Stricter than the cluster file, which 0.1.0 may have written with any host.
Status validate_server_host(const std::string& host) {
  MINITX_RETURN_IF_ERROR(validate_host(host));
  in_addr address{};
  const bool is_numeric = host.find_first_not_of("0123456789.") == std::string::npos;
  const bool is_ipv4 = inet_pton(AF_INET, host.c_str(), &address) == 1;
  if (is_numeric == is_ipv4 && host != "0.0.0.0" && host != "::") return {};
  return make_error(StatusCode::kInvalidArgument,
                    "invalid host \"{}\": expected the IP address of one machine", host);
}

StatusOr<Host> make_host(const std::string& name, const std::string& zone) {
  MINITX_RETURN_IF_ERROR(validate_name("host", name));
  MINITX_RETURN_IF_ERROR(validate_server_host(name));
  MINITX_RETURN_IF_ERROR(validate_name("zone", zone));
  return Host{name, zone};
}

}  // namespace

StatusOr<Host> parse_host(std::string_view text) {
  const std::pair<std::string, std::string> parts =
      absl::StrSplit(std::string(text), absl::MaxSplits('@', 1));
  return make_host(parts.first, parts.second);
}

StatusOr<std::vector<Host>> parse_host_list(std::string_view text, std::string_view path) {
  const std::vector<std::string> lines =
      absl::StrSplit(std::string(strip_byte_order_mark(text)), '\n');
  std::vector<Host> hosts;
  for (size_t index = 0; index < lines.size(); ++index) {
    std::vector<std::string> fields = absl::StrSplit(lines[index].substr(0, lines[index].find('#')),
                                                     absl::ByAnyChar(" \t\r@"), absl::SkipEmpty());
    if (fields.empty()) continue;
    fields.resize(std::max<size_t>(fields.size(), 2));
    const StatusOr<Host> host = fields.size() == 2 ? make_host(fields[0], fields[1])
                                                   : Status(StatusCode::kInvalidArgument,
                                                            "expected a host and an optional zone");
    if (!host.ok()) {
      return make_error(host.status().code(), "{}:{}: {}", path, index + 1,
                        host.status().message());
    }
    hosts.push_back(*host);
  }
  return hosts;
}

AddressAllocator create_sequential_allocator(const ClusterConfig& config, uint16_t base_port) {
  absl::flat_hash_map<std::string, uint32_t> next_ports;
  for (const ClusterProcess& process : list_processes(config)) {
    const StatusOr<HostAndPort> address = split_address(process.address);
    if (!address.ok()) continue;
    uint32_t& next_port = next_ports[address->host];
    next_port = std::max<uint32_t>(next_port, address->port + 1);
  }
  return [next_ports, base_port, proxy_port = config.settings.proxy_port](
             const std::string& host) mutable -> StatusOr<std::string> {
    uint32_t& next_port = next_ports.try_emplace(host, base_port).first->second;
    if (next_port == proxy_port) ++next_port;
    const uint32_t port = next_port++;
    if (port <= UINT16_MAX) return join_address(host, port);
    return make_error(StatusCode::kInvalidArgument, "host {} has no port left above base_port={}",
                      host, base_port);
  };
}

AddressAllocator create_sequential_allocator(const ClusterConfig& config) {
  uint16_t base_port = UINT16_MAX;
  for (const ClusterProcess& process : list_processes(config)) {
    base_port = std::min(base_port, split_address(process.address)->port);
  }
  return create_sequential_allocator(config, base_port);
}

AddressAllocator skip_ports(AddressAllocator allocate_address, uint16_t max_port) {
  return [allocate_address = std::move(allocate_address), max_port](const std::string& host) {
    while (true) {
      StatusOr<std::string> address = allocate_address(host);
      if (!address.ok() || is_loopback_host(host) || split_address(*address)->port > max_port) {
        return address;
      }
    }
  };
}

Status place_nodes(const PlacementOptions& options, const AddressAllocator& allocate_address,
                   ClusterConfig& config) {
  MINITX_RETURN_IF_ERROR(validate_options(options, config.nodes.size()));
  std::vector<Host> hosts = options.hosts;
  unify_zones(config, hosts);
  std::vector<Host> folded_hosts = hosts;
  for (Host& host : folded_hosts) host.zone = fold_name(host.zone);
  std::vector<HostLoad> loads = get_host_loads(hosts, config);
  std::vector<std::vector<size_t>> host_indexes(options.node_count);
  for (size_t round = 0; round < options.replica_count; ++round) {
    for (size_t index = 0; index < host_indexes.size(); ++index) {
      // The primaries of one host get different successors, which then share its failover.
      const size_t lap = (config.nodes.size() + index) / options.hosts.size();
      const size_t rotation = lap % std::max<size_t>(options.hosts.size() - 1, 1);
      choose_host(folded_hosts, rotation, loads, host_indexes[index]);
    }
  }
  for (const std::vector<size_t>& indexes : host_indexes) {
    NodeConfig node{.size_bytes = options.node_size_bytes};
    for (const size_t index : indexes) {
      const Host& host = hosts[index];
      MINITX_ASSIGN_OR_RETURN(std::string address, allocate_address(host.name));
      node.replicas.push_back({std::move(address),
                               fmt::format("{}/node-{}-{}", options.data_root, config.nodes.size(),
                                           node.replicas.size()),
                               host.zone});
    }
    config.nodes.push_back(std::move(node));
  }
  return {};
}

std::vector<std::string> choose_manager_hosts(const std::vector<Host>& hosts, size_t count) {
  absl::flat_hash_map<std::string, size_t> counts_by_zone;
  std::multimap<size_t, std::string> names_by_rank;
  for (const Host& host : hosts) {
    names_by_rank.emplace(counts_by_zone[fold_name(host.zone)]++, host.name);
  }
  std::vector<std::string> names;
  for (const auto& [rank, name] : names_by_rank) {
    if (names.size() < count) names.push_back(name);
  }
  return names;
}

Status place_managers(const std::vector<std::string>& hosts, const std::string& data_root,
                      const AddressAllocator& allocate_address, ClusterConfig& config) {
  for (const std::string& host : hosts) {
    MINITX_RETURN_IF_ERROR(validate_server_host(host));
    const bool has_manager = std::ranges::any_of(config.managers, [&](const ManagerConfig& other) {
      return get_address_host(other.address) == host;
    });
    if (has_manager && !is_loopback_host(host)) {
      return make_error(StatusCode::kInvalidArgument, "host {} already has a manager", host);
    }
    MINITX_ASSIGN_OR_RETURN(std::string address, allocate_address(host));
    config.managers.push_back(
        {std::move(address), fmt::format("{}/manager-{}", data_root, config.managers.size())});
  }
  return {};
}

StatusOr<ClusterConfig> plan_cluster(const PlacementOptions& options,
                                     const std::vector<std::string>& manager_hosts,
                                     const AddressAllocator& allocate_address) {
  std::random_device entropy;
  ClusterConfig config{.cluster_id = std::uniform_int_distribution<ClusterId>(1)(entropy)};
  MINITX_RETURN_IF_ERROR(
      place_managers(manager_hosts, options.data_root, allocate_address, config));
  MINITX_RETURN_IF_ERROR(place_nodes(options, allocate_address, config));
  return config;
}

}  // namespace minitx

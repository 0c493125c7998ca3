#include "config/server_names.h"

#include <map>
#include <set>

#include "base/errors.h"
#include "config/address.h"
#include "config/cluster_process.h"
#include "config/names.h"

namespace minitx {

StatusOr<std::vector<std::string>> resolve_server_names(const ClusterConfig& config,
                                                        std::span<const std::string> names) {
  std::map<std::string, std::set<std::string>> zones_by_host;
  for (const NodeConfig& node : config.nodes) {
    for (const ReplicaConfig& replica : node.replicas) {
      zones_by_host[get_address_host(replica.address)].insert(normalize_name(replica.zone));
    }
  }
  const std::vector<ClusterProcess> processes = list_processes(config);
  std::set<std::string> addresses;
  for (const std::string& name : names) {
    const std::string zone = normalize_name(name);
    bool is_known = false;
    for (const ClusterProcess& process : processes) {
      const std::string host = get_address_host(process.address);
      const bool is_in_zone =
          process.is_manager()
              ? zones_by_host[host] == std::set{zone}
              : normalize_name(config.nodes[*process.node_id].replicas[process.index].zone) == zone;
      if (zone.empty() || (name != process.address && name != host && !is_in_zone)) continue;
      addresses.insert(process.address);
      is_known = true;
    }
    if (is_known) continue;
    return make_error(StatusCode::kInvalidArgument,
                      "the cluster has no such host, zone or address: name={}", name);
  }
  return std::vector<std::string>(addresses.begin(), addresses.end());
}

}  // namespace minitx

#include "config/cluster_process.h"

#include <fmt/core.h>

#include <algorithm>

#include "config/address.h"

namespace minitx {

std::string ClusterProcess::get_name() const {
  return is_manager() ? fmt::format("manager {} ({})", index, address)
                      : fmt::format("node {} replica {} ({})", *node_id, index, address);
}

std::vector<ClusterProcess> list_processes(const ClusterConfig& config) {
  std::vector<ClusterProcess> processes;
  for (size_t index = 0; index < config.managers.size(); ++index) {
    const ManagerConfig& manager = config.managers[index];
    processes.push_back(
        {std::nullopt, index, manager.address, manager.data_directory, config.cluster_id});
  }
  for (NodeId node_id = 0; node_id < config.nodes.size(); ++node_id) {
    const std::vector<ReplicaConfig>& replicas = config.nodes[node_id].replicas;
    for (size_t index = 0; index < replicas.size(); ++index) {
      processes.push_back({node_id, index, replicas[index].address, replicas[index].data_directory,
                           config.cluster_id});
    }
  }
  return processes;
}

uint16_t get_proxy_port(const ClusterConfig& config) {
  if (config.settings.proxy_port) return *config.settings.proxy_port;
  uint16_t lowest_port = UINT16_MAX;
  const auto include_address = [&](const std::string& text) {
    if (const auto address = split_address(text); address.ok()) {
      lowest_port = std::min(lowest_port, address->port);
    }
  };
  for (const ClusterProcess& process : list_processes(config)) include_address(process.address);
  // A manager's port rises with each move, and the running proxies keep theirs.
  for (const ManagerConfig& manager : config.managers) {
    std::ranges::for_each(manager.former_addresses, include_address);
  }
  return lowest_port - 1;
}

}  // namespace minitx

// The managers and replicas of a cluster, as one list.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "config/cluster_config.h"

namespace minitx {

struct ClusterProcess {
  // Empty for a manager.
  std::optional<NodeId> node_id;
  // Among the managers, or among the node's replicas.
  size_t index = 0;
  std::string address;
  std::string data_directory;
  ClusterId cluster_id = 0;

  bool is_manager() const { return !node_id.has_value(); }
  // Such as "manager 0 (10.0.0.1:7400)" or "node 3 replica 1 (10.0.0.2:7401)".
  std::string get_name() const;
};

// Returns the managers, then the replicas in node order.
std::vector<ClusterProcess> list_processes(const ClusterConfig& config);

// Returns the port at which the proxy of each server host accepts the links of other hosts.
uint16_t get_proxy_port(const ClusterConfig& config);

}  // namespace minitx

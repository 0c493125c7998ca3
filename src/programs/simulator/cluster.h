// The servers of a simulation. It records their impairments in the history.
#pragma once

#include <memory>
#include <set>
#include <span>
#include <vector>

#include "simulator/proxy_host.h"
#include "simulator/server_hosts.h"

namespace minitx::simulator {

class SimulatedCluster {
 public:
  using ReplicaHosts = std::vector<std::unique_ptr<ReplicaHost>>;
  using ManagerHosts = std::vector<std::unique_ptr<ManagerHost>>;

  using DirectoryInitializer = absl::FunctionRef<void(ReplicaHost&)>;

  // Sets state.config, formats or otherwise fills each replica's directory, and starts every
  // server.
  explicit SimulatedCluster(
      SimulationState& state, DirectoryInitializer initialize_directory = [](ReplicaHost& host) {
        host.format_directory();
      });
  ~SimulatedCluster();

  ReplicaHosts& get_replicas(NodeId node_id) { return nodes_[node_id].replicas; }
  ManagerHosts& get_managers() { return managers_; }
  SharedStore& get_shared_store() { return shared_store_; }
  const std::vector<std::unique_ptr<ProxyHost>>& get_proxies() const { return proxies_; }
  // The replicas and the managers.
  const std::vector<Host*>& get_hosts() const { return hosts_; }
  // Returns a replica that believes it is the serving primary, or nullptr.
  ReplicaHost* find_primary(NodeId node_id) const;

  // Copies the managers' state to their old_disk, and to the shared store's old_state.
  void save_manager_state();
  // Call after each change of a host's active_fault_count.
  void update_impairments();
  // Returns whether a manager leads, and every node has a primary and only healthy replicas.
  bool is_healthy() const;
  std::string describe_replicas() const;

  // These functions return what is not yet true of an idle cluster.
  Status check_health() const;
  Status check_membership() const;
  Status check_tables_drained(std::span<const char* const> statistic_names) const;
  Status check_replicas_identical() const;

 private:
  struct Node {
    ReplicaHosts replicas;
    // In the history; null while the node is not impaired.
    Impairment* impairment = nullptr;
    WorldTime last_impaired_time{0};
    std::set<size_t> crashed_replica_indexes;
  };

  void start_proxies();
  // In a scenario with proxies, hosts with consecutive indexes get different machines.
  void add_server(Host& host, size_t machine_index);
  void add_node(NodeId node_id, DirectoryInitializer initialize_directory);
  bool is_node_healthy(NodeId node_id) const;
  void update_impairment(NodeId node_id);
  void record_crash(NodeId node_id, size_t replica_index);
  void poll_impairments();

  SimulationState& state_;
  SharedStore shared_store_;
  std::vector<Node> nodes_;
  ManagerHosts managers_;
  std::vector<std::unique_ptr<ProxyHost>> proxies_;
  std::vector<Host*> hosts_;
};

}  // namespace minitx::simulator

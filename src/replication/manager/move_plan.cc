#include "manager/move_plan.h"

#include <algorithm>
#include <numeric>
#include <set>

#include "config/address.h"
#include "config/agent_directory.h"

namespace minitx {
namespace {

// In units of one average node. Moves with less gain would follow the noise of the request rates.
constexpr double kMinImbalance = 0.25;
// A destination keeps this part of its memory available.
constexpr uint64_t kMemoryReserveDivisor = 10;
// A replica needs disk space for two checkpoints, and for its log.
constexpr uint64_t kDiskReserveBytes = uint64_t{256} << 20;

std::string get_primary_host(const NodeStatus& node) {
  const auto primary = std::ranges::find_if(node.replicas, &ReplicaStatus::is_serving);
  if (primary == node.replicas.end()) return "";
  return get_address_host(node.config.replicas[primary - node.replicas.begin()].address);
}

}  // namespace

uint64_t estimate_replica_bytes(const NodeStatus& node) {
  uint64_t max_bytes = 0;
  for (const ReplicaStatus& replica : node.replicas) {
    max_bytes = std::max(max_bytes, get_statistic(replica, "checkpoint_stored_bytes") +
                                        get_statistic(replica, "replay_log_bytes"));
  }
  return std::min(max_bytes, node.config.size_bytes);
}

MovePlan::MovePlan(const ClusterStatus& status) : status_(status) {
  for (const HostOffer& offer : status.hosts) {
    hosts_[offer.host].offer = &offer;
    mean_memory_bytes_ += static_cast<double>(offer.memory_bytes) / status.hosts.size();
  }
  for (const NodeStatus& node : status.nodes) {
    NodePlacement& placement = nodes_.emplace_back();
    placement.size_bytes = static_cast<double>(node.config.size_bytes);
    placement.replica_bytes = estimate_replica_bytes(node);
    mean_size_bytes_ += placement.size_bytes / status.nodes.size();
    for (const ReplicaConfig& replica : node.config.replicas) {
      placement.replicas.push_back({&hosts_[get_address_host(replica.address)], replica.zone});
    }
  }
  for (const auto& [move, learner] : status.moves) {
    HostLoad& host = hosts_[get_address_host(move.destination.address)];
    nodes_[move.node_id].replicas[move.replica_index] = {&host, move.destination.zone, true};
    host.incoming_bytes += nodes_[move.node_id].replica_bytes;
  }
  update_host_loads();
}

void MovePlan::update_host_loads() {
  for (auto& [name, host] : hosts_) host.size_bytes = host.primary_load = 0;
  for (const NodePlacement& node : nodes_) {
    node.replicas.front().host->primary_load += node.load;
    for (const ReplicaLocation& replica : node.replicas) replica.host->size_bytes += node.size_bytes;
  }
}

bool MovePlan::can_move(const NodePlacement& node, size_t replica_index, const HostLoad& host) {
  if (host.offer == nullptr) return false;
  if (std::ranges::count(node.replicas, &host, &ReplicaLocation::host) != 0) return false;
  const auto count_in_zone = [&](std::string_view zone) {
    return std::ranges::count(node.replicas, zone, &ReplicaLocation::zone);
  };
  const HostOffer& offer = *host.offer;
  const std::string_view old_zone = node.replicas[replica_index].zone;
  if (offer.zone != old_zone && count_in_zone(offer.zone) >= count_in_zone(old_zone)) return false;
  const uint64_t byte_count = host.incoming_bytes + node.replica_bytes;
  return offer.available_memory_bytes >= byte_count + offer.memory_bytes / kMemoryReserveDivisor &&
         offer.available_disk_bytes >= 2 * byte_count + kDiskReserveBytes;
}

double MovePlan::compute_gain(const NodePlacement& node, size_t replica_index,
                              const HostLoad& host) const {
  const HostLoad& source = *node.replicas[replica_index].host;
  const auto get_memory_share = [&](const HostLoad& load, double added_bytes) {
    const double capacity = load.offer != nullptr ? load.offer->memory_bytes / mean_memory_bytes_ : 1;
    return (load.size_bytes + added_bytes) / mean_size_bytes_ / capacity;
  };
  const double memory_imbalance =
      get_memory_share(source, -node.size_bytes / 2) - get_memory_share(host, node.size_bytes / 2);
  const double load_imbalance =
      replica_index == 0 ? source.primary_load - host.primary_load - node.load : 0;
  return node.size_bytes / mean_size_bytes_ * memory_imbalance + node.load * load_imbalance;
}

void MovePlan::add_move(NodeId node_id, size_t replica_index, HostLoad& host) {
  moves_.push_back({node_id, replica_index,
                    status_.nodes[node_id].config.replicas[replica_index].address,
                    host.offer->host});
  nodes_[node_id].replicas[replica_index] = {&host, host.offer->zone, true};
  host.incoming_bytes += nodes_[node_id].replica_bytes;
  update_host_loads();
}

bool MovePlan::evacuate_replica(NodeId node_id, size_t replica_index) {
  const NodePlacement& node = nodes_[node_id];
  const auto get_cost = [&](const HostLoad& host) {
    return std::pair(host.avoidance_count, -compute_gain(node, replica_index, host));
  };
  HostLoad* best_host = nullptr;
  for (auto& [name, host] : hosts_) {
    if (!can_move(node, replica_index, host)) continue;
    if (best_host == nullptr || get_cost(host) < get_cost(*best_host)) best_host = &host;
  }
  if (best_host != nullptr) add_move(node_id, replica_index, *best_host);
  return best_host != nullptr;
}

void MovePlan::balance_hosts(std::span<const double> request_rates) {
  // Half of a primary's load is constant, because the load of an idle node may rise.
  const double mean_rate = std::reduce(request_rates.begin(), request_rates.end()) / nodes_.size();
  for (NodeId node_id = 0; node_id < nodes_.size() && mean_rate > 0; ++node_id) {
    nodes_[node_id].load = (1 + request_rates[node_id] / mean_rate) / 2;
  }
  update_host_loads();
  while (true) {
    struct {
      double gain = kMinImbalance;
      NodeId node_id = 0;
      size_t replica_index = 0;
      HostLoad* host = nullptr;
    } best;
    for (NodeId node_id = 0; node_id < nodes_.size(); ++node_id) {
      const NodePlacement& node = nodes_[node_id];
      for (size_t index = 0; index < node.replicas.size() && node.replicas.size() > 1; ++index) {
        if (node.replicas[index].is_moved) continue;
        for (auto& [name, host] : hosts_) {
          const double gain = compute_gain(node, index, host);
          if (gain > best.gain && can_move(node, index, host)) best = {gain, node_id, index, &host};
        }
      }
    }
    if (best.host == nullptr) return;
    add_move(best.node_id, best.replica_index, *best.host);
  }
}

std::vector<MoveReplica> select_startable_moves(std::span<const PlannedMove> moves,
                                                const ClusterStatus& status) {
  std::set<NodeId> busy_node_ids;
  std::set<std::string> sending_hosts;
  std::set<std::string> receiving_hosts;
  for (const auto& [move, learner] : status.moves) {
    busy_node_ids.insert(move.node_id);
    sending_hosts.insert(get_primary_host(status.nodes[move.node_id]));
    receiving_hosts.insert(get_address_host(move.destination.address));
  }
  std::vector<MoveReplica> requests;
  for (const PlannedMove& move : moves) {
    const NodeStatus& node = status.nodes[move.node_id];
    const auto offer = std::ranges::find(status.hosts, move.destination_host, &HostOffer::host);
    // The moves of one node keep their order, in which each respects the hosts and the zones.
    if (!busy_node_ids.insert(move.node_id).second || !node.is_available ||
        offer == status.hosts.end() || offer->port == 0 || receiving_hosts.contains(offer->host) ||
        !sending_hosts.insert(get_primary_host(node)).second) {
      continue;
    }
    receiving_hosts.insert(offer->host);
    requests.push_back({move.node_id,
                        move.source_address,
                        {join_address(offer->host, offer->port),
                         make_agent_directory(offer->data_root, move.node_id, offer->port),
                         offer->zone}});
  }
  return requests;
}

}  // namespace minitx

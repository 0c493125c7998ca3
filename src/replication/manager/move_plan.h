// Chooses the destinations of moves among the hosts that run an agent. Rebuilds, `minitx drain` and
// `minitx rebalance` share these rules; see docs/moves.md.
#pragma once

#include <map>
#include <span>
#include <string>
#include <vector>

#include "control/administration_messages.h"

namespace minitx {

struct PlannedMove {
  NodeId node_id = 0;
  size_t replica_index = 0;
  std::string source_address;
  std::string destination_host;
};

// Explains a failure of MovePlan::evacuate_replica.
inline constexpr char kNoDestinationReason[] = "no host with an agent has room for the replica in a suitable zone";

// Returns the bytes that a replica of the node needs, which are few if most of it is unwritten.
uint64_t estimate_replica_bytes(const NodeStatus& node);

// The placement that results from the running moves and the planned ones.
class MovePlan {
 public:
  // `status` must outlive the plan.
  explicit MovePlan(const ClusterStatus& status);

  const std::vector<PlannedMove>& get_moves() const { return moves_; }
  // Makes the host a worse destination than every host with fewer calls.
  void avoid_host(const std::string& host) { ++hosts_[host].avoidance_count; }
  // Moves the replica to the least loaded host that can take it. Returns false if there is none.
  bool evacuate_replica(NodeId node_id, size_t replica_index);
  // Adds the moves that even out the hosts' shares of memory and of the primaries' load.
  // `request_rates` is indexed by node id.
  void balance_hosts(std::span<const double> request_rates);

 private:
  struct HostLoad {
    // Null if the host has no agent.
    const HostOffer* offer = nullptr;
    // The sum of the sizes of its replicas' nodes.
    double size_bytes = 0;
    // The sum of the loads of the nodes whose first replica it has.
    double primary_load = 0;
    // Of the moves to the host, which its offer does not reflect yet.
    uint64_t incoming_bytes = 0;
    size_t avoidance_count = 0;
  };
  struct ReplicaLocation {
    HostLoad* host;
    std::string_view zone;
    bool is_moved = false;
  };
  struct NodePlacement {
    std::vector<ReplicaLocation> replicas;
    double size_bytes = 0;
    uint64_t replica_bytes = 0;
    // The mean over the nodes is 1.
    double load = 1;
  };

  static bool can_move(const NodePlacement& node, size_t replica_index, const HostLoad& host);
  // Returns by how much the move would lower the sum of the hosts' squared utilizations.
  double compute_gain(const NodePlacement& node, size_t replica_index, const HostLoad& host) const;
  void update_host_loads();
  void add_move(NodeId node_id, size_t replica_index, HostLoad& host);

  const ClusterStatus& status_;
  std::map<std::string, HostLoad> hosts_;
  std::vector<NodePlacement> nodes_;
  double mean_size_bytes_ = 0;
  double mean_memory_bytes_ = 0;
  std::vector<PlannedMove> moves_;
};

// Returns the requests for those of `moves` that can start now. A node has one move at a time, and
// a host receives one copy and sends one copy at a time.
std::vector<MoveReplica> select_startable_moves(std::span<const PlannedMove> moves,
                                                const ClusterStatus& status);

}  // namespace minitx

// A TestCluster whose replicas move through learners.
#pragma once

#include "control/replica_moves.h"
#include "unit/replica/test_cluster.h"

namespace minitx {

enum class MoveStep : uint8_t { kStarted, kPaired, kSwapped, kEnded };

class MoveCluster : public TestCluster {
 protected:
  // Starts the move of a replica of node 0, and returns the destination, which does not run yet.
  TestMachine& request_move(size_t index, const std::string& address = "new:1") {
    const Status status = execute_request(MoveReplica{0, get_replica(index).address, {address}});
    EXPECT_TRUE(status.ok()) << status.message();
    return add_machine(address, 0);
  }

  // Returns an empty status while no manager leads.
  ClusterStatus get_cluster_status() {
    const Manager* manager = get_leading_manager().manager.get();
    return manager != nullptr && manager->is_leader() ? manager->get_cluster_status()
                                                      : ClusterStatus{};
  }

  // Waits until the leader has stored `step` of the only move, or a later one.
  void wait_for_step(MoveStep step) {
    wait_until([&] {
      const ClusterStatus status = get_cluster_status();
      if (status.moves.empty()) return !status.nodes.empty();
      const ReplicaMove& move = status.moves.front().move;
      const bool is_swapped =
          status.nodes[move.node_id].config.replicas[move.replica_index].address ==
          move.destination.address;
      return step <= (is_swapped       ? MoveStep::kSwapped
                      : move.is_paired ? MoveStep::kPaired
                                       : MoveStep::kStarted);
    });
  }
};

}  // namespace minitx

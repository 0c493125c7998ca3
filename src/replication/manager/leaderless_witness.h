// Keeps a ServerWitness with a manager's copy of the state while that manager has no leader.
#pragma once

#include "control/server_witness.h"
#include "manager/cluster_state.h"
#include "manager/replicated_state_store.h"

namespace minitx {

class LeaderlessWitness {
 public:
  // The references must outlive the witness.
  LeaderlessWitness(ClusterId cluster_id, std::string address, ReplicatedStateStore& store,
                    Scheduler& scheduler, Network& network);

 private:
  void check_leader();
  void load_state();

  const ClusterId cluster_id_;
  ReplicatedStateStore& store_;
  // Valid while is_started_. Only a leader changes the copy.
  ClusterState state_;
  bool is_started_ = false;
  ServerWitness witness_;
  Timer timer_;
};

}  // namespace minitx

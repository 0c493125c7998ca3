// No peer tells a leader of its replacement if only the replicas have approved that. It therefore
// asks the replicas that do not connect to it, and adopts a membership that lists it as a former
// manager.
#pragma once

#include <deque>

#include "manager/replica_directory.h"

namespace minitx {

class ReplacementDetector {
 public:
  // The references must outlive the detector.
  ReplacementDetector(ClusterId cluster_id, std::string address, const ManagerOptions& options,
                      Scheduler& scheduler, Network& network, StateKeeper& keeper,
                      const ReplicaDirectory& replicas);

 private:
  void query_absent_replicas();
  bool handle_message(ByteView message);

  const ClusterId cluster_id_;
  const std::string address_;
  const ManagerOptions& options_;
  Network& network_;
  StateKeeper& keeper_;
  const ReplicaDirectory& replicas_;
  std::deque<MessageChannel> channels_;
  Timer timer_;
};

}  // namespace minitx

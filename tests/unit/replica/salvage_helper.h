// Salvages the disks of a TestCluster.
#pragma once

#include "salvage/plan.h"
#include "unit/replica/test_cluster.h"

namespace minitx {

struct SalvageResult {
  SalvagePlan plan;
  // Both lists are indexed by node id: the exported directories, and the bytes that they hold.
  std::vector<SimulatedDisk::Snapshot> directories;
  std::vector<Bytes> images;

  uint64_t read_counter(NodeId node_id = 0, uint64_t offset = 0) const {
    return *decode<uint64_t>(ByteView(images.at(node_id)).substr(offset, sizeof(uint64_t)));
  }
};

// Kills every machine, and salvages the disks that are not in `choices.destroyed_addresses`. The
// disks do not change, so a test may call this again or restart the machines.
StatusOr<SalvageResult> salvage_machines(SimulatedWorld& world, const ClusterConfig& config,
                                         std::deque<TestMachine>& machines,
                                         const SalvageChoices& choices = {},
                                         const SummaryOptions& options = {
                                             .verifies_checkpoint = true});

}  // namespace minitx

// The parameters of one simulation. Each seed enables a different subset of the item kinds and the
// faults, which reaches more states than enabling all of them in every run.
#pragma once

#include <optional>
#include <vector>

#include "config/cluster_config.h"
#include "host_journal/journal_set.h"
#include "links/link.h"
#include "manager/manager_options.h"
#include "replica/replica_options.h"
#include "simulated_env/disk.h"
#include "simulator/operation_generator.h"

namespace minitx::simulator {

enum class FaultKind : uint8_t {
  kCrashReplica,    // A kill or a power loss.
  kCrashNode,       // Of most or all of its replicas at once.
  kCrashCluster,    // Of every server at once.
  kRestartReplica,  // Gracefully.
  kRestartMachine,  // Gracefully: one replica of every node and a manager, or every server.
  kPauseReplica,
  kCrashClient,
  kPauseClient,
  kCrashManager,
  kPauseManager,
  kMoveManager,      // To an address that the running clients do not know.
  kOldManagerState,  // Or an empty one, while nodes stop and start one by one.
  kOldManagerDisk,   // Or an empty one, on one of the managers that replicate their state.
  kRevertMachine,    // The managers and a follower, while the best replica is cut off.
  kStoreOutage,      // Of the store that several managers share.
  kIsolateHost,      // In one or both directions.
  kCutLink,          // Likewise.
  kSplitNetwork,
  kIsolatePrimary,  // With one client.
  kFreezePrimary,   // With one client. Their clocks stop, and they resume isolated.
  kCutManagers,     // Off some hosts, which then get failure entries only from their peers.
  kResetConnections,
  kStallDisk,
  kSlowDisk,
  kLoseLogTail,  // Every disk of a node stalls, and then loses power.
  kFailSync,
  kFillDisk,
  kFlipBit,
  kEmptyDisk,  // Or the disk of another node.
  kOldDisk,
  kRevertNode,      // Old disks on all its replicas.
  kReplaceReplica,  // By one at a new address; with several replicas, on an empty disk.
  kEnlargeNode,
  kStepWallClock,
  kFailProxy,     // Alone, or with the other programs of its machine.
  kForgetChange,  // Power fails and the managers lose their state, just after a confirmation.
  kLoseDisks,  // Absent, destroyed, empty and reverted ones together, often with a power failure.
  kDivergeHistory,  // A replica returns with a history that a revert of the cluster has abandoned.
  kStallReplacement,  // Another replica's disk stalls until the replacement has been withdrawn.
  kDuplicateReplica,  // A second machine with an empty disk registers under a replica's address.
};
// The kinds that apply to every scenario.
inline constexpr size_t kFaultKindCount = static_cast<size_t>(FaultKind::kStepWallClock) + 1;

struct ProxyScenario {
  // That a machine has no proxy.
  double missing_probability = 0;
  size_t min_local_client_count = 0;
  LinkTimeouts timeouts;
  Duration search_interval{};
  JournalOptions journal;
};

struct Scenario {
  uint32_t node_count = 3;
  uint32_t replica_count = 3;
  uint32_t manager_count = 1;
  // Several managers share a store that stands in for etcd, in place of replicating their state.
  bool uses_shared_store = false;
  // The last node joins the running cluster, before the faults. Requires node_count > 1.
  bool has_added_node = false;
  uint32_t client_count = 3;
  uint32_t sessions_per_client = 2;
  uint32_t max_pipeline_depth = 1;
  uint32_t register_count = 4;
  OperationMix mix;
  // That a client only reads.
  double reader_probability = 0;
  // Between the operations of a session outside the bursts.
  DurationRange background_interval{20ms, 400ms};

  // Drawn uniformly; an element may repeat.
  std::vector<FaultKind> fault_kinds;
  uint32_t fault_count = 8;
  // If not empty, most faults follow a message of one of these types.
  std::vector<uint32_t> trigger_message_types;
  // The operations that accompany each fault.
  uint32_t burst_operation_count = 30;
  Duration max_fault_duration = 500ms;
  // After the others, one that the cluster must tolerate stays until a burst has finished.
  bool has_lasting_fault = false;
  bool has_final_power_loss = false;
  // From the end of one backup to the start of the next. Without it, the run has no backups.
  std::optional<DurationRange> backup_interval;

  // If set, the programs share a few machines, and connect through their proxies.
  std::optional<ProxyScenario> proxies;

  SimulatedNetworkOptions network;
  DiskOptions disk;
  Settings settings;
  ReplicaOptions replica;
  ManagerOptions manager;
};

Scenario generate_scenario(Random& random);

}  // namespace minitx::simulator

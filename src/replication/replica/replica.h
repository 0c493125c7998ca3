// One copy of a memory node: its storage, its part in replication and elections and, while it is
// the primary, the participant that serves clients. See env/scheduler.h for the threading model and
// docs/replication.md for the protocol.
#pragma once

#include <memory>
#include <string>

#include "config/cluster_config.h"
#include "control/replica_status.h"
#include "env/disk.h"
#include "env/network.h"
#include "env/scheduler.h"
#include "replica/replica_options.h"

namespace minitx {

class Image;
class NodeState;
class Participant;
class ReplicaCore;

// Marks the empty directory `disk` as a replica of a new node, whose bytes are all zero. A replica
// treats an unformatted directory as a lost disk. Fails with kFailedPrecondition if the directory
// already holds a replica. `disk` must outlive the call of `callback`.
void format_replica_directory(ClusterId cluster_id, NodeId node_id, Scheduler& scheduler,
                              Disk& disk, DiskCallback callback);

class Replica {
 public:
  using FatalErrorCallback = absl::AnyInvocable<void(Status)>;

  // `address` identifies the replica in the manager's membership; `config.nodes` may be out of
  // date. The references, except `config`, must outlive the replica. Destroying it, which is
  // allowed outside its own callbacks, is equivalent to a crash.
  Replica(const ClusterConfig& config, NodeId node_id, std::string address, uint32_t pid,
          Scheduler& scheduler, Network& network, Disk& disk, const ReplicaOptions& options = {});
  ~Replica();

  // Listens on the address and starts recovery. `on_fatal_error` runs at most once, and the replica
  // then does nothing more: a sync failed, the failure logs diverge, the replica is not a member,
  // or it is the node's only replica and its directory is empty, foreign or damaged.
  Status start(FatalErrorCallback on_fatal_error);
  // Keeps its role until the other replicas serve without it, and not at all if they cannot.
  // Then syncs the log and runs `on_stopped`, unless a fatal error comes first.
  void stop(Task on_stopped);
  // Returns whether the stop ended that wait, after stop_timeout without progress of a catch-up.
  bool has_stop_timed_out() const;
  // Returns whether the node has no other replica, and a stop has not yet found the files intact.
  // A full or stalled disk may recover, but the memory of a process that exits does not.
  bool holds_unverified_only_copy() const;

  // Includes the statistics.
  ReplicaStatus get_status() const;
  // Returns nullptr unless the replica is the serving primary.
  const Participant* get_participant() const;
  // These functions return nullptr while the replica is loading or has no copy of the node.
  const NodeState* get_node_state() const;
  Image* get_image();

 private:
  FatalErrorCallback on_fatal_error_;
  Timer fatal_error_timer_;
  // Null after a fatal error.
  std::unique_ptr<ReplicaCore> core_;
};

}  // namespace minitx

// Messages of ConnectionPurpose::kAdministration.
//
// After its Hello the tool sends one request at a time. The answer is the reply that the request
// names, or a Refusal followed by a close. A standby manager refuses with kUnavailable.
#pragma once

#include <string>
#include <vector>

#include "control/control_messages.h"
#include "control/log_position.h"
#include "control/replica_status.h"
#include "control/wait_kind.h"
#include "protocol/handshake.h"

namespace minitx {

// To a replica, with its node id in the Hello. Answered by ReplicaStatusReply.
struct GetReplicaStatus {
  static constexpr MessageType kType = 192;
  MINITX_FIELDS()
};

struct ReplicaStatusReply {
  static constexpr MessageType kType = 193;
  ReplicaStatus status;
  MINITX_FIELDS(status)
};

// To a replica, which merges the list into its membership unless check_manager_moves fails.
// Answered by ReplicaStatusReply once the list is synced. See consensus_messages.h for its use with
// a manager.
struct SetManagers {
  static constexpr MessageType kType = 202;
  std::vector<std::string> addresses;
  // The addresses of the replaced managers.
  std::vector<std::string> former_addresses;
  // A replica without a membership, as on an empty disk, first adopts this one.
  Membership default_membership;
  MINITX_FIELDS(addresses, former_addresses, default_membership)
};

// To a replica. Answered by ReplicaStatusReply, whose `problem` is why the replica could not grow
// to this size, or empty.
struct CheckNodeSize {
  static constexpr MessageType kType = 210;
  uint64_t size_bytes = 0;
  MINITX_FIELDS(size_bytes)
};

// To a replica, which connects to the other replicas of its node. Answered by ReplicaStatusReply,
// whose `problem` names those that did not answer within kLinkProbeTimeout, or is empty.
struct ProbeLinks {
  static constexpr MessageType kType = 215;
  // The replica also tests its links to these managers.
  std::vector<std::string> standby_addresses;
  MINITX_FIELDS(standby_addresses)
};

inline constexpr Duration kLinkProbeTimeout = std::chrono::milliseconds(1500);

// To any manager that does not use etcd, with ConnectionPurpose::kConsensus. It returns the message
// once a write of its state has succeeded, or at once if one just has.
struct CheckManagerDisk {
  static constexpr MessageType kType = 216;
  // Only in the answer: the addresses of the managers with which the sender exchanges no status.
  std::vector<std::string> unreachable_managers;
  MINITX_FIELDS(unreachable_managers)
};

// To the manager, which first polls every replica. Answered by ClusterStatus.
struct GetClusterStatus {
  static constexpr MessageType kType = 194;
  MINITX_FIELDS()
};

// Starts the Refusal of a manager that does not lead, if its last request to etcd has failed.
inline constexpr char kEtcdFailurePrefix[] = "the manager cannot use etcd: ";

// The Refusal of a manager that has no state, until replicas confirm its list of managers.
inline constexpr char kUnconfirmedManagerReason[] =
    "the manager has no state, and waits until a majority of some node confirms its list";

// The wait_reason of a node whose primary reports is_commit_stalled.
inline constexpr char kCommitStallReason[] = "updates wait for a stalled disk";

struct NodeStatus {
  NodeConfig config;
  Ballot ballot = 0;
  // A primary serves without a commit stall, and it and a majority of the replicas are current.
  bool is_available = false;
  // Why the node is unavailable, with the missing replicas' addresses; otherwise empty.
  std::string wait_reason;
  // The node stays unavailable until a missing replica or disk returns, or an operator acts.
  bool needs_operator = false;
  // A client has seen this LSN as persisted, and a failure entry has lost it; otherwise 0. The
  // node serves the other clients unless a server confirms the loss.
  Lsn claimed_lost_lsn = 0;
  // Parallel to config.replicas.
  std::vector<ReplicaStatus> replicas;
  // The class of wait_reason.
  WaitKind wait_kind = WaitKind::kNone;
  // ResumeNodes with these addresses would end the wait. Empty if no such request would.
  std::vector<std::string> resume_addresses;
  MINITX_FIELDS(config, ballot, is_available, wait_reason, needs_operator, claimed_lost_lsn,
                replicas, wait_kind, resume_addresses)
};

struct ClusterStatus {
  static constexpr MessageType kType = 195;
  FailureEpoch failure_epoch = 0;
  uint64_t membership_version = 0;
  std::string manager_address;
  uint32_t manager_pid = 0;
  // Indexed by node id.
  std::vector<NodeStatus> nodes;
  // The addresses of the managers that do not count toward the leader's majority.
  std::vector<std::string> lagging_managers;
  // The length of the leader's list of managers, or 0 with etcd.
  uint32_t manager_count = 0;
  // Why the leader refuses new clients, or empty.
  std::string capacity_problem;
  MINITX_FIELDS(failure_epoch, membership_version, manager_address, manager_pid, nodes,
                lagging_managers, manager_count, capacity_problem)
};

// Answers each of the requests below, which go to the manager, once its change is stored. A change
// of the membership must also be synced by a majority of each node that it affects. If that takes
// too long, the manager refuses with kUnavailable, and the tool repeats the request.
struct ChangeReply {
  static constexpr MessageType kType = 196;
  FailureEpoch failure_epoch = 0;
  Membership membership;
  MINITX_FIELDS(failure_epoch, membership)
};

// The new replica starts on an empty directory and catches up. Refused if check_replacement
// fails, as it does for a node's only replica, or if a process has ever had the new address.
struct ReplaceReplica {
  static constexpr MessageType kType = 197;
  NodeId node_id = 0;
  std::string old_address;
  ReplicaConfig new_replica;
  MINITX_FIELDS(node_id, old_address, new_replica)
};

// Sets Membership::planned_nodes, unless other nodes are planned. A request without nodes cancels
// those. The leader adds a planned node once its replicas have started on formatted directories.
struct AddNodes {
  static constexpr MessageType kType = 198;
  // The expected id of the first new node, so that a repeated request adds nothing.
  NodeId first_node_id = 0;
  std::vector<NodeConfig> nodes;
  MINITX_FIELDS(first_node_id, nodes)
};

struct EnlargeNode {
  static constexpr MessageType kType = 199;
  NodeId node_id = 0;
  uint64_t size_bytes = 0;
  MINITX_FIELDS(node_id, size_bytes)
};

// States that the disks of these replicas and managers are destroyed, as far as they are absent or
// run without an intact copy. Each node that waits only for them, and whose remaining copies
// suffice, holds an ordinary election. Refused if there is no such node.
struct ResumeNodes {
  static constexpr MessageType kType = 219;
  std::vector<std::string> destroyed_addresses;
  MINITX_FIELDS(destroyed_addresses)
};

// The highest Report::watermark_lsn of one replica.
struct ReplicaWatermark {
  NodeId node_id = 0;
  uint32_t replica_index = 0;
  Lsn lsn = 0;
  MINITX_FIELDS(node_id, replica_index, lsn)
};

// An element of CopyRecord::persisted_positions.
struct NodePosition {
  NodeId node_id = 0;
  PersistedPosition persisted;
  MINITX_FIELDS(node_id, persisted)
};

// From a manager: stored state that the leader may lack. The leader stores it
// together with the persisted LSNs from a new poll of the replicas, and answers with ClusterStatus.
struct StoreEvidence {
  static constexpr MessageType kType = 207;
  FailureEntries failure_entries;
  std::vector<KnownLsn> known_lsns;
  std::vector<Membership> memberships;
  std::vector<ReplicaWatermark> watermarks;
  std::vector<NodePosition> positions;
  MINITX_FIELDS(failure_entries, known_lsns, memberships, watermarks, positions)
};

// Adds managers to the only one. See Membership::has_pending_managers.
struct AddManagers {
  static constexpr MessageType kType = 203;
  // The whole list, which starts with the present manager.
  std::vector<std::string> addresses;
  MINITX_FIELDS(addresses)
};

// Appends a failure entry with kMarkerNodeId.
struct AppendMarker {
  static constexpr MessageType kType = 201;
  MINITX_FIELDS()
};

}  // namespace minitx

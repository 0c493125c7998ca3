// The manager's durable state, and its representation in a StateStore.
//
//   header        format version, cluster id, membership version, node count, failure epoch
//   ballots       a BallotRecord per node
//   copies        a CopyRecord per node
//   continuity    the own_ballot of each node
//   exclusions    an Exclusion per node
//   unreverted    the is_exclusion_unreverted of each node
//   generations   the generations of each node
//   served        the served_generations of each node
//   dropped       a DroppedReplacements per node
//   nodes/<n>     the NodeConfig of 64 nodes
//   replacements  Membership::replacements, once there are any
//   servers       the managers and the planned nodes of the Membership
//   acknowledged  acknowledged_membership_version, unless it is 0
//   proof_keys    ClusterState::proof_keys
//   reverted      ClusterState::reverted_hosts
//   failures/<n>  256 failure entries
//
// A change rewrites only the values that it affects. The header is written last, and whatever lies
// beyond its counts is ignored, so a change may span several compare-and-swap operations.
#pragma once

#include <optional>
#include <vector>

#include "control/exclusion.h"
#include "control/generation.h"
#include "control/log_position.h"
#include "manager/state_store.h"
#include "protocol/handshake.h"

namespace minitx {

// The evidence of which copies of a node are complete.
struct CopyRecord {
  // By replica index: the highest Report::watermark_lsn. Missing elements are 0.
  std::vector<Lsn> watermark_lsns;
  // BallotRecord::persisted_lsn covers every persisted record of this ballot.
  Ballot finished_ballot = 0;
  std::vector<PersistedPosition> persisted_positions;  // See persisted_positions.h.
  bool operator==(const CopyRecord&) const = default;
  MINITX_FIELDS(watermark_lsns, finished_ballot, persisted_positions)
};

struct WithdrawnReplacement {
  std::string new_address;
  // Replacement::version. A repeated command has a higher one.
  uint64_t version = 0;
  bool operator==(const WithdrawnReplacement&) const = default;
  MINITX_FIELDS(new_address, version)
};

// The replacements of a node that a replica may still have, and that the managers do not adopt. The
// replicas do not get this, because later managers may decide such a replacement after all.
struct DroppedReplacements {
  // Oldest first.
  std::vector<WithdrawnReplacement> withdrawn;
  // The number of former managers when a majority of the node's voters last reported. An earlier
  // list of managers has decided no replacement that the state lacks.
  uint64_t former_manager_count = 0;
  bool operator==(const DroppedReplacements&) const = default;
  MINITX_FIELDS(withdrawn, former_manager_count)
};

struct BallotRecord {
  // The highest ballot issued.
  Ballot ballot = 0;
  // A lower bound of the node's persisted LSN, which exposes an old disk (S14).
  Lsn persisted_lsn = 0;
  // The other members have their own keys, which format versions 1 and 2 lack.
  CopyRecord copies;
  // Equals `ballot` from a failure entry that the managers append, until they adopt a ballot from
  // another server or may have lost a stored change.
  Ballot own_ballot = 0;
  Exclusion exclusion;
  // The exclusion is active, both other replicas have reported that they know it, and the managers
  // have kept it in memory since.
  bool is_exclusion_unreverted = false;
  // By replica index: the highest Generation issued. Missing elements are 0.
  std::vector<Generation> generations;
  DroppedReplacements dropped_replacements;
  std::vector<uint64_t> served_generations;  // See DirectoryGenerations::served.
  bool operator==(const BallotRecord&) const = default;
  MINITX_FIELDS(ballot, persisted_lsn)
};

struct ClusterState {
  Membership membership;
  // Parallel to membership.nodes.
  std::vector<BallotRecord> ballots;
  FailureLog failure_log;
  // Set by a second write, before a tool learns that its change is stored. A copy of the state
  // cannot otherwise tell whether a majority has stored its membership.
  uint64_t acknowledged_membership_version = 0;
  // The keys of the persistence proofs under the latest cluster tokens, oldest first.
  std::vector<Bytes> proof_keys;
  // Without etcd: the hosts of the reverted copies that have reported since every node last served.
  std::vector<std::string> reverted_hosts;
};

// The difference between a state and a later one.
struct StateChange {
  std::optional<Membership> membership;
  std::optional<std::vector<BallotRecord>> ballots;
  FailureEntries failure_entries;
  uint64_t acknowledged_membership_version = 0;
  std::vector<Bytes> proof_keys;
  std::vector<std::string> reverted_hosts;

  bool is_empty() const { return !membership && !ballots && failure_entries.entries.empty(); }
};

StateChange compute_change(const ClusterState& old_state, const ClusterState& new_state);
void apply_change(const StateChange& change, ClusterState& state);

// Returns the arguments of the compare-and-swap operations that store `new_state` over `old_state`,
// last operation first. Returns one empty operation if the states are equal.
std::vector<StateValues> encode_change(ClusterId cluster_id, const ClusterState& old_state,
                                       const ClusterState& new_state);
// Returns a state with membership version 0 if `values` has no header.
StatusOr<ClusterState> decode_state(ClusterId cluster_id, const StateValues& values);

}  // namespace minitx

// Messages of ConnectionPurpose::kControl, between a replica and the manager. docs/replication.md
// describes the election that they implement.
//
// The replica sends Hello, Registration and a Report. The manager answers with the FailureEntries
// and the Membership that the replica lacks, then CurrentBallot, and pushes all three on change.
#pragma once

#include <string>
#include <vector>

#include "control/replica_status.h"
#include "protocol/handshake.h"

namespace minitx {

struct Registration {
  static constexpr MessageType kType = 128;
  std::string address;
  uint64_t membership_version = 0;
  MINITX_FIELDS(address, membership_version)
};

// Sent periodically, after each change that affects an election, and in answer to Poll.
struct Report {
  static constexpr MessageType kType = 129;
  ReplicaStatus status;
  // The primary's log is persisted up to the record that starts its ballot, so the manager may
  // append the failure entry with `end_lsn`.
  bool awaits_failure_entry = false;
  // The last record of the replica's log that does not start a ballot, or 0.
  Lsn end_lsn = 0;
  MINITX_FIELDS(status, awaits_failure_entry, end_lsn)
};

// The node's highest stored ballot. It fences every lower one. Also the manager's heartbeat.
struct CurrentBallot {
  static constexpr MessageType kType = 130;
  Ballot ballot = 0;
  MINITX_FIELDS(ballot)
};

// Makes the receiver the primary of `ballot`, if its log still ends at `last_lsn`.
struct Promote {
  static constexpr MessageType kType = 131;
  Ballot ballot = 0;
  Lsn last_lsn = 0;
  MINITX_FIELDS(ballot, last_lsn)
};

// Asks the primary of `ballot` to replicate its whole log and resign.
struct HandOver {
  static constexpr MessageType kType = 132;
  Ballot ballot = 0;
  MINITX_FIELDS(ballot)
};

// Answers the Report of a stopping replica that no longer affects whether its node serves.
struct ExitPermission {
  static constexpr MessageType kType = 143;
  MINITX_FIELDS()
};

// Asks for a Report, and for the highest persisted LSNs of `node_ids` that the replica has seen
// (S14).
struct Poll {
  static constexpr MessageType kType = 133;
  uint64_t poll_id = 0;
  std::vector<NodeId> node_ids;
  bool requests_statistics = false;
  MINITX_FIELDS(poll_id, node_ids, requests_statistics)
};

struct KnownLsn {
  NodeId node_id = 0;
  Lsn persisted_lsn = 0;
  MINITX_FIELDS(node_id, persisted_lsn)
};

// Follows the requested Report. Omits the nodes of which the replica has seen nothing.
struct PollReply {
  static constexpr MessageType kType = 134;
  uint64_t poll_id = 0;
  std::vector<KnownLsn> known_lsns;
  MINITX_FIELDS(poll_id, known_lsns)
};

// The replica has seen these LSNs as persisted, and is_data_loss holds for them. It repeats this
// after each CurrentBallot until an operator accepts the losses.
struct DataLossReport {
  static constexpr MessageType kType = 150;
  std::vector<KnownLsn> known_lsns;
  MINITX_FIELDS(known_lsns)
};

// From a manager whose state is older than the replica's copy. The replica answers with the
// FailureEntries after `failure_epoch` and, if its own is newer, its Membership.
struct GetNewerState {
  static constexpr MessageType kType = 135;
  FailureEpoch failure_epoch = 0;
  uint64_t membership_version = 0;
  MINITX_FIELDS(failure_epoch, membership_version)
};

}  // namespace minitx

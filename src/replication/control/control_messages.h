// Messages of ConnectionPurpose::kControl, between a replica and the manager. docs/replication.md
// describes the election that they implement.
//
// The replica sends Hello, Registration and a Report. The manager answers with the FailureEntries
// and the Membership that the replica lacks, then CurrentBallot, and pushes all three on change.
// The manager's own state may be old, so it first sends GetReplicaState if the replica has anything
// that it lacks, and each later Report follows the FailureEntries that it may lack.
#pragma once

#include <string>
#include <vector>

#include "control/exclusion.h"
#include "control/generation.h"
#include "control/log_position.h"
#include "control/replica_status.h"
#include "env/scheduler.h"
#include "protocol/handshake.h"
#include "protocol/primary_term.h"

namespace minitx {

// The Hello::sender_id of a replica that has tried every manager without reaching a leader.
inline constexpr uint64_t kLeaderlessSenderId = ~uint64_t{0};

struct Registration {
  static constexpr MessageType kType = 128;
  std::string address;
  // 0 if no manager has ever sent the membership.
  uint64_t membership_digest = 0;
  // A lower bound of the node's size.
  uint64_t image_bytes = 0;
  // Identifies the backup that the data directory was restored from. 0 if there is none.
  uint64_t backup_id = 0;
  MINITX_FIELDS(address, membership_digest, image_bytes, backup_id)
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
  // PrimaryTerm::id of the last record.
  uint64_t term_id = 0;
  // Of the terms that have served, it has the last, the forced ones, and those with a reused or
  // after a skipped ballot.
  TermHistory terms;
  // The replica's primary needs a successor. Its followers repeat that, because it may not reach
  // the manager.
  bool requests_hand_over = false;
  // For a follower with requests_hand_over: it forms a majority with the followers that it reaches.
  bool reaches_follower_majority = false;
  // The positions of status.last_lsn and status.persisted_lsn, if their digests are known.
  LogPosition last_position;
  PersistedPosition persisted_position;
  // Positions from CurrentBallot and from earlier reports that the log does not contradict.
  std::vector<LogPosition> checked_positions;
  // Another server knows a position at this LSN that the log excludes. 0 if there is none.
  Lsn conflict_lsn = 0;
  // A persisted record that a voter has synced, or 0. Only a disk fault can remove it from that
  // log.
  Lsn watermark_lsn = 0;
  // The number of managers that answer the replica's probes, or 0 if there is only one manager.
  uint32_t answering_manager_count = 0;
  Exclusion exclusion;  // Only of a primary.
  // Requests would wait for the disk; see ReplicaOptions::max_primary_unloaded_bytes.
  bool lacks_image = false;
  // The process follows no primary until it gets CurrentBallot::is_confirmed.
  bool awaits_confirmation = false;
  // The last CurrentBallot::round of this connection.
  uint64_t round = 0;
  Generation generation;
  // By replica index: the highest generations that the process knows.
  std::vector<Generation> generations;
  // `highest` has only what is synced.
  DirectoryGenerations directory_generations;
  // Random, and the same in all reports of a process.
  uint64_t process_id = 0;
  // A restart could lose the promise of status.ballot.
  bool has_unsynced_promise = false;
  // directory_generations.own is on the disk.
  bool is_own_generation_synced = false;
  MINITX_FIELDS(status, awaits_failure_entry, end_lsn, term_id, terms, requests_hand_over,
                reaches_follower_majority, last_position, persisted_position, checked_positions,
                conflict_lsn, watermark_lsn, answering_manager_count, exclusion, lacks_image,
                awaits_confirmation, round, generation, generations, directory_generations,
                process_id, has_unsynced_promise, is_own_generation_synced)
};

// The node's highest stored ballot. It fences every lower one. Also the manager's heartbeat.
struct CurrentBallot {
  static constexpr MessageType kType = 130;
  Ballot ballot = 0;
  // No primary has had a higher ballot, even if the manager started from an old state or has been
  // replaced, and no quorum can count a predecessor of the receiver.
  bool is_confirmed = false;
  // The logs of a majority have diverged from the receiver's, which may therefore be replaced.
  bool diverges_from_majority = false;
  // The receiver compares these with its log.
  std::vector<PersistedPosition> persisted_positions;
  Exclusion stored_exclusion;
  // Grows with each admission of a restarted replica. A Report that returns it is later than that.
  uint64_t round = 0;
  Generation generation;                // Of the receiver.
  std::vector<Generation> generations;  // By replica index.
  // Half of the replicas, besides the receiver, have synced `generation.directory`.
  bool may_advance_generation = false;
  std::vector<uint64_t> served_generations;  // See DirectoryGenerations::served.
  MINITX_FIELDS(ballot, is_confirmed, diverges_from_majority, persisted_positions, stored_exclusion,
                round, generation, generations, may_advance_generation, served_generations)
};

// A later process has the receiver's address. The receiver continues as if it had restarted, and is
// admitted again only while that process is absent.
struct Superseded {
  static constexpr MessageType kType = 145;
  MINITX_FIELDS()
};

// Makes the receiver the primary of `ballot`, if its log still ends at `last_lsn` and
// contradicts none of `positions`.
struct Promote {
  static constexpr MessageType kType = 131;
  Ballot ballot = 0;
  Lsn last_lsn = 0;
  // The positions that are persisted, or may be.
  std::vector<LogPosition> positions;
  Exclusion stored_exclusion;
  // By replica index: the time since the last Report. It counts toward exclusion_delay.
  std::vector<Duration> report_ages;
  MINITX_FIELDS(ballot, last_lsn, positions, stored_exclusion, report_ages)
};

// Asks the primary of `ballot` to replicate its whole log and resign. The next ballot is stored,
// and CurrentBallot announces it afterwards.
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

// Answers the Report of a stopping replica that must wait. `position` changes while another replica
// of the node makes progress in catching up.
struct CatchUpProgress {
  static constexpr MessageType kType = 144;
  uint64_t position = 0;
  MINITX_FIELDS(position)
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
  // NodeState::find_durable_vote_lsn.
  Lsn durable_vote_lsn = 0;
  MINITX_FIELDS(node_id, persisted_lsn, durable_vote_lsn)
};

// Follows the requested Report. Omits the nodes of which the replica has seen nothing.
struct PollReply {
  static constexpr MessageType kType = 134;
  uint64_t poll_id = 0;
  std::vector<KnownLsn> known_lsns;
  MINITX_FIELDS(poll_id, known_lsns)
};

// The replica has seen these LSNs as persisted, and is_data_loss holds for them. It repeats this
// after each CurrentBallot.
struct DataLossReport {
  static constexpr MessageType kType = 150;
  std::vector<KnownLsn> known_lsns;
  MINITX_FIELDS(known_lsns)
};

// From a manager that may lack part of the replica's failure log or membership. Answered by
// ReplicaState.
struct GetReplicaState {
  static constexpr MessageType kType = 135;
  FailureLogSummary failure_log;
  MINITX_FIELDS(failure_log)
};

struct ReplicaState {
  static constexpr MessageType kType = 160;
  FailureEntries failure_entries;
  // Version 0 has the nodes of the replica's cluster.toml.
  Membership membership;
  MINITX_FIELDS(failure_entries, membership)
};

}  // namespace minitx

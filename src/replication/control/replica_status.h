// What a replica tells the manager and the command-line tool about itself.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/codec.h"
#include "base/latency_histogram.h"
#include "base/lsn.h"
#include "control/exclusion.h"
#include "protocol/contention_report.h"

namespace minitx {

enum class ReplicaRole : uint8_t {
  kDown,        // Only in the manager's view: not connected, or not answering.
  kRecovering,  // Counts toward no quorum until it has caught up (S14).
  kFollower,
  kPrimary,
};

// Returns "down", "recovering", "follower" or "primary".
std::string_view get_role_name(ReplicaRole role);

// A named counter or gauge, such as "commit_count".
struct Statistic {
  std::string name;
  uint64_t value = 0;
  MINITX_FIELDS(name, value)
};

struct HistogramStatistic {
  std::string name;
  LatencyHistogram value;
  MINITX_FIELDS(name, value)
};

struct ReplicaStatus {
  ReplicaRole role = ReplicaRole::kDown;
  uint32_t pid = 0;
  // The replica accepts no primary with a lower ballot.
  Ballot ballot = 0;
  // The primary accepts minitransactions.
  bool is_serving = false;
  // The replica is the primary of `ballot`, or exchanges messages with it.
  bool has_primary = false;
  // The replica has no primary, so last_lsn is
  // final for all ballots below `ballot`.
  bool is_fenced = false;
  // The data directory holds a checkpoint and a log that passed recovery. They may be old.
  bool is_intact = false;
  // The replica is not intact while it truncates its log, but keeps its persisted records.
  bool is_truncating = false;
  // The data directory has received no record or checkpoint since it was formatted.
  bool is_blank = false;
  // The replica is copying the checkpoint, or its log is far behind the primary's.
  bool is_catching_up = false;
  bool is_disk_full = false;
  // Only of a serving primary: its stalled disk blocks updates, or a record has waited for the
  // disks of a majority as long as a client's default timeout.
  bool is_commit_stalled = false;
  // The replica is stopping, catching up or loading its image, or its disk is full or stalled.
  bool declines_promotion = false;
  // The replica keeps its role until it receives ExitPermission.
  bool is_stopping = false;
  // Only in the manager's view: an election has started, and this primary is yet to resign.
  bool is_handing_over = false;
  // Only in the manager's view, with role kDown: the replica was not stopping, and its connection
  // closed less than reconnect_timeout ago.
  bool may_reconnect = false;
  // Only in the manager's view: the node has elected its primary without this replica after
  // ResumeNodes, and that primary does not serve yet.
  bool is_declared_destroyed = false;
  // Only in the manager's view: the other replicas can restart the node without this one.
  bool is_excluded = false;
  // The last CurrentBallot::stored_exclusion that this process has received.
  Exclusion known_exclusion;
  Lsn last_lsn = 0;
  // Synced on this replica's disk.
  Lsn synced_lsn = 0;
  // Synced on a majority, as far as this replica knows.
  Lsn persisted_lsn = 0;
  Lsn checkpoint_lsn = 0;
  // Progress of a copy of the primary's image. Both are 0 while there is none. Then `copied_bytes`
  // alone counts the records that make the copy consistent.
  uint64_t copied_bytes = 0;
  uint64_t copy_total_bytes = 0;
  // Why the replica is not healthy; otherwise empty.
  std::string problem;
  // Only of the primary. The manager may have no report of some of these followers.
  uint32_t connected_follower_count = 0;
  uint64_t lock_count = 0;
  // The fields of ParticipantStatistics on a serving primary, and the replication counters. Empty
  // in the reports that the manager did not ask for.
  std::vector<Statistic> statistics;
  std::vector<HistogramStatistic> histograms;
  ContentionReport contention;
  MINITX_FIELDS(role, pid, ballot, is_serving, has_primary, is_fenced, is_intact, is_truncating,
                is_blank, is_catching_up, is_disk_full, is_commit_stalled, declines_promotion,
                is_stopping, is_handing_over, may_reconnect, is_declared_destroyed, is_excluded,
                known_exclusion, last_lsn, synced_lsn, persisted_lsn, checkpoint_lsn, copied_bytes,
                copy_total_bytes, problem, connected_follower_count, lock_count, statistics,
                histograms, contention)
};

// Returns whether the replica counts toward a quorum.
inline bool is_voter(const ReplicaStatus& replica) {
  return replica.role == ReplicaRole::kFollower || replica.role == ReplicaRole::kPrimary;
}

// Returns whether the replica could sync the next record now. Only elections count other voters.
inline bool is_current(const ReplicaStatus& replica) {
  return is_voter(replica) && !replica.is_catching_up && !replica.is_disk_full;
}

// Returns whether the replica is a current follower in contact with its primary.
inline bool is_following(const ReplicaStatus& replica) {
  return replica.role == ReplicaRole::kFollower && replica.has_primary && is_current(replica);
}

// Returns whether the replica's log is final for all ballots below `ballot`.
inline bool is_fenced_for(const ReplicaStatus& replica, Ballot ballot) {
  return replica.is_fenced && replica.ballot == ballot;
}

// Returns whether the replica could serve from its copy. An unfinished import has last_lsn 0.
inline bool has_usable_copy(const ReplicaStatus& replica) {
  return replica.role != ReplicaRole::kDown && replica.is_intact &&
         (replica.last_lsn != 0 || replica.is_blank);
}

}  // namespace minitx

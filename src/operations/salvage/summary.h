// The first step of a salvage: all that the plan needs to know of one stopped data directory.
#pragma once

#include "config/cluster_process.h"
#include "control/administration_messages.h"
#include "env/disk.h"
#include "manager/state_store.h"
#include "protocol/primary_term.h"
#include "protocol/transaction_messages.h"

namespace minitx {

struct NodeRange {
  NodeId node_id = 0;
  uint64_t offset = 0;
  uint64_t length = 0;
  bool operator==(const NodeRange&) const = default;
  MINITX_FIELDS(node_id, offset, length)

  uint64_t get_end() const { return offset + length; }
};

// The records that one log has of an update with several participants, or of a commit that depends
// on another node. An LSN is 0 if the log has no such record. With the LSNs, the plan can end the
// log at any record that is not persisted.
struct AttemptSummary {
  AttemptId attempt_id;
  Lsn vote_lsn = 0;
  Lsn commit_lsn = 0;
  // The LSN of the abort record or of the undo record.
  Lsn abort_lsn = 0;
  // The votes of all participants. Without a commit, only this node's has more than a node id.
  std::vector<VoteSummary> votes;
  DependencyVector vote_points;
  // The points of other nodes whose loss undoes the commit. A durable commit has none.
  DependencyVector commit_points;
  // The modified ranges, which are unknown for a durable commit before the checkpoint.
  std::vector<NodeRange> ranges;
  MINITX_FIELDS(attempt_id, vote_lsn, commit_lsn, abort_lsn, votes, vote_points, commit_points,
                ranges)
};

// A commit with one participant.
struct LocalCommit {
  AttemptId attempt_id;
  Lsn lsn = 0;
  std::vector<NodeRange> ranges;
  MINITX_COMPACT_FIELDS(attempt_id, lsn, ranges)
};

struct CopySummary {
  // StoredCopy::compute_fingerprint, or a hash of a manager's evidence. It is 0 if the directory
  // has no copy and no state.
  uint64_t fingerprint = 0;
  // The directory may be a clone of another replica's, so it counts toward no quorum.
  bool has_other_address = false;
  // The last LSN of each ballot. It is empty if the directory has no record.
  std::vector<Lsn> ballot_ends;
  // See Manifest::consistent_lsn.
  Lsn consistent_lsn = 0;
  std::vector<PrimaryTerm> terms;
  // ForkDetector::serialize_state at the end of the log.
  Bytes digest_state;
  uint64_t image_bytes = 0;
  // The approximate size of an export of the copy.
  uint64_t export_bytes = 0;
  // The chunks with a damaged extent. Only SummaryOptions::verifies_checkpoint finds them.
  std::vector<NodeRange> damaged_ranges;
  // The list has every attempt that is open, speculative or kept for another participant, and every
  // one whose vote follows `unlisted_lsn`.
  std::vector<AttemptSummary> attempts;
  Lsn unlisted_lsn = 0;
  // The encoding of each LocalCommit after the copy's own persisted LSN. They are many, and the
  // plan decodes only those of an incomplete node.
  Bytes local_commits;
  Lsn checkpoint_lsn = 0;
  MINITX_FIELDS(fingerprint, has_other_address, ballot_ends, consistent_lsn, terms, digest_state,
                image_bytes, export_bytes, damaged_ranges, attempts, unlisted_lsn, local_commits,
                checkpoint_lsn)

  Lsn get_last_lsn() const { return ballot_ends.empty() ? 0 : ballot_ends.back(); }
};

// The highest Generation::directory that a source knows of one replica.
struct KnownGeneration {
  NodeId node_id = 0;
  uint32_t replica_index = 0;
  uint64_t directory = 0;
  MINITX_FIELDS(node_id, replica_index, directory)
};

struct SourceSummary {
  ClusterId cluster_id = 0;
  std::string address;
  bool is_manager = false;
  NodeId node_id = 0;
  // The reason why the directory has no data, or why its log ends early; otherwise empty.
  std::string problem;
  // All that the source has stored about any node.
  StoreEvidence evidence;
  // A manager lists, by node id, the ballot whose last persisted LSN it has stored, provided that
  // the managers have issued all later ballots themselves; otherwise 0.
  std::vector<Ballot> finished_ballots;
  CopySummary copy;
  // See read_backup_id.
  uint64_t backup_id = 0;
  // A manager's ClusterState::reverted_hosts.
  std::vector<std::string> reverted_hosts;
  // A replica's DirectoryGenerations::own.
  uint64_t directory_generation = 0;
  std::vector<KnownGeneration> known_generations;
  MINITX_FIELDS(cluster_id, address, is_manager, node_id, problem, evidence, finished_ballots, copy,
                backup_id, reverted_hosts, directory_generation, known_generations)
};

struct SummaryOptions {
  // The summary lists this many attempts that are closed in persisted records, the newest ones.
  size_t max_closed_attempt_count = size_t{1} << 16;
  // True: the summary reads the whole checkpoint. Otherwise only the export finds damage in it.
  bool verifies_checkpoint = false;
};

// An empty, foreign or damaged directory is no error. The function blocks, and changes no file.
StatusOr<SourceSummary> summarize_source(const ClusterProcess& process, Disk& disk,
                                         const SummaryOptions& options = {});
SourceSummary summarize_missing_source(const ClusterProcess& process, std::string problem);
StatusOr<SourceSummary> summarize_manager_state(const ClusterProcess& process, StateValues values);

}  // namespace minitx

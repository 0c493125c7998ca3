// The second step of a salvage: the pure function that decides from the summaries of all sources
// which bytes each node gets, and what the operator must be told. docs/salvage.md has the rules.
#pragma once

#include <map>
#include <set>
#include <span>

#include "salvage/summary.h"

namespace minitx {

struct SalvageChoices {
  // These servers need no summary and are no sources, because their disks are destroyed.
  std::set<std::string> destroyed_addresses;
  // Each of these replicas is the source of its node.
  std::set<std::string> chosen_addresses;
  // These nodes have no copy, and become zeros.
  std::set<NodeId> zeroed_node_ids;
  // An undecided attempt whose votes all survive may be durable, so it is committed by default. It
  // may also have been revoked. True aborts it, for an application to which an aborted update in
  // the data is worse than a missing one. See journal/offline-salvage.md.
  bool aborts_undecided = false;

  // If the sources are the nodes of a backup, these attempts were aborted after its cut, or may
  // have been.
  std::set<AttemptId> aborted_attempts;
  std::set<AttemptId> revocable_attempts;
  // Likewise, the reason why the copy of a node does not match the catalog.
  std::map<NodeId, std::string> backup_problems;
};

struct CommittedVote {
  AttemptId attempt_id;
  // The votes of all participants, to whose allocations the writes may refer.
  std::vector<VoteSummary> votes;
  MINITX_FIELDS(attempt_id, votes)
};

// Replaces `ranges` of a damaged checkpoint by the bytes that another replica has at `last_lsn`.
struct ChunkRepair {
  std::string source_address;
  uint64_t source_fingerprint = 0;
  Lsn last_lsn = 0;
  std::vector<NodeRange> ranges;
  MINITX_FIELDS(source_address, source_fingerprint, last_lsn, ranges)
};

struct NodePlan {
  ClusterId cluster_id = 0;
  NodeId node_id = 0;
  uint64_t size_bytes = 0;
  // The address is empty if the node becomes zeros.
  std::string source_address;
  uint64_t source_fingerprint = 0;
  // The export replays the log up to `last_lsn`, undoes these commits in this order, and commits
  // these open votes. It aborts the other open votes.
  Lsn last_lsn = 0;
  std::vector<Lsn> undone_commit_lsns;
  std::vector<CommittedVote> committed_votes;
  // These ranges may hold zeros or old bytes.
  std::vector<NodeRange> damaged_ranges;
  // The reasons why the node may lack a persisted record.
  std::vector<std::string> problems;
  uint64_t export_bytes = 0;
  std::vector<ChunkRepair> repairs;
  // If not empty, the export omits the chunks outside these ranges.
  std::vector<NodeRange> selected_ranges;
  MINITX_FIELDS(cluster_id, node_id, size_bytes, source_address, source_fingerprint, last_lsn,
                undone_commit_lsns, committed_votes, damaged_ranges, problems, export_bytes,
                repairs, selected_ranges)

  bool is_complete() const { return problems.empty(); }
};

// Returns the plan of the bytes that the source of `repair` contributes to `node`.
NodePlan make_repair_plan(const NodePlan& node, const ChunkRepair& repair);

enum class AttemptDoubt : uint8_t {
  // No surviving record has the outcome. The client may have seen a commit or an abort.
  kUndecided,
  // The update committed, but some participants lack their part.
  kPartial,
  // The update is applied, but a record on which it depends is missing.
  kMissingDependency,
};

struct AttemptReport {
  AttemptId attempt_id;
  AttemptDoubt kind = AttemptDoubt::kUndecided;
  // Whether the result has the update's writes to `ranges`.
  bool is_applied = false;
  // The nodes that lack the vote, or the record on which the update depends.
  std::vector<NodeId> missing_node_ids;
  // The modified ranges, as far as the surviving records name them.
  std::vector<NodeRange> ranges;
  MINITX_FIELDS(attempt_id, kind, is_applied, missing_node_ids, ranges)
};

struct SourceReport {
  std::string address;
  uint64_t fingerprint = 0;
  std::string problem;
  MINITX_FIELDS(address, fingerprint, problem)
};

struct SalvagePlan {
  ClusterId cluster_id = 0;
  // The caller sets the time of the backup, in RFC 3339 form.
  std::string time;
  std::vector<NodePlan> nodes;
  std::vector<AttemptReport> attempts;
  std::vector<SourceReport> sources;
  // See SalvageChoices. These servers can start again if their disks return without a tombstone.
  std::vector<std::string> destroyed_addresses;
  MINITX_FIELDS(cluster_id, time, nodes, attempts, sources, destroyed_addresses)

  // Returns whether the result is a state that a restart of the cluster could have served.
  bool is_lossless() const {
    return attempts.empty() && std::ranges::all_of(nodes, &NodePlan::is_complete);
  }
};

// The order of `summaries` has no effect. Fails with kFailedPrecondition, naming every choice that
// is missing, or with kInvalidArgument.
StatusOr<SalvagePlan> plan_salvage(const ClusterConfig& config,
                                   std::span<const SourceSummary> summaries,
                                   const SalvageChoices& choices);

}  // namespace minitx

// The part of plan_salvage that concerns one node: which log it gets, and whether that is complete.
#pragma once

#include "salvage/merged_evidence.h"
#include "salvage/plan.h"

namespace minitx {

// A replica's log without the last records that a failure entry has lost.
struct SurvivingLog {
  // The pointer is null for a node without a copy.
  const SourceSummary* source = nullptr;
  std::vector<Lsn> ballot_ends;
  // The last record that some source has seen as persisted.
  Lsn persisted_lsn = 0;
  // The node's other copies that have not diverged from this log.
  std::vector<const SourceSummary*> other_sources;
  // See NodePlan.
  std::vector<ChunkRepair> repairs;
  std::vector<NodeRange> damaged_ranges;

  Lsn get_last_lsn() const { return ballot_ends.empty() ? 0 : ballot_ends.back(); }
  // Returns the last record up to `lsn` in the ballot of `lsn`, or 0.
  Lsn find_record_up_to(Lsn lsn) const;
  bool has_record(Lsn lsn) const { return find_record_up_to(lsn) == lsn; }
};

struct SourceChoice {
  SurvivingLog log;
  // See NodePlan::problems.
  std::vector<std::string> problems;
};

// Fails with kFailedPrecondition if the operator must choose.
StatusOr<SourceChoice> choose_source(NodeId node_id, const MergedEvidence& evidence,
                                     const SalvageChoices& choices);

}  // namespace minitx

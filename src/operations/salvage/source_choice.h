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

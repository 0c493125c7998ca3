#include "manager/abandoned_records.h"

#include <algorithm>

#include "base/safety_rules.h"
#include "control/quorum.h"

namespace minitx {

bool is_history_in_doubt(const Report& report, std::span<const Report* const> reports) {
  const auto is_outvoted = [&](const Report* candidate) {
    const size_t diverged_count = std::ranges::count_if(reports, [&](const Report* other) {
      return have_diverged(candidate->terms, other->terms);
    });
    return diverged_count >= get_majority_count(reports.size());
  };
  for (const Report* left : reports) {
    for (const Report* right : reports) {
      if (have_diverged(left->terms, right->terms) && !is_outvoted(left) && !is_outvoted(right)) {
        return true;
      }
    }
  }
  return is_outvoted(&report);
}

Lsn find_surviving_lsn(const FailureLog& failure_log, NodeId node_id, const Report& report,
                       Lsn witnessed_lsn) {
  Ballot forced_ballot = 0;
  for (const PrimaryTerm& term : report.terms) {
    if (term.is_forced) forced_ballot = term.ballot;
  }
  // The entries of a diverged history say nothing about this log.
  const Ballot reused_ballot = failure_log.get_reused_ballot(node_id);
  if ((reused_ballot != 0 && reused_ballot >= forced_ballot) ||
      !is_rule_enabled(SafetyRule::kLostRecordTruncation)) {
    return report.end_lsn;
  }
  const Ballot ballot = get_lsn_ballot(report.end_lsn);
  const Lsn persisted_lsn = std::min(report.status.persisted_lsn, report.end_lsn);
  Lsn surviving_lsn = report.end_lsn;
  for (const FailureEntry& entry : failure_log.get_entries_after(0)) {
    if (entry.node_id != node_id || entry.ballot <= ballot ||
        entry.end_lsn < make_lsn(forced_ballot, 0)) {
      continue;
    }
    const auto loses_record = [&](Lsn lsn) {
      return get_lsn_index(lsn) != 0 && entry.ballot > get_lsn_ballot(lsn) && entry.end_lsn < lsn;
    };
    if (loses_record(persisted_lsn) || loses_record(witnessed_lsn)) continue;
    surviving_lsn = std::min(surviving_lsn, std::max(entry.end_lsn, make_lsn(ballot, 0)));
  }
  return surviving_lsn;
}

}  // namespace minitx

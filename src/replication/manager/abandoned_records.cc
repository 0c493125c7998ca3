#include "manager/abandoned_records.h"

#include <algorithm>

#include "base/safety_rules.h"
#include "control/quorum.h"

namespace minitx {

bool is_outvoted(const Report& report, std::span<const Report* const> reports) {
  const size_t diverged_count = std::ranges::count_if(
      reports, [&](const Report* other) { return have_diverged(report.terms, other->terms); });
  return diverged_count >= get_majority_count(reports.size());
}

bool is_history_in_doubt(const Report& report, std::span<const Report* const> reports) {
  for (const Report* left : reports) {
    for (const Report* right : reports) {
      if (have_diverged(left->terms, right->terms) && !is_outvoted(*left, reports) &&
          !is_outvoted(*right, reports)) {
        return true;
      }
    }
  }
  return is_outvoted(report, reports);
}

Lsn find_majority_lsn(const Report& report, std::span<const Report* const> reports) {
  std::vector<Lsn> end_lsns;
  for (const Report* other : reports) {
    if (get_lsn_ballot(other->end_lsn) == get_lsn_ballot(report.end_lsn)) {
      end_lsns.push_back(other->end_lsn);
    }
  }
  std::ranges::sort(end_lsns);
  const size_t majority_count = get_majority_count(reports.size());
  return end_lsns.size() < majority_count ? 0 : end_lsns[end_lsns.size() - majority_count];
}

Lsn find_surviving_lsn(const FailureLog& failure_log, NodeId node_id, const Report& report,
                       std::span<const Lsn> persisted_lsns) {
  if (!is_rule_enabled(SafetyRule::kLostRecordTruncation)) return report.end_lsn;
  const Ballot ballot = get_lsn_ballot(report.end_lsn);
  Lsn surviving_lsn = report.end_lsn;
  for (const FailureEntry& entry : failure_log.get_entries_after(0)) {
    if (entry.node_id != node_id || entry.ballot <= ballot) continue;
    const Lsn end_lsn = std::max(entry.end_lsn, make_lsn(ballot, 0));
    const auto loses_record = [&](Lsn lsn) {
      return get_lsn_index(lsn) != 0 && entry.ballot > get_lsn_ballot(lsn) && entry.end_lsn < lsn;
    };
    if (end_lsn < surviving_lsn && failure_log.requires_undo(node_id, end_lsn + 1) &&
        !loses_record(std::min(report.status.persisted_lsn, report.end_lsn)) &&
        std::ranges::none_of(persisted_lsns, loses_record)) {
      surviving_lsn = end_lsn;
    }
  }
  return surviving_lsn;
}

}  // namespace minitx

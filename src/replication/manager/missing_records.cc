#include "manager/missing_records.h"

#include <algorithm>

#include "protocol/data_loss.h"

namespace minitx {
namespace {

// Returns the ids of the terms of other histories than that of `terms`, each with the ballot in
// which its history has diverged. The entries of one history arrive together, in ballot order.
std::map<uint64_t, Ballot> list_diverged_terms(const FailureLog& failure_log, NodeId node_id,
                                               std::span<const PrimaryTerm> terms) {
  std::map<uint64_t, Ballot> diverged_ballots;
  Ballot previous_ballot = 0;
  Ballot diverged_ballot = 0;
  for (const FailureEntry& entry : failure_log.get_entries_after(0)) {
    if (entry.node_id != node_id) continue;
    if (entry.ballot <= std::exchange(previous_ballot, entry.ballot) ||
        std::ranges::count(terms, entry.term_id, &PrimaryTerm::id) != 0) {
      diverged_ballot = 0;
    }
    const PrimaryTerm term{entry.ballot, entry.term_id};
    if (diverged_ballot == 0) diverged_ballot = find_diverged_ballot({&term, 1}, terms);
    if (diverged_ballot != 0 && term.id != 0) diverged_ballots[term.id] = diverged_ballot;
  }
  return diverged_ballots;
}

}  // namespace

bool has_missing_records(const FailureLog& failure_log, NodeId node_id, const Report& report,
                         const WitnessedLsnMap& witnessed_lsns) {
  const std::map<uint64_t, Ballot> diverged_ballots =
      list_diverged_terms(failure_log, node_id, report.terms);
  FailureLog own_history;
  for (const FailureEntry& entry : failure_log.get_entries_after(0)) {
    if (entry.node_id == node_id && !diverged_ballots.contains(entry.term_id)) {
      own_history.append_entry(entry);
    }
  }
  const auto is_of_other_history = [&](Lsn lsn, uint64_t term_id) {
    const auto found = diverged_ballots.find(term_id);
    // Unless is_ambiguous holds, only AcceptanceScope::kDependencies keeps the dependents of `lsn`.
    return found != diverged_ballots.end() && found->second <= get_lsn_ballot(lsn) &&
           failure_log.is_ambiguous(node_id, lsn);
  };
  bool has_missing_record = false;
  const auto check_record = [&](Lsn lsn, uint64_t term_id) {
    const bool is_missing = get_lsn_index(lsn) == 0
                                ? lsn > report.status.last_lsn
                                : lsn > report.end_lsn || own_history.is_lost(node_id, lsn);
    if (is_missing && !is_of_other_history(lsn, term_id) &&
        !(is_loss_accepted(failure_log, node_id, lsn) && failure_log.is_lost(node_id, lsn))) {
      has_missing_record = true;
    }
  };
  for (const auto& [key, lsn] : witnessed_lsns) check_record(lsn, key.second);
  for (const FailureEntry& entry : failure_log.get_entries_after(0)) {
    if (entry.node_id != node_id) continue;
    check_record(entry.end_lsn, entry.term_id);
    check_record(make_lsn(entry.ballot, 0), entry.term_id);
  }
  // A reuse proves a revert, which may have removed every witness of a revocation.
  return has_missing_record || has_unaccepted_reuse(failure_log, node_id);
}

}  // namespace minitx

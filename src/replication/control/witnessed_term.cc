#include "control/witnessed_term.h"

#include <optional>

namespace minitx {

uint64_t find_witnessed_term_id(const FailureLog& failure_log, NodeId node_id, Lsn persisted_lsn) {
  const FailureEntry* latest_entry = failure_log.find_latest_entry(node_id);
  if (latest_entry == nullptr) return 0;
  const Ballot reused_ballot = failure_log.get_reused_ballot(node_id);
  if (reused_ballot == 0 || !failure_log.is_ambiguous(node_id, persisted_lsn)) {
    return latest_entry->term_id;
  }
  std::optional<uint64_t> first_term_id;
  for (const FailureEntry& entry : failure_log.get_entries_after(0)) {
    if (entry.node_id != node_id) continue;
    // The owner may have the LSN only from this entry.
    if (entry.ballot > reused_ballot && entry.end_lsn == persisted_lsn) return entry.term_id;
    if (entry.ballot == reused_ballot && !first_term_id) first_term_id = entry.term_id;
  }
  // The second entry of a ballot stops the node, so the owner has followed the first.
  return first_term_id.value_or(0);
}

}  // namespace minitx

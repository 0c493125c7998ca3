#include "node/serving/forced_vote_migration.h"

#include <algorithm>

#include "base/safety_rules.h"
#include "protocol/data_loss.h"

namespace minitx {

bool predates_forced_recovery(NodeId node_id, Lsn lsn, const FailureLog& failure_log) {
  if (!is_loss_accepted(failure_log, node_id, lsn)) return false;
  const FailureEntry* entry = failure_log.find_latest_entry(node_id);
  return entry != nullptr && entry->ballot > get_lsn_ballot(lsn);
}

bool predates_forced_recovery(const Request& vote, const FailureLog& failure_log) {
  return vote.prepare.is_update &&
         std::ranges::any_of(vote.prepare.participants, [&](const ParticipantToken& participant) {
           return predates_forced_recovery(participant.node_id, participant.token, failure_log);
         });
}

bool predates_forced_recovery(std::span<const VoteSummary> votes, const FailureLog& failure_log) {
  return std::ranges::any_of(votes, [&](const VoteSummary& vote) {
    return predates_forced_recovery(vote.node_id, vote.lsn, failure_log);
  });
}

void set_unknown_verdict(NodeId node_id, const FailureLog& failure_log, Reply& reply) {
  reply.verdict = Verdict::kUnknown;
  if (reply.votes.empty()) reply.votes.push_back({node_id});
  reply.failure_epoch = failure_log.get_epoch();
}

// With equal epochs, the sender has the same entries (S9).
bool is_current_unknown_verdict(const Reply& reply, const FailureLog& failure_log) {
  return reply.verdict == Verdict::kUnknown && reply.failure_epoch == failure_log.get_epoch();
}

bool may_commit_forced_vote(const Request& vote, const Decision& decision,
                            const FailureLog& failure_log) {
  if (std::ranges::count(decision.votes, Lsn{0}, &VoteSummary::lsn) != 0) return false;
  return !is_rule_enabled(SafetyRule::kAcceptedRevocations) ||
         std::ranges::none_of(vote.prepare.participants, [&](const ParticipantToken& participant) {
           return failure_log.get_accepted_ballot(participant.node_id,
                                                  AcceptanceScope::kRevocations) >
                  get_lsn_ballot(participant.token);
         });
}

}  // namespace minitx

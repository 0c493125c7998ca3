// Resolves the votes that were open when an operator ran `force-recovery` of release 0.3.0 or 0.4.0
// (S15). No server writes a loss acceptance any more, so no newer attempt is affected.
//
// That recovery may have lost a vote, a revocation or a commit, so votes no longer decide the
// attempt. A participant takes no commit decision for it, and commits if another reports its own
// commit. Otherwise it decides once all the others have answered kUnknown, by which they promise
// the same.
#pragma once

#include "node/serving/request.h"

namespace minitx {

// Returns whether a later primary of `node_id` has taken over with a loss acceptance. `lsn` is a
// token or a vote of that node.
bool predates_forced_recovery(NodeId node_id, Lsn lsn, const FailureLog& failure_log);
// These return whether that holds for any participant of an open update, or of a committed one.
bool predates_forced_recovery(const Request& vote, const FailureLog& failure_log);
bool predates_forced_recovery(std::span<const VoteSummary> votes, const FailureLog& failure_log);

// Turns `reply` into the kUnknown of `node_id` to a resolver. Keeps its vote, if it has one.
void set_unknown_verdict(NodeId node_id, const FailureLog& failure_log, Reply& reply);
// Returns whether `reply` is the kUnknown of a node that decides by the same acceptances.
bool is_current_unknown_verdict(const Reply& reply, const FailureLog& failure_log);
// Returns the outcome of `vote` if no participant has a commit. `decision` has all their answers.
bool may_commit_forced_vote(const Request& vote, const Decision& decision,
                            const FailureLog& failure_log);

}  // namespace minitx

// The values of --disable-rule.
#pragma once

#include <map>
#include <string>

#include "base/safety_rules.h"

namespace minitx::simulator {

inline const std::map<std::string, SafetyRule> kSafetyRulesByName = {
    {"forced_abort_fence", SafetyRule::kForcedAbortFence},
    {"vote_sealing", SafetyRule::kVoteSealing},
    {"persisted_revocation", SafetyRule::kPersistedRevocation},
    {"recovered_vote_locks", SafetyRule::kRecoveredVoteLocks},
    {"recovered_vote_sealing", SafetyRule::kRecoveredVoteSealing},
    {"outcome_retention", SafetyRule::kOutcomeRetention},
    {"expired_client_unknown", SafetyRule::kExpiredClientUnknown},
    {"read_lock_resolution", SafetyRule::kReadLockResolution},
    {"read_failover_check", SafetyRule::kReadFailoverCheck},
    {"dependency_inheritance", SafetyRule::kDependencyInheritance},
    {"session_dependencies", SafetyRule::kSessionDependencies},
    {"failure_log_first", SafetyRule::kFailureLogFirst},
    {"loss_check_before_merge", SafetyRule::kLossCheckBeforeMerge},
    {"speculation_limit", SafetyRule::kSpeculationLimit},
    {"durable_failures", SafetyRule::kDurableFailures},
    {"replicate_before_reply", SafetyRule::kReplicateBeforeReply},
    {"read_confirmation", SafetyRule::kReadConfirmation},
    {"fresh_ballot_tags", SafetyRule::kFreshBallotTags},
    {"best_log_election", SafetyRule::kBestLogElection},
    {"catch_up_before_quorum", SafetyRule::kCatchUpBeforeQuorum},
    {"ballot_confirmation", SafetyRule::kBallotConfirmation},
    {"replica_watermarks", SafetyRule::kReplicaWatermarks},
    {"restart_quorum", SafetyRule::kRestartQuorum},
    {"intact_majority", SafetyRule::kIntactMajority},
    {"complete_survivor", SafetyRule::kCompleteSurvivor},
    {"term_ids", SafetyRule::kTermIds},
    {"failure_log_merge", SafetyRule::kFailureLogMerge},
    {"stored_membership", SafetyRule::kStoredMembership},
    {"synced_membership", SafetyRule::kSyncedMembership},
    {"peer_consultation", SafetyRule::kPeerConsultation},
    {"client_consultation", SafetyRule::kClientConsultation},
    {"stored_persisted_lsn", SafetyRule::kStoredPersistedLsn},
    {"persist_log_before_checkpoint", SafetyRule::kPersistLogBeforeCheckpoint},
    {"restored_aborts", SafetyRule::kRestoredAborts},
    {"journal_revocation", SafetyRule::kJournalRevocation},
    {"journal_recovery", SafetyRule::kJournalRecovery},
};

}  // namespace minitx::simulator

// The safety rules of the protocol; docs/protocol.md explains each. The simulator disables one at
// a time to prove that its checkers detect the consequence. Otherwise only tests disable one.
#pragma once

#include <cstdint>

namespace minitx {

enum class SafetyRule : uint8_t {
  kNone,
  kForcedAbortFence,            // S1
  kVoteSealing,                 // S2
  kPersistedRevocation,         // S3
  kRecoveredVoteLocks,          // S4
  kRecoveredVoteSealing,        // S4
  kOutcomeRetention,            // S5
  kExpiredClientUnknown,        // S5
  kReadLockResolution,          // S6
  kReadFailoverCheck,           // S6
  kDependencyInheritance,       // S7
  kSessionDependencies,         // S8
  kFailureLogFirst,             // S9
  kLossCheckBeforeMerge,        // S10
  kSpeculationLimit,            // S11
  kDurableFailures,             // S11
  kReplicateBeforeReply,        // S12
  kReadConfirmation,            // S13
  kFreshBallotTags,             // S13
  kBestLogElection,             // S13
  kCatchUpBeforeQuorum,         // S14
  kPeerConsultation,            // S14
  kStoredPersistedLsn,          // S14
  kBallotConfirmation,          // S14
  kAcceptedRevocations,         // S15
  kKeptDependents,              // S15
  kTermIds,                     // S16
  kFailureLogMerge,             // Copies of the failure log merge although their orders differ.
  kStoredMembership,            // Replicas keep the membership on disk.
  kPersistLogBeforeCheckpoint,  // A checkpoint holds no change that the log can lose.
  kRestoredAborts,              // A restore aborts the votes that were aborted after the cut.
  kJournalRevocation,  // A follower is fenced only once its proxy acknowledges nothing more.
  kJournalRecovery,    // A restart extends the log by the host journal.
  // A unit test disables each of these; see SAFETY_RULE_TEST_F.
  kIntactMajority,     // An election without voters needs half of the copies intact.
  kReplicaWatermarks,  // A copy that ends below its watermark counts as empty.
  kRestartQuorum,      // A restart needs two members of every majority.
  kCompleteSurvivor,   // A sole survivor resumes only with a proof that it is complete.
  kReplacementQuorum,  // The replicas that a replacement leaves hold a quorum.
  kStoredInclusion,    // An excluded replica counts only once the managers have stored its return.
  kIndependentManagers,  // No election relies on an exclusion that reverted disks could restore.
  kWitnessReconnection,  // The poll of the clients starts once they have had the time to reconnect.
  kParallelWitnessLinks,  // A client without contact to the leader tries all hosts at once.
  kSyncedReplacement,     // A new replica follows only once the remaining ones have synced its
                          // address.
  kDroppedReplacement,    // A replacement that a majority of voters has lacked takes no effect.
  kListedReplicas,        // A restart waits for a replica that only cluster.toml lists.
  kUnreplacedManagers,    // Managers that may have been replaced confirm no ballot.
  kReplicaGenerations,    // Of the processes at one address, only the latest counts.
  kDirectoryGenerations,  // Another directory counts only once the replicas have stored that.
  kManagerGenerations,    // The same for the directories of the built-in managers.
  kLiveRegistration,      // Only a process that still answers supersedes an attached one.
  kFinishedMove,          // No replica is promoted between the swap and the end of a move.
  kPairedLearner,      // A learner replaces a replica only while the primary counts the two as one.
  kSyncedMembership,   // A change succeeds only once a majority of each affected node has it.
  kConfirmedManagers,  // An empty manager uses only a list that replicas have confirmed.
  kLatestManagers,     // A leader steps down when a replica knows a later list of managers.
  kDirectoryAddress,   // A data directory counts only at the address that it stores.
  kSalvageTruncation,  // A salvage omits the records that a failure entry has lost.
  kSalvageQuorum,      // A salvage calls a node complete only with the quorum of a restart.
  kSalvageDependents,  // A salvage undoes nothing for a record that an incomplete node lacks.
  kStoredPromises,     // A manager's vote counts only once it is synced.
  kKeptDamagedCopy,    // Damaged data stays until its replacement is durable.
  kMeasuredBacklog,    // S11: early results cover only as many bytes as the disks write in time.
  kJournalDamage,      // A missing, old or damaged host journal makes the copy damaged.
  kJournalSeal,        // A follower seals the host journal before it reads it.
  kJournalWitness,     // A witness first obtains the records that its proxy has acknowledged.
  kJournalReceiptTag,  // A receipt counts only with the ballot tag that the primary knows.
  kSharedPoints,       // S17
  kPersistenceProofs,  // S17
  kLogDigests,         // Equal LSNs name equal logs only if their digests are equal too.
  kClientConsultation,  // A restart first asks the connected clients for their proofs.
};

// Always true, except in programs that link simulated_env/rule_switch.cc.
[[gnu::pure]] bool is_rule_enabled(SafetyRule rule);

}  // namespace minitx

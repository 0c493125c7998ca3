// The rules that decide from the replicas' reports whether a node may get a new primary, and which.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "manager/recovery_evidence.h"

namespace minitx {

// What a replica contributes to an election.
enum class CopyState : uint8_t {
  kAbsent,
  kUnfenced,   // The replica is connected, but its log is not final yet.
  kDestroyed,  // An operator has confirmed the loss of an absent, empty or reverted copy.
  kEmpty,
  kReverted,  // The log ends below the replica's watermark, or has a Report::conflict_lsn.
  kDiverged,
  kIntact,
};
// Parallel to RecoveryEvidence::replicas.
using CopyStates = std::vector<CopyState>;

enum class QuorumKind : uint8_t {
  kNone,
  // A majority has run since it last caught up, so it has every replicated record.
  kVoters,
  // The intact copies are a restart quorum, or they are half of the copies and no replica is
  // absent. With one undetected revert, no absent disk then has a persisted record that they lack.
  kRestart,
  // Both copies beside an excluded replica are intact. Reverted managers may have forgotten the end
  // of the exclusion, so this counts only in an election that has polled the witnesses.
  kExclusion,
  // One intact copy is provably complete, and every copy that is not intact is destroyed.
  kSurvivor,
};

CopyStates classify_copies(const RecoveryEvidence& evidence);

// In these functions, `copies` is the result of classify_copies, with any elements set to
// kUnfenced.
QuorumKind find_quorum(const RecoveryEvidence& evidence, const CopyStates& copies);
// Returns whether evidence.unknown_address is set, and is not declared destroyed.
bool awaits_unknown_replica(const RecoveryEvidence& evidence);
// Returns the absent replicas of all nodes that may have served.
std::vector<std::string_view> list_absent_replicas(std::span<const WitnessNode> nodes);
size_t count_voters(const RecoveryEvidence& evidence, const CopyStates& copies);
// Returns the index of the replica to promote. Its log is the best of some quorum (S13). Among
// such replicas it avoids the ones that stop or decline, the ones with a higher failure_count, and
// the suspected primary, then prefers the better log, then the lower index.
// Precondition: `quorum` is the result of find_quorum, and not kNone.
size_t choose_primary(const RecoveryEvidence& evidence, const CopyStates& copies,
                      QuorumKind quorum);

// Returns whether every majority has a member that has synced its promise, and whose log the
// replica at `index` covers. A deposed leader could otherwise confirm a lower ballot to a restarted
// elector.
bool are_promises_synced(const RecoveryEvidence& evidence, const CopyStates& copies, size_t index);

// Returns whether every majority with an earlier directory of the replica at `index` has a member
// that has synced its new_directory_generation. Until then the replica must not be promoted.
bool is_directory_generation_synced(const RecoveryEvidence& evidence, const CopyStates& copies,
                                    size_t index);

// Returns whether the connected replicas could hold an election that relies on no exclusion.
bool has_election_quorum(const RecoveryEvidence& evidence);
// Returns the index of the replica that claims to be the primary of the stored ballot.
std::optional<size_t> find_primary_index(const RecoveryEvidence& evidence);
// Returns whether a majority reports that it has no primary. The manager's own view of the primary
// plays no part.
bool has_lost_primary(const RecoveryEvidence& evidence);
// Returns whether a majority reports contact with the primary of the stored ballot.
bool has_primary_with_majority(const RecoveryEvidence& evidence);

}  // namespace minitx

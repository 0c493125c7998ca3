// Messages of ConnectionPurpose::kConsensus, with which the managers replicate their state.
//
// Each manager connects to each other one, and sends Hello with its index as sender_id,
// ManagerList, and then PeerStatus and StateUpdate. Only a Refusal travels the other way.
//
// A tool sends SetManagers after its Hello instead. The manager answers with ManagerAddresses once
// it uses and has stored them.
#pragma once

#include <compare>
#include <string>
#include <vector>

#include "protocol/handshake.h"

namespace minitx {

// Identifies one run of a manager process. Never 0.
using Incarnation = uint64_t;

// Has at most one leader, even if a manager forgets the terms that it has used.
struct Term {
  uint64_t number = 0;
  Incarnation leader = 0;
  auto operator<=>(const Term&) const = default;  // NOLINT(modernize-use-nullptr)
  MINITX_FIELDS(number, leader)
};

// Orders the copies of the state.
struct StatePosition {
  Term term;
  uint64_t version = 0;
  auto operator<=>(const StatePosition&) const = default;  // NOLINT(modernize-use-nullptr)
  MINITX_FIELDS(term, version)
};

struct ManagerList {
  static constexpr MessageType kType = 172;
  std::vector<std::string> addresses;
  // Of the managers that were replaced. Sorted. They are never used again, and so order the lists.
  std::vector<std::string> former_addresses;
  bool operator==(const ManagerList&) const = default;
  MINITX_FIELDS(addresses, former_addresses)
};

// Names the state directory that counts at a manager's address. The replicated state has one for
// each address, or 0 if no process there has had the state. A directory has the generation that its
// own copy of the state gives its address.
using ManagerGeneration = uint64_t;
// Also that of a copy without a generation, as the releases up to 0.5.0 stored it.
inline constexpr ManagerGeneration kFirstManagerGeneration = 1;

enum class ConsensusRole : uint8_t { kLeaderless, kCandidate, kFollower, kLeader };

// Sent at every heartbeat and after every change.
struct PeerStatus {
  static constexpr MessageType kType = 170;
  Incarnation incarnation = 0;
  // Bit i: the sender receives the heartbeats of manager i.
  uint32_t heard_mask = 0;
  ConsensusRole role = ConsensusRole::kLeaderless;
  // The sender accepts no update of a lower term. This is also its vote for the term's leader.
  Term promised_term;
  bool is_promise_stored = false;
  // A write to the sender's disk has failed or is overdue.
  bool has_disk_fault = false;
  // Of the state in memory and on disk.
  StatePosition accepted_position;
  StatePosition stored_position;
  // A leader's latest confirmation round, which its followers repeat.
  uint64_t round = 0;
  // The sender has stored a leader's state since it started, so its disk is not old.
  bool is_voter = false;
  // The sender has been in contact with a majority for settle_time.
  bool is_settled = false;
  // The sender and the leaderless managers that it reaches can hold an election.
  bool has_quorum = false;
  bool is_stopping = false;
  // The sender keeps displaced state that no leader has stored yet.
  bool has_evidence = false;
  // The sender's state includes what every manager had stored, even if some disks were old.
  bool has_merged_state = false;
  // The sender's index in the list, and by index, the generations in its accepted state.
  uint32_t index = 0;
  std::vector<ManagerGeneration> generations;
  bool operator==(const PeerStatus&) const = default;
  MINITX_FIELDS(index, generations, incarnation, heard_mask, role, promised_term, is_promise_stored,
                has_disk_fault, accepted_position, stored_position, round, is_voter, is_settled,
                has_quorum, is_stopping, has_evidence, has_merged_state)
};

struct NamedValue {
  std::string key;
  Bytes value;
  MINITX_FIELDS(key, value)
};

// From the leader. The first update of a term on a connection is a snapshot of all values. Each
// later one has the values that changed in the next version.
struct StateUpdate {
  static constexpr MessageType kType = 171;
  Incarnation receiver = 0;
  StatePosition position;
  bool is_snapshot = false;
  std::vector<NamedValue> values;
  MINITX_FIELDS(receiver, position, is_snapshot, values)
};

}  // namespace minitx

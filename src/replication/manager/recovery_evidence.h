// The input of plan_recovery: all that the leading manager knows of one node at one time.
#pragma once

#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "control/control_messages.h"

namespace minitx {

using AddressSet = std::set<std::string, std::less<>>;

struct ReplicaEvidence {
  std::string_view address;
  // Never null. The report of an absent replica has the role kDown.
  const Report* report = nullptr;
  // The highest Report::watermark_lsn of the replica that the managers know.
  Lsn watermark_lsn = 0;
  // How often the elections since the last failure entry have promoted or suspected the replica.
  uint32_t failure_count = 0;
  // The replica has restarted, and the connected replicas do not suffice to confirm its ballot.
  bool is_unconfirmable = false;
  // The Generation::directory of the replica if no manager has confirmed it yet, and otherwise 0.
  // Until then, a process on another directory may be a voter at this address. UINT64_MAX if
  // the generation is not issued yet.
  uint64_t new_directory_generation = 0;
  // A later directory has served at this index, and this one has not caught up since.
  bool has_former_directory = false;
};

// What a replica of another node can testify.
enum class Testimony : uint8_t { kAbsent, kEmptyCopy, kIntactCopy, kVoter };

struct WitnessReplica {
  std::string address;
  Testimony current_testimony = Testimony::kAbsent;
  // The latest poll that the replica has answered, and current_testimony at that time.
  uint64_t answered_poll_id = 0;
  Testimony answered_testimony = Testimony::kAbsent;
};

// A node as a witness of the persisted LSNs of the other nodes.
struct WitnessNode {
  std::vector<WitnessReplica> replicas;
  bool may_have_served = true;
  // This leader has adopted the failure entries of all replicas, or of a majority of voters.
  bool is_state_confirmed = false;
};

// The evidence that the replicas have approved no move of the managers, weakest first.
enum class ManagerListProof : uint8_t {
  kMissing,
  // It rests on replicas that may have restarted. An absent replica of any node may show that their
  // host was reverted.
  kProvisional,
  kComplete,
};

enum class PollState : uint8_t { kNotRequested, kQueued, kRunning, kEnded };

// The progress of an election whose ballot is stored, and whose winner is not chosen.
struct ElectionEvidence {
  // The primary that the followers reported while it still claimed the role.
  std::optional<size_t> suspect_index;
  // The first poll that asked the witnesses for the node's persisted LSN, or 0.
  uint64_t first_poll_id = 0;
  bool has_first_poll_ended = false;
  bool has_grace_period_ended = false;
  PollState client_poll_state = PollState::kNotRequested;
};

// The pointers and views are valid until the manager handles its next event.
struct RecoveryEvidence {
  NodeId node_id = 0;
  std::vector<ReplicaEvidence> replicas;

  // An address of the node in the manager's cluster.toml that the membership has never had. It may
  // have replaced a replica, so only a majority of voters is a quorum without it.
  std::string_view unknown_address;

  // The highest stored ballot.
  Ballot ballot = 0;
  // No primary has had a higher ballot, so restarted replicas may follow the primary of `ballot`.
  bool is_ballot_confirmed = false;
  // The ballot and the primary of the node's latest failure entry. The ballot is 0 without one.
  Ballot entry_ballot = 0;
  std::string_view entry_primary_address;
  // The managers have appended that entry and issued each later ballot. They have adopted neither
  // from a replica, which could be a deposed primary, and have not lost their state since.
  bool has_issued_latest_ballots = false;
  // Without it, successors of these managers may have issued later ballots.
  ManagerListProof manager_proof = ManagerListProof::kComplete;
  // Every persisted record is on the disks of both other replicas. See Exclusion.
  std::optional<size_t> excluded_index;

  // The highest data record that a witness has seen as persisted, or the record that starts a
  // ballot above entry_ballot.
  Lsn persisted_lsn = 0;
  // The primary of entry_ballot has reported persisted_lsn after it stopped serving.
  bool is_persisted_lsn_final = false;
  // This leader has received that report itself, so a reverted state store cannot be its source.
  bool has_received_final_report = false;
  // Describes the proof that the node has served without a durable update.
  std::optional<std::string> data_loss;

  // Indexed by node id. Includes the node itself, and the nodes that only cluster.toml lists.
  std::span<const WitnessNode> witness_nodes;
  // The addresses of the managers that may have stored more than this leader.
  std::vector<std::string> unmerged_managers;
  // This leader did not add the node, which may therefore have served without a known entry.
  bool is_inherited = false;
  // The replicas may still be connecting to this leader.
  bool is_adopting_state = false;

  // The servers whose disks an operator has declared destroyed.
  AddressSet destroyed_addresses;
  std::optional<ElectionEvidence> election;
  // Asks for the result of an election in which every connected server answers at once.
  bool is_forecast = false;
};

}  // namespace minitx

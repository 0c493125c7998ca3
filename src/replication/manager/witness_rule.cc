#include "manager/witness_rule.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/safety_rules.h"
#include "control/quorum.h"

namespace minitx {
namespace {

enum class WitnessSet : uint8_t {
  kNone,
  // Half of the replicas of every other node, with intact copies.
  kHalfOfEachNode,
  // All replicas or a majority of voters of every other node, and every manager.
  kAllServers,
};

WitnessSet choose_witness_set(const RecoveryEvidence& evidence, const CopyStates& copies,
                              QuorumKind quorum) {
  if (evidence.entry_ballot == 0) {
    // A restored node has records and no entry. Only voters with a record have had an election.
    const bool has_had_election = quorum == QuorumKind::kVoters && !is_first_start(evidence);
    return evidence.is_inherited && !has_had_election ? WitnessSet::kAllServers : WitnessSet::kNone;
  }
  if (quorum == QuorumKind::kSurvivor) return WitnessSet::kAllServers;
  if (quorum == QuorumKind::kExclusion) return WitnessSet::kHalfOfEachNode;
  if (evidence.has_received_final_report ||
      intersects_every_majority(count_voters(evidence, copies), copies.size())) {
    return WitnessSet::kNone;
  }
  // Only a witness can expose the revert of a single copy.
  return std::ranges::count(copies, CopyState::kIntact) == 1 ? WitnessSet::kAllServers
                                                             : WitnessSet::kHalfOfEachNode;
}

Testimony get_testimony(const RecoveryEvidence& evidence, const WitnessReplica& replica) {
  // A first start needs only the failure entries, which a replica sends when it connects.
  const bool needs_answer =
      evidence.election && !evidence.is_forecast && evidence.entry_ballot != 0;
  if (needs_answer && replica.answered_poll_id >= evidence.election->first_poll_id) {
    return replica.answered_testimony;
  }
  if (replica.current_testimony == Testimony::kAbsent &&
      evidence.destroyed_addresses.contains(replica.address)) {
    return Testimony::kEmptyCopy;
  }
  return needs_answer ? Testimony::kAbsent : replica.current_testimony;
}

bool has_testified(const RecoveryEvidence& evidence, const WitnessNode& node, WitnessSet set) {
  if (evidence.entry_ballot == 0 ? node.is_state_confirmed : !node.may_have_served) return true;
  size_t present_count = 0;
  size_t copy_count = 0;
  size_t voter_count = 0;
  for (const WitnessReplica& replica : node.replicas) {
    const Testimony testimony = get_testimony(evidence, replica);
    present_count += testimony >= Testimony::kEmptyCopy;
    copy_count += testimony >= Testimony::kIntactCopy;
    voter_count += testimony == Testimony::kVoter;
  }
  const size_t replica_count = node.replicas.size();
  return present_count == replica_count || is_majority(voter_count, replica_count) ||
         (set == WitnessSet::kHalfOfEachNode &&
          intersects_every_majority(copy_count, replica_count));
}

AbsentWitness describe_absent_node(NodeId node_id, const WitnessNode& node) {
  AbsentWitness witness{fmt::format("the replicas of node {}", node_id)};
  for (const WitnessReplica& replica : node.replicas) {
    if (replica.current_testimony == Testimony::kAbsent) {
      witness.addresses.push_back(replica.address);
    }
  }
  return witness;
}

}  // namespace

bool is_first_start(const RecoveryEvidence& evidence) {
  return evidence.entry_ballot == 0 &&
         std::ranges::all_of(evidence.replicas, [](const ReplicaEvidence& replica) {
           return replica.report->status.last_lsn == 0;
         });
}

std::vector<AbsentWitness> list_absent_witnesses(const RecoveryEvidence& evidence,
                                                 const CopyStates& copies, QuorumKind quorum,
                                                 size_t max_count) {
  std::vector<AbsentWitness> witnesses;
  const WitnessSet set = choose_witness_set(evidence, copies, quorum);
  if (set == WitnessSet::kNone) return witnesses;
  for (NodeId node_id = 0; node_id < evidence.witness_nodes.size(); ++node_id) {
    const WitnessNode& node = evidence.witness_nodes[node_id];
    if (node_id == evidence.node_id || has_testified(evidence, node, set)) continue;
    witnesses.push_back(describe_absent_node(node_id, node));
    if (witnesses.size() == max_count) return witnesses;
  }
  if (set != WitnessSet::kAllServers) return witnesses;
  for (const std::string& address : evidence.unmerged_managers) {
    if (evidence.destroyed_addresses.contains(address)) continue;
    witnesses.push_back({"manager " + address, {address}});
    if (witnesses.size() == max_count) break;
  }
  return witnesses;
}

bool needs_client_poll(const RecoveryEvidence& evidence, const CopyStates& copies,
                       QuorumKind quorum) {
  if (quorum == QuorumKind::kVoters || !is_rule_enabled(SafetyRule::kClientConsultation)) {
    return false;
  }
  return evidence.entry_ballot == 0
             ? evidence.is_inherited
             : choose_witness_set(evidence, copies, quorum) != WitnessSet::kNone;
}

}  // namespace minitx

#include "manager/old_disk_detector.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/safety_rules.h"
#include "manager/exclusion_rule.h"
#include "manager/persisted_positions.h"

namespace minitx {
namespace {

// Bounds the work for an invalid proof.
constexpr size_t kMaxProofKeyCount = 8;

}  // namespace

OldDiskDetector::OldDiskDetector(const ManagerOptions& options, Scheduler& scheduler,
                                 StateKeeper& keeper, WitnessRegistry& witnesses)
    : options_(options), keeper_(keeper), witnesses_(witnesses), store_timer_(scheduler) {}

void OldDiskDetector::enable_proofs(const ClusterConfig& config) {
  if (Bytes key = PersistenceProver::derive_key(config);
      std::ranges::count(keeper_.get_state().proof_keys, key) == 0) {
    std::vector<Bytes>& keys = keeper_.modify_state().proof_keys;
    if (keys.size() >= kMaxProofKeyCount) keys.erase(keys.begin());
    keys.push_back(std::move(key));
  }
  for (const Bytes& key : keeper_.get_state().proof_keys) provers_.emplace_back(key);
}

void OldDiskDetector::add_node(NodeId node_id) {
  NodeEvidence& node = nodes_.emplace_back();
  if (!is_rule_enabled(SafetyRule::kStoredPersistedLsn)) return;
  const BallotRecord& record = keeper_.get_stored_state().ballots[node_id];
  node.watermark_lsns = record.copies.watermark_lsns;
  node.persisted_positions = record.copies.persisted_positions;
  node.finished_ballot = record.copies.finished_ballot;
  raise_proven_lsn(node_id, record.persisted_lsn);
}

void OldDiskDetector::raise_persisted_lsn(NodeId node_id, Lsn lsn) {
  if (get_lsn_index(lsn) != 0) raise_proven_lsn(node_id, lsn);
}

Ballot OldDiskDetector::get_entry_ballot(NodeId node_id) const {
  const FailureEntry* entry = get_failure_log().find_latest_entry(node_id);
  return entry == nullptr ? 0 : entry->ballot;
}

void OldDiskDetector::raise_proven_lsn(NodeId node_id, Lsn lsn) {
  if (get_lsn_index(lsn) == 0 && get_lsn_ballot(lsn) <= get_entry_ballot(node_id)) return;
  Lsn& known_lsn = nodes_[node_id].persisted_lsn;
  if (lsn == known_lsn || has_confirmed_loss(node_id)) return;
  if (is_data_loss(get_failure_log(), node_id, lsn)) {
    spdlog::error("durable updates are lost: node_id={} persisted_lsn={:#x}", node_id, lsn);
  } else if (get_failure_log().is_lost(node_id, lsn) ||
             (lsn < known_lsn && !get_failure_log().is_lost(node_id, known_lsn))) {
    return;
  }
  known_lsn = lsn;
  schedule_store();
}

void OldDiskDetector::raise_watermark(NodeId node_id, size_t replica_index, Lsn lsn) {
  // The current disks may return after old ones have started a ballot that never served.
  if (get_lsn_index(lsn) == 0) return;
  if (replica_index >= kMaxReplicaCount || lsn <= get_watermark(node_id, replica_index)) return;
  std::vector<Lsn>& watermark_lsns = nodes_[node_id].watermark_lsns;
  watermark_lsns.resize(std::max(watermark_lsns.size(), replica_index + 1));
  watermark_lsns[replica_index] = lsn;
  schedule_store();
}

void OldDiskDetector::record_reported_position(NodeId node_id, size_t replica_index,
                                               const Report& report) {
  std::vector<PersistedPosition>& positions = nodes_[node_id].persisted_positions;
  const std::vector<PersistedPosition> old_positions = positions;
  const NodeConfig& node = keeper_.get_stored_state().membership.nodes[node_id];
  merge_reported_position(report, node, positions);
  // A restarted replica has forgotten which of its last records were persisted.
  const auto may_be_persisted = [&](Lsn lsn) {
    return get_lsn_index(lsn) != 0 && lsn <= report.status.synced_lsn &&
           (node.replicas.size() == 1 ||
            !is_author(get_failure_log(), node_id, node.replicas[replica_index].address, lsn));
  };
  if (may_be_persisted(report.conflict_lsn))
    record_reverted_ballot(node_id, get_lsn_ballot(report.conflict_lsn));
  // An old copy may hold a shorter branch of a fork, which the current disks must not hide.
  if (const LogPosition& last = report.last_position;
      report.status.is_fenced && !is_voter(report.status) && last.digest != 0 &&
      last.lsn < get_persisted_lsn(node_id) && may_be_persisted(last.lsn)) {
    add_persisted_position({last}, positions);
  }
  if (positions != old_positions) schedule_store();
}

void OldDiskDetector::add_position(NodeId node_id, const PersistedPosition& position) {
  add_persisted_position(position, nodes_[node_id].persisted_positions);
  schedule_store();
}

void OldDiskDetector::record_finished_ballot(NodeId node_id, Ballot ballot) {
  nodes_[node_id].finished_ballot = ballot;
  schedule_store();
}

void OldDiskDetector::schedule_store() {
  if (store_timer_.is_pending()) return;
  store_timer_.start_after(options_.persisted_lsn_store_interval,
                           [this] { store_persisted_lsns(); });
}

void OldDiskDetector::store_persisted_lsns() {
  for (NodeId node_id = 0; node_id < nodes_.size(); ++node_id) store_persisted_lsn(node_id);
}

void OldDiskDetector::store_persisted_lsn(NodeId node_id) {
  const NodeEvidence& node = nodes_[node_id];
  BallotRecord record = keeper_.get_state().ballots[node_id];
  if (node.persisted_lsn != 0) record.persisted_lsn = node.persisted_lsn;
  record.copies.watermark_lsns = node.watermark_lsns;
  record.copies.persisted_positions = node.persisted_positions;
  record.copies.finished_ballot = node.finished_ballot;
  if (record == keeper_.get_state().ballots[node_id]) return;
  keeper_.modify_state().ballots[node_id] = std::move(record);
}

void OldDiskDetector::raise_durable_vote_lsn(NodeId node_id, Lsn lsn) {
  if (get_failure_log().is_lost(node_id, lsn)) {
    verify_claim({node_id, lsn});
  } else if (get_lsn_ballot(lsn) != 0 && get_lsn_ballot(lsn) == nodes_[node_id].restarted_ballot) {
    raise_persisted_lsn(node_id, lsn);
  }
}

Lsn OldDiskDetector::get_persisted_lsn(NodeId node_id) const {
  const Lsn lsn = nodes_[node_id].persisted_lsn;
  return get_failure_log().is_lost(node_id, lsn) ? 0 : lsn;
}

Lsn OldDiskDetector::get_watermark(NodeId node_id, size_t replica_index) const {
  const std::vector<Lsn>& watermark_lsns = nodes_[node_id].watermark_lsns;
  return replica_index < watermark_lsns.size() ? watermark_lsns[replica_index] : 0;
}

bool OldDiskDetector::has_confirmed_loss(NodeId node_id) const {
  return has_unaccepted_reuse(get_failure_log(), node_id) ||
         is_data_loss(get_failure_log(), node_id, nodes_[node_id].persisted_lsn);
}

std::optional<std::string> OldDiskDetector::describe_data_loss(NodeId node_id) const {
  const Lsn persisted_lsn = nodes_[node_id].persisted_lsn;
  if (has_unaccepted_reuse(get_failure_log(), node_id)) {
    return fmt::format(
        "durable updates are lost, because the node has served from two diverged sets of data "
        "directories: reused_ballot={}",
        get_failure_log().get_reused_ballot(node_id));
  }
  if (get_lsn_index(persisted_lsn) >= kRevertedBallotIndex &&
      !is_loss_accepted(get_failure_log(), node_id, persisted_lsn)) {
    return fmt::format(
        "durable updates are lost, because the node has served from a reverted state: "
        "reverted_ballot={}",
        get_lsn_ballot(persisted_lsn));
  }
  if (!has_confirmed_loss(node_id)) return std::nullopt;
  return fmt::format(
      "durable updates are lost, because the node restarted on an old data directory while the "
      "server that knew of them was unreachable: persisted_lsn={:#x}",
      persisted_lsn);
}

void OldDiskDetector::record_reverted_ballot(NodeId node_id, Ballot ballot) {
  const Lsn lsn = make_lsn(ballot, kRevertedBallotIndex);
  if (nodes_[node_id].persisted_lsn == lsn || is_loss_accepted(get_failure_log(), node_id, lsn)) {
    return;
  }
  raise_persisted_lsn(node_id, lsn);
  store_persisted_lsn(node_id);
  // The new ballot fences the primary.
  Ballot& issued_ballot = keeper_.modify_state().ballots[node_id].ballot;
  issued_ballot = std::clamp(ballot + 1, issued_ballot, kMaxBallot);
  witnesses_.request_poll(node_id);
}

bool OldDiskDetector::has_unknown_term(const DataLossClaim& claim) const {
  const Ballot ballot = get_lsn_ballot(claim.persisted_lsn);
  // Otherwise the manager may still adopt the term's entry from a replica.
  bool is_log_complete = witnesses_.get_nodes()[claim.node_id].is_state_confirmed;
  for (const FailureEntry& entry : get_failure_log().get_entries_after(0)) {
    if (entry.node_id != claim.node_id) continue;
    if (entry.ballot == ballot && entry.term_id == claim.term_id) return false;
    is_log_complete |= entry.ballot >= ballot;
  }
  return is_log_complete;
}

bool OldDiskDetector::has_valid_proof(const DataLossClaim& claim) {
  return std::ranges::any_of(provers_, [&](PersistenceProver& prover) {
    return claim.persistence_proof ==
           prover.compute_proof(claim.node_id, claim.persisted_lsn, claim.term_id);
  });
}

void OldDiskDetector::record_proof_reply(const ProofReply& reply) {
  discard_exclusions_if_behind(reply.failure_log, keeper_);
  for (const DataLossClaim& proof : reply.proofs) {
    // The client itself compares a proof of an earlier ballot with the failure entries.
    if (proof.node_id >= nodes_.size() ||
        get_lsn_ballot(proof.persisted_lsn) < get_entry_ballot(proof.node_id) ||
        proof.persisted_lsn <= get_persisted_lsn(proof.node_id) || !has_valid_proof(proof)) {
      continue;
    }
    raise_proven_lsn(proof.node_id, proof.persisted_lsn);
    store_persisted_lsn(proof.node_id);
  }
}

bool OldDiskDetector::verify_claim(const DataLossClaim& claim) {
  const bool is_proven = has_valid_proof(claim);
  if (is_proven) proven_node_count_ = std::max(proven_node_count_, size_t{claim.node_id} + 1);
  if (claim.node_id >= nodes_.size()) return is_proven;
  if (is_proven && !has_confirmed_loss(claim.node_id)) {
    if (is_data_loss(get_failure_log(), claim.node_id, claim.persisted_lsn)) {
      raise_persisted_lsn(claim.node_id, claim.persisted_lsn);
      // The node's supervisor acts on the reports that this requests.
      witnesses_.request_poll(claim.node_id);
    } else if (has_unknown_term(claim)) {
      record_reverted_ballot(claim.node_id, get_lsn_ballot(claim.persisted_lsn));
    }
  }
  if (get_lsn_ballot(claim.persisted_lsn) <= get_lsn_ballot(get_claimed_lsn(claim.node_id)) ||
      !is_data_loss(get_failure_log(), claim.node_id, claim.persisted_lsn)) {
    return true;
  }
  spdlog::warn("a client claims that durable updates are lost: node_id={} persisted_lsn={:#x}",
               claim.node_id, claim.persisted_lsn);
  nodes_[claim.node_id].claimed_lsn = claim.persisted_lsn;
  witnesses_.request_poll(claim.node_id);
  return true;
}

Lsn OldDiskDetector::get_claimed_lsn(NodeId node_id) const {
  const Lsn lsn = nodes_[node_id].claimed_lsn;
  return is_data_loss(get_failure_log(), node_id, lsn) ? lsn : 0;
}

std::optional<NodeId> OldDiskDetector::find_missing_node() const {
  if (proven_node_count_ <= nodes_.size()) return std::nullopt;
  return proven_node_count_ - 1;
}

}  // namespace minitx

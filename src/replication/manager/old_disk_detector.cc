#include "manager/old_disk_detector.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/safety_rules.h"
#include "control/witnessed_term.h"

namespace minitx {
namespace {

constexpr Duration kPresenceCheckInterval = 10ms;

std::string describe_replicas(size_t node_id) {
  return fmt::format("the replicas of node {}", node_id);
}

bool is_revert_evidence(Lsn lsn, RevertEvidence evidence) {
  return RevertEvidence{get_lsn_index(lsn)} == evidence;
}

}  // namespace

OldDiskDetector::OldDiskDetector(const ManagerOptions& options, Scheduler& scheduler,
                                 StateKeeper& keeper, PollFunction poll_replicas)
    : options_(options),
      keeper_(keeper),
      poll_replicas_(std::move(poll_replicas)),
      consultation_timer_(scheduler),
      store_timer_(scheduler) {}

void OldDiskDetector::add_node(NodeId node_id, bool is_inherited) {
  nodes_.push_back({.is_inherited = is_inherited});
  if (!is_inherited && consensus_ != nullptr) consensus_->record_added_node(node_id);
  if (!is_rule_enabled(SafetyRule::kStoredPersistedLsn)) return;
  const Lsn lsn = keeper_.get_stored_state().ballots[node_id].persisted_lsn;
  raise_persisted_lsn(node_id, lsn, find_witnessed_term_id(get_failure_log(), node_id, lsn));
}

void OldDiskDetector::record_witnessed_lsn(NodeId node_id, Lsn lsn, uint64_t term_id) {
  if (get_lsn_index(lsn) == 0 || is_revert_evidence(lsn, RevertEvidence::kAbandonedTerm)) return;
  Lsn& witnessed_lsn = nodes_[node_id].witnessed_lsns[{get_lsn_ballot(lsn), term_id}];
  witnessed_lsn = std::max(witnessed_lsn, lsn);
}

void OldDiskDetector::raise_persisted_lsn(NodeId node_id, Lsn lsn, uint64_t term_id) {
  record_witnessed_lsn(node_id, lsn, term_id);
  Lsn& known_lsn = nodes_[node_id].persisted_lsn;
  if (get_lsn_index(lsn) == 0 || lsn == known_lsn || has_confirmed_loss(node_id)) return;
  // Both stop the node, but only reverted memory makes the next leader abort the open votes.
  if (is_revert_evidence(lsn, RevertEvidence::kAbandonedTerm) &&
      is_revert_evidence(known_lsn, RevertEvidence::kRevertedMemory) &&
      !is_loss_accepted(get_failure_log(), node_id, known_lsn)) {
    return;
  }
  if (is_data_loss(get_failure_log(), node_id, lsn)) {
    spdlog::error("durable updates are lost: node_id={} persisted_lsn={:#x}", node_id, lsn);
  } else if (get_failure_log().is_lost(node_id, lsn) ||
             (lsn < known_lsn && !get_failure_log().is_lost(node_id, known_lsn))) {
    return;
  }
  known_lsn = lsn;
  if (store_timer_.is_pending()) return;
  store_timer_.start_after(options_.persisted_lsn_store_interval,
                           [this] { store_persisted_lsns(); });
}

void OldDiskDetector::store_persisted_lsns() {
  for (NodeId node_id = 0; node_id < nodes_.size(); ++node_id) store_persisted_lsn(node_id);
}

void OldDiskDetector::raise_durable_vote_lsn(NodeId node_id, Lsn lsn, uint64_t term_id) {
  // The entry that has lost the vote may be of another history.
  if (has_unaccepted_reuse(get_failure_log(), node_id)) record_witnessed_lsn(node_id, lsn, term_id);
  if (get_failure_log().is_lost(node_id, lsn)) {
    verify_claim({node_id, lsn});
  } else if (get_lsn_ballot(lsn) != 0 && get_lsn_ballot(lsn) == nodes_[node_id].consulted_ballot) {
    raise_persisted_lsn(node_id, lsn, term_id);
  }
}

void OldDiskDetector::store_persisted_lsn(NodeId node_id) {
  const Lsn lsn = nodes_[node_id].persisted_lsn;
  if (lsn != 0 && lsn != keeper_.get_state().ballots[node_id].persisted_lsn) {
    keeper_.modify_state().ballots[node_id].persisted_lsn = lsn;
  }
}

bool OldDiskDetector::has_confirmed_loss(NodeId node_id) const {
  return has_unaccepted_reuse(get_failure_log(), node_id) ||
         is_data_loss(get_failure_log(), node_id, nodes_[node_id].persisted_lsn);
}

std::optional<std::string> OldDiskDetector::find_missing_updates(NodeId node_id,
                                                                 Lsn end_lsn) const {
  const Lsn persisted_lsn = nodes_[node_id].persisted_lsn;
  if (has_unaccepted_reuse(get_failure_log(), node_id)) {
    return fmt::format(
        "durable updates are lost, because the node has served from two diverged sets of data "
        "directories: reused_ballot={}",
        get_failure_log().get_reused_ballot(node_id));
  }
  if (RevertEvidence{get_lsn_index(persisted_lsn)} >= RevertEvidence::kAbandonedTerm &&
      !is_loss_accepted(get_failure_log(), node_id, persisted_lsn)) {
    return fmt::format(
        "durable updates are lost, because the node has served from a reverted state: "
        "reverted_ballot={}",
        get_lsn_ballot(persisted_lsn));
  }
  if (has_confirmed_loss(node_id)) {
    return fmt::format(
        "durable updates are lost, because the node restarted on an old data directory while the "
        "server that knew of them was unreachable: persisted_lsn={:#x}",
        persisted_lsn);
  }
  if (end_lsn >= persisted_lsn || get_failure_log().is_lost(node_id, persisted_lsn)) {
    return std::nullopt;
  }
  return fmt::format(
      "the data directory is old and lacks durable updates: end_lsn={:#x} persisted_lsn={:#x}",
      end_lsn, persisted_lsn);
}

void OldDiskDetector::record_answer(NodeId node_id, uint64_t poll_id) {
  nodes_[node_id].answered_poll_id = std::max(nodes_[node_id].answered_poll_id, poll_id);
}

bool OldDiskDetector::awaits_answer(NodeId node_id, const Consultation& consultation,
                                    NodeId witness_id) const {
  return witness_id != node_id &&
         nodes_[witness_id].answered_poll_id < consultation.first_poll_id &&
         may_have_served(witness_id);
}

bool OldDiskDetector::may_have_served(NodeId node_id) const {
  if (get_failure_log().find_latest_entry(node_id) != nullptr) return true;
  return nodes_[node_id].is_inherited &&
         (consensus_ == nullptr || !consensus_->has_complete_history(node_id));
}

std::optional<NodeId> OldDiskDetector::find_absent_node(NodeId node_id) const {
  for (NodeId other_id = 0; other_id < nodes_.size(); ++other_id) {
    if (other_id != node_id && !nodes_[other_id].is_present && may_have_served(other_id)) {
      return other_id;
    }
  }
  return std::nullopt;
}

std::optional<std::string> OldDiskDetector::find_absent_witness(NodeId node_id) const {
  const auto found = consultations_.find(node_id);
  if (found == consultations_.end() || found->second.witnesses == WitnessSet::kNone ||
      std::ranges::binary_search(open_poll_ids_, found->second.first_poll_id)) {
    return std::nullopt;
  }
  for (NodeId witness_id = 0; witness_id < nodes_.size(); ++witness_id) {
    if (awaits_answer(node_id, found->second, witness_id)) return describe_replicas(witness_id);
  }
  return found->second.witnesses == WitnessSet::kNodes ? std::nullopt : find_unmerged_witness();
}

std::optional<std::string> OldDiskDetector::find_unmerged_witness() const {
  if (nodes_.size() < file_node_count_) return describe_replicas(nodes_.size());
  if (const std::string* address = consensus_ ? consensus_->find_unmerged_manager() : nullptr) {
    return "manager " + *address;
  }
  return std::nullopt;
}

std::vector<NodeId> OldDiskDetector::list_consulted_nodes() const {
  std::vector<NodeId> node_ids;
  node_ids.reserve(consultations_.size());
  for (const auto& [node_id, consultation] : consultations_) node_ids.push_back(node_id);
  return node_ids;
}

void OldDiskDetector::consult_peers(NodeId node_id, WitnessSet witnesses, Task on_done) {
  nodes_[node_id].consulted_ballot = get_failure_log().find_latest_entry(node_id)->ballot;
  if (is_rule_enabled(SafetyRule::kPeerConsultation)) {
    consultations_[node_id] = {request_poll(node_id), witnesses, std::move(on_done)};
  } else {
    consultations_[node_id] = {.on_done = std::move(on_done)};
    consultation_timer_.defer([this] { advance_consultations(); });
  }
}

uint64_t OldDiskDetector::request_poll(NodeId node_id) {
  return open_poll_ids_.emplace_back(poll_replicas_(node_id, [this] {
    open_poll_ids_.pop_front();
    consultation_timer_.defer([this] { advance_consultations(); });
  }));
}

void OldDiskDetector::advance_consultations() {
  for (const NodeId node_id : list_consulted_nodes()) {
    const Consultation& consultation = consultations_.at(node_id);
    if (std::ranges::binary_search(open_poll_ids_, consultation.first_poll_id)) continue;
    if (!find_absent_witness(node_id)) {
      consultations_.extract(node_id).mapped().on_done();
      continue;
    }
    // A witness may have connected after the last poll.
    for (NodeId witness_id = 0; witness_id < nodes_.size() && open_poll_ids_.empty();
         ++witness_id) {
      if (nodes_[witness_id].is_present && awaits_answer(node_id, consultation, witness_id)) {
        request_poll(node_id);
      }
    }
  }
  if (consultations_.empty() || consultation_timer_.is_pending()) return;
  consultation_timer_.start_after(kPresenceCheckInterval, [this] { advance_consultations(); });
}

void OldDiskDetector::record_reverted_ballot(NodeId node_id, Ballot ballot,
                                             RevertEvidence evidence) {
  // No log has this record, so every election and every later failure entry lacks it.
  const Lsn lsn = make_lsn(ballot, static_cast<uint64_t>(evidence));
  if (nodes_[node_id].persisted_lsn == lsn || is_loss_accepted(get_failure_log(), node_id, lsn)) {
    return;
  }
  raise_persisted_lsn(node_id, lsn, /*term_id=*/0);
  store_persisted_lsn(node_id);
  // Fences the primary, and makes the acceptance of the next forced recovery cover `ballot`.
  Ballot& issued_ballot = keeper_.modify_state().ballots[node_id].ballot;
  issued_ballot = std::clamp(ballot + 1, issued_ballot, kMaxBallot);
  poll_replicas_(node_id, [] {});
}

bool OldDiskDetector::has_unknown_term(const DataLossClaim& claim) const {
  const Ballot ballot = get_lsn_ballot(claim.persisted_lsn);
  // Otherwise the manager may still adopt the term's entry from a replica.
  bool is_log_complete = nodes_[claim.node_id].is_present;
  for (const FailureEntry& entry : get_failure_log().get_entries_after(0)) {
    if (entry.node_id != claim.node_id) continue;
    if (entry.ballot == ballot && entry.term_id == claim.term_id) return false;
    is_log_complete |= entry.ballot >= ballot;
  }
  return is_log_complete;
}

bool OldDiskDetector::verify_claim(const DataLossClaim& claim) {
  if (claim.node_id >= nodes_.size()) return false;
  if (prover_ && claim.persistence_proof ==
                     prover_->compute_proof(claim.node_id, claim.persisted_lsn, claim.term_id)) {
    if (has_confirmed_loss(claim.node_id)) {
      if (!has_unknown_term(claim)) {
        record_witnessed_lsn(claim.node_id, claim.persisted_lsn, claim.term_id);
      }
    } else if (is_data_loss(get_failure_log(), claim.node_id, claim.persisted_lsn)) {
      raise_persisted_lsn(claim.node_id, claim.persisted_lsn, claim.term_id);
      // The node's supervisor acts on the reports that this requests.
      poll_replicas_(claim.node_id, [] {});
    } else if (has_unknown_term(claim)) {
      record_reverted_ballot(claim.node_id, get_lsn_ballot(claim.persisted_lsn),
                             RevertEvidence::kAbandonedTerm);
    }
  }
  if (get_lsn_ballot(claim.persisted_lsn) <= get_lsn_ballot(get_claimed_lsn(claim.node_id)) ||
      !is_data_loss(get_failure_log(), claim.node_id, claim.persisted_lsn)) {
    return true;
  }
  spdlog::warn("a client claims that durable updates are lost: node_id={} persisted_lsn={:#x}",
               claim.node_id, claim.persisted_lsn);
  nodes_[claim.node_id].claimed_lsn = claim.persisted_lsn;
  poll_replicas_(claim.node_id, [] {});
  return true;
}

Lsn OldDiskDetector::get_claimed_lsn(NodeId node_id) const {
  const Lsn lsn = nodes_[node_id].claimed_lsn;
  return is_data_loss(get_failure_log(), node_id, lsn) ? lsn : 0;
}

}  // namespace minitx

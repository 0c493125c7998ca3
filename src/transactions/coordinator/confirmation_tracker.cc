#include "coordinator/confirmation_tracker.h"

#include <algorithm>

namespace minitx {
namespace {

// Per node. Later attempts are unlikely to have reached a node that has not answered this many.
constexpr size_t kMaxRepeatedAbortCount = 4096;
// Outcomes of this total size are confirmed at once, and not only with a later prepare.
constexpr uint64_t kEagerConfirmationBytes = 16384;
// Outcomes of this total size are confirmed after a delay, so that idle clients occupy hardly any
// of a node's retained bytes.
constexpr uint64_t kDelayedConfirmationBytes = 1024;
constexpr Duration kConfirmationDelay = 250ms;
// Each prepare, and its record, repeats this many attempts in resolution at most.
constexpr size_t kMaxListedSequenceCount = 16;
// What an outcome counts besides its reads and allocations.
constexpr uint64_t kOutcomeOverheadBytes = 32;

}  // namespace

ConfirmationTracker::NodeTraffic& ConfirmationTracker::get_traffic(NodeId node_id) {
  // A dependency can name a node that the membership lacks.
  if (node_id >= traffic_.size()) {
    traffic_.resize(std::max<size_t>(node_id + 1, links_.get_nodes().size()));
  }
  return traffic_[node_id];
}

// An attempt in resolution can stay open for as long as a node is down, so it is listed by itself
// and does not hold back `end_sequence`. With too many of them, only send_confirmation covers the
// later outcomes.
void ConfirmationTracker::add_prepare(NodeId node_id, Prepare& prepare) {
  NodeTraffic& traffic = get_traffic(node_id);
  traffic.voting_sequences.append_sequence(prepare.sequence);
  Confirmation& confirmation = prepare.confirmation;
  confirmation.end_sequence = traffic.voting_sequences.get_lowest();
  confirmation.open_sequences.clear();
  for (const uint64_t sequence : traffic.resolving_sequences) {
    if (confirmation.open_sequences.size() == kMaxListedSequenceCount) {
      confirmation.end_sequence = std::min(confirmation.end_sequence, sequence);
      break;
    }
    confirmation.open_sequences.push_back(sequence);
  }
}

// The threshold grows with the list of open attempts, which keeps the cost per outcome constant.
void ConfirmationTracker::confirm_if_due(NodeId node_id) {
  const NodeTraffic& traffic = get_traffic(node_id);
  const size_t open_count =
      traffic.voting_sequences.get_size() + traffic.resolving_sequences.size();
  if (traffic.unconfirmed_bytes >= kEagerConfirmationBytes + open_count * sizeof(uint64_t)) {
    return send_confirmation(node_id);
  }
  if (traffic.unconfirmed_bytes < kDelayedConfirmationBytes || confirmation_timer_.is_pending())
    return;
  confirmation_timer_.start_after(kConfirmationDelay, [this] {
    for (NodeId other_node_id = 0; other_node_id < traffic_.size(); ++other_node_id) {
      if (traffic_[other_node_id].unconfirmed_bytes >= kDelayedConfirmationBytes) {
        send_confirmation(other_node_id);
      }
    }
  });
}

// Unlike fill_confirmation, this lists the voting attempts too, since one can wait for a lock until
// its timeout.
void ConfirmationTracker::send_confirmation(NodeId node_id) {
  NodeTraffic& traffic = get_traffic(node_id);
  NodeLink& link = links_.get_link(node_id);
  if (!link.is_ready()) return;
  Confirmation confirmation{
      traffic.unconfirmed_end_sequence,
      traffic.voting_sequences.list_sequences(traffic.unconfirmed_end_sequence)};
  std::vector<uint64_t>& open_sequences = confirmation.open_sequences;
  open_sequences.insert(open_sequences.end(), traffic.resolving_sequences.begin(),
                        traffic.resolving_sequences.end());
  std::ranges::sort(open_sequences);
  link.send(confirmation);
  traffic.unconfirmed_bytes = 0;
}

void ConfirmationTracker::record_reply(NodeId node_id, uint64_t sequence) {
  NodeTraffic& traffic = get_traffic(node_id);
  if (sequence >= traffic.abort_end_sequence) traffic.aborted_sequences.clear();
}

void ConfirmationTracker::record_resolution(NodeId node_id, uint64_t sequence) {
  get_traffic(node_id).voting_sequences.erase_sequence(sequence);
  get_traffic(node_id).resolving_sequences.insert(sequence);
}

void ConfirmationTracker::close_attempt(const Transaction& transaction, Decision* decision,
                                        size_t skipped_index) {
  const bool is_resolving = transaction.stage == Transaction::Stage::kResolving;
  // With one participant, only a prepare that is still queued needs to hear of an abort.
  const bool is_announced =
      decision != nullptr && (transaction.participants.size() > 1 || !decision->is_commit);
  uint64_t outcome_bytes = kOutcomeOverheadBytes;
  for (const VoteSummary& vote : transaction.tally.get_decision().votes) {
    outcome_bytes += vote.allocations.size() * sizeof(uint64_t);
  }
  for (size_t index = 0; index < transaction.participants.size(); ++index) {
    const TransactionPlan::Share& share = transaction.plan.get_shares()[index];
    NodeTraffic& traffic = get_traffic(share.node_id);
    if (is_resolving) {
      traffic.resolving_sequences.erase(transaction.sequence);
    } else {
      traffic.voting_sequences.erase_sequence(transaction.sequence);
    }
    NodeLink& link = links_.get_link(share.node_id);
    if (index == skipped_index) continue;
    if (is_announced && link.is_ready()) link.send_with_watermarks(*decision);
    if (!transaction.plan.is_update()) continue;
    if (is_resolving && is_announced && !decision->is_commit &&
        transaction.participants.size() > 1 &&
        traffic.aborted_sequences.size() < kMaxRepeatedAbortCount) {
      traffic.aborted_sequences.push_back(transaction.sequence);
      traffic.abort_end_sequence = next_sequence_;
    }
    traffic.unconfirmed_bytes += outcome_bytes + share.read_bytes;
    traffic.unconfirmed_end_sequence =
        std::max(traffic.unconfirmed_end_sequence, transaction.sequence + 1);
    confirm_if_due(share.node_id);
  }
}

void ConfirmationTracker::handle_link_up(NodeId node_id) {
  // A vote that stays open can commit in a salvage that lacks the revocation.
  NodeTraffic& traffic = get_traffic(node_id);
  for (const uint64_t sequence : traffic.aborted_sequences) {
    links_.get_link(node_id).send(Decision{.attempt_id = {client_id_, sequence}});
  }
  traffic.abort_end_sequence = next_sequence_;
  confirm_if_due(node_id);
}

}  // namespace minitx

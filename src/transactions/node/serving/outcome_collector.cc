#include "node/serving/outcome_collector.h"

namespace minitx {
namespace {

// Each round asks one in kRoundsPerPeer of the peers, and those that hold up many outcomes.
constexpr Duration kProgressInterval = 250ms;
constexpr uint32_t kRoundsPerPeer = 16;
constexpr uint32_t kUrgentOutcomeCount = 256;
// With this many bytes of outcomes, each round asks every peer that holds one up.
constexpr size_t kUrgentOutcomeBytes = size_t{16} << 20;

}  // namespace

OutcomeCollector::OutcomeCollector(PrimaryContext& context, NodeLinks& links)
    : context_(context),
      links_(links),
      expiry_timer_(context.scheduler),
      progress_timer_(context.scheduler),
      round_count_(context.node_id) {
  for (const ClientId client_id : context_.state.get_outcomes().get_client_ids()) {
    schedule_expiry(client_id);
  }
  schedule_progress_requests();
}

void OutcomeCollector::handle_client_connect(ClientId client_id, Token token) {
  Presence& presence = presences_[client_id];
  if (presence.connection_count++ == 0) expiries_.erase({presence.expiry_time, client_id});
  if (!context_.state.get_outcomes().has_client(client_id)) {
    context_.apply_record(ClientArrivalRecord{client_id, token}, Urgency::kLazy);
  }
}

void OutcomeCollector::handle_client_disconnect(ClientId client_id) {
  if (--presences_.at(client_id).connection_count > 0) return;
  if (context_.state.get_outcomes().has_client(client_id)) {
    schedule_expiry(client_id);
  } else {
    presences_.erase(client_id);
  }
}

// An outcome that is dropped unconfirmed makes the node answer "unknown" for every older token
// whose arrival record it lacks. So the outcomes are confirmed first, and a client that may get
// another stays until its timeout.
void OutcomeCollector::release_client(ClientId client_id, const RequestTable& requests) {
  if (context_.state.get_outcomes().get_retained_bytes(client_id) > 0) {
    context_.apply_record(ClientConfirmationRecord{client_id, {.end_sequence = UINT64_MAX}},
                          Urgency::kLazy);
  }
  if (!requests.has_update(client_id)) expire_client(client_id);
}

void OutcomeCollector::expire_client(ClientId client_id) {
  context_.apply_record(ClientExpiryRecord{client_id}, Urgency::kLazy);
}

void OutcomeCollector::schedule_expiry(ClientId client_id) {
  const TimePoint expiry_time = context_.scheduler.get_time() + context_.settings.client_expiry;
  presences_[client_id].expiry_time = expiry_time;
  expiries_.emplace(expiry_time, client_id);
  if (!expiry_timer_.is_pending()) {
    expiry_timer_.start_at(expiry_time, [this] { expire_due_clients(); });
  }
}

void OutcomeCollector::expire_due_clients() {
  while (!expiries_.empty()) {
    const auto [expiry_time, client_id] = *expiries_.begin();
    if (expiry_time > context_.scheduler.get_time()) {
      return expiry_timer_.start_at(expiry_time, [this] { expire_due_clients(); });
    }
    expiries_.erase(expiries_.begin());
    presences_.erase(client_id);
    expire_client(client_id);
  }
}

void OutcomeCollector::schedule_progress_requests() {
  if (progress_timer_.is_pending() || context_.state.get_outcomes().get_peer_outcome_count() == 0) {
    return;
  }
  progress_timer_.start_after(kProgressInterval, [this] { send_progress_requests(); });
}

void OutcomeCollector::handle_progress(NodeId node_id, const Progress& message) {
  const OutcomeTable& outcomes = context_.state.get_outcomes();
  if (node_id >= outcomes.get_pending_votes().size()) return;
  const std::vector<PendingVote>& votes = outcomes.get_pending_votes()[node_id];
  const auto is_false_vote = [&](const PendingVote& vote) {
    return vote.lsn > message.last_lsn &&
           outcomes.find_peer_commit_lsn(vote.attempt_id) <= message.requester_lsn;
  };
  PeerProgress progress{message.persisted_lsn, message.unresolved_lsns};
  if (std::ranges::any_of(votes, is_false_vote)) {
    // The peer's log may never reach such an LSN, so the record lists every vote that stays.
    std::vector<Lsn> kept_lsns;
    for (const PendingVote& vote : votes) {
      if (!progress.is_resolved(vote.lsn) && !is_false_vote(vote)) kept_lsns.push_back(vote.lsn);
    }
    progress = {votes.back().lsn, std::move(kept_lsns)};
  }
  // Outcomes can wait for an absent follower of the peer, which must not make the log grow.
  const auto is_released = [&](const PendingVote& vote) { return progress.is_resolved(vote.lsn); };
  if (std::ranges::none_of(votes, is_released)) return;
  std::erase_if(progress.unresolved_lsns, [&](Lsn lsn) {
    return !std::ranges::binary_search(votes, lsn, {}, &PendingVote::lsn);
  });
  context_.apply_record(PeerProgressRecord{node_id, std::move(progress)}, Urgency::kLazy);
}

void OutcomeCollector::send_progress_requests() {
  const auto& pending_votes = context_.state.get_outcomes().get_pending_votes();
  ++round_count_;
  for (NodeId node_id = 0; node_id < pending_votes.size(); ++node_id) {
    if (pending_votes[node_id].empty()) continue;
    NodeLink& link = links_.get_link(node_id);
    if (!link.is_ready()) {
      link.open_if_closed();
    } else if (pending_votes[node_id].size() >= kUrgentOutcomeCount ||
               context_.state.get_outcomes().get_retained_bytes() >= kUrgentOutcomeBytes ||
               (node_id + round_count_) % kRoundsPerPeer == 0) {
      link.send(ProgressRequest{context_.log.get_last_lsn()});
    }
  }
  schedule_progress_requests();
}

}  // namespace minitx

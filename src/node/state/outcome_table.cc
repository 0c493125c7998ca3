#include "node/state/outcome_table.h"

#include <algorithm>

#include "base/safety_rules.h"
#include "base/sorted_keys.h"

namespace minitx {
namespace {

std::unique_ptr<ClientOutcomes::Results> make_results(ByteView reads,
                                                      const std::vector<VoteSummary>& votes) {
  if (reads.empty() && votes.empty()) return nullptr;
  return std::make_unique<ClientOutcomes::Results>(ClientOutcomes::Results{Bytes(reads), votes});
}

Outcome expand_entry(ClientId client_id, const ClientOutcomes::Entry& entry) {
  Outcome outcome{{client_id, entry.sequence}, entry.token, entry.commit_lsn, entry.local_lsn};
  if (entry.results) {
    outcome.reads = entry.results->reads;
    outcome.votes = entry.results->votes;
  }
  return outcome;
}

}  // namespace

void OutcomeTable::add_client(ClientId client_id, Token first_token) {
  clients_.try_emplace(client_id, Client{first_token, {}});
}

void OutcomeTable::confirm_outcomes(ClientId client_id, const Confirmation& confirmation) {
  const auto client = clients_.find(client_id);
  if (client != clients_.end()) client->second.outcomes.remove_confirmed_entries(confirmation);
}

void OutcomeTable::expire_client(ClientId client_id) {
  const auto client = clients_.find(client_id);
  if (client == clients_.end()) return;
  for (const ClientOutcomes::Entry& entry : client->second.outcomes.get_entries()) {
    expired_token_ = std::max(expired_token_, entry.token);
  }
  clients_.erase(client);
}

void OutcomeTable::add_outcome(Lsn commit_lsn, const CommitRecord& record) {
  const AttemptId& attempt_id = record.attempt_id;
  if (const auto client = clients_.find(attempt_id.client_id); client != clients_.end()) {
    ClientOutcomes& outcomes = client->second.outcomes;
    outcomes.remove_confirmed_entries(record.confirmation);
    outcomes.add_entry({attempt_id.sequence, record.token, commit_lsn, record.local_lsn,
                        make_results(record.reads, record.votes)});
  } else {
    expired_token_ = std::max(expired_token_, record.token);
  }
  if (record.votes.size() <= 1 || !is_rule_enabled(SafetyRule::kOutcomeRetention)) return;
  PeerOutcome& peer_outcome = peer_outcomes_[attempt_id];
  peer_outcome.outcome = {attempt_id, record.token, commit_lsn, record.local_lsn, {}, record.votes};
  for (const VoteSummary& vote : record.votes) {
    if (vote.node_id != node_id_) add_pending_vote(vote.node_id, vote.lsn, peer_outcome);
  }
  if (peer_outcome.pending_vote_count == 0) peer_outcomes_.erase(attempt_id);
}

void OutcomeTable::add_pending_vote(NodeId node_id, Lsn lsn, PeerOutcome& peer_outcome) {
  if (!pending_votes_.try_emplace({node_id, lsn}, peer_outcome.outcome.attempt_id).second) return;
  if (node_id >= pending_vote_counts_.size()) pending_vote_counts_.resize(node_id + 1);
  ++pending_vote_counts_[node_id];
  ++peer_outcome.pending_vote_count;
}

OutcomeTable::PendingVotes::iterator OutcomeTable::remove_pending_vote(
    PendingVotes::iterator vote) {
  --pending_vote_counts_[vote->first.first];
  const auto peer_outcome = peer_outcomes_.find(vote->second);
  if (--peer_outcome->second.pending_vote_count == 0) peer_outcomes_.erase(peer_outcome);
  return pending_votes_.erase(vote);
}

void OutcomeTable::remove_outcome(const AttemptId& attempt_id) {
  if (const auto client = clients_.find(attempt_id.client_id); client != clients_.end()) {
    client->second.outcomes.remove_entry(attempt_id.sequence);
  }
  if (const std::optional<Outcome> outcome = find_peer_outcome(attempt_id)) {
    for (const VoteSummary& vote : outcome->votes) {
      const auto pending_vote = pending_votes_.find({vote.node_id, vote.lsn});
      if (pending_vote != pending_votes_.end()) remove_pending_vote(pending_vote);
    }
  }
}

void OutcomeTable::apply_peer_progress(NodeId node_id, const Progress& progress) {
  const std::vector<Lsn>& unresolved_lsns = progress.unresolved_lsns;
  auto vote = pending_votes_.lower_bound({node_id, 0});
  while (vote != pending_votes_.end() &&
         vote->first <= std::pair(node_id, progress.persisted_lsn)) {
    const bool is_unresolved =
        std::binary_search(unresolved_lsns.begin(), unresolved_lsns.end(), vote->first.second);
    vote = is_unresolved ? std::next(vote) : remove_pending_vote(vote);
  }
}

std::optional<Outcome> OutcomeTable::find_client_outcome(const AttemptId& attempt_id) const {
  const auto client = clients_.find(attempt_id.client_id);
  if (client == clients_.end()) return std::nullopt;
  const ClientOutcomes::Entry* entry = client->second.outcomes.find_entry(attempt_id.sequence);
  if (entry == nullptr) return std::nullopt;
  return expand_entry(attempt_id.client_id, *entry);
}

std::optional<Outcome> OutcomeTable::find_peer_outcome(const AttemptId& attempt_id) const {
  const auto found = peer_outcomes_.find(attempt_id);
  if (found == peer_outcomes_.end()) return std::nullopt;
  return found->second.outcome;
}

bool OutcomeTable::may_have_expired(ClientId client_id, Token token) const {
  const auto client = clients_.find(client_id);
  const bool is_known_since_token = client != clients_.end() && client->second.first_token <= token;
  return !is_known_since_token && token <= expired_token_ &&
         is_rule_enabled(SafetyRule::kExpiredClientUnknown);
}

size_t OutcomeTable::count_outcomes() const {
  size_t count = peer_outcomes_.size();
  for (const auto& [client_id, client] : clients_) count += client.outcomes.get_entries().size();
  return count;
}

std::vector<ClientId> OutcomeTable::get_client_ids() const { return get_sorted_keys(clients_); }

OutcomeSnapshot OutcomeTable::make_snapshot() const {
  OutcomeSnapshot snapshot{.expired_token = expired_token_};
  for (const ClientId client_id : get_client_ids()) {
    const Client& client = clients_.at(client_id);
    snapshot.clients.push_back({client_id, client.first_token});
    for (const ClientOutcomes::Entry& entry : client.outcomes.get_entries()) {
      snapshot.client_outcomes.push_back(expand_entry(client_id, entry));
    }
  }
  for (const auto& [attempt_id, peer_outcome] : peer_outcomes_) {
    snapshot.peer_outcomes.push_back(peer_outcome.outcome);
  }
  for (const auto& [vote, attempt_id] : pending_votes_) {
    snapshot.pending_votes.push_back({vote.first, vote.second, attempt_id});
  }
  return snapshot;
}

bool OutcomeTable::restore_snapshot(OutcomeSnapshot snapshot) {
  expired_token_ = snapshot.expired_token;
  for (const ClientArrivalRecord& client : snapshot.clients) {
    add_client(client.client_id, client.token);
  }
  for (const Outcome& outcome : snapshot.client_outcomes) {
    const auto client = clients_.find(outcome.attempt_id.client_id);
    if (client == clients_.end()) return false;
    client->second.outcomes.add_entry({outcome.attempt_id.sequence, outcome.token,
                                       outcome.commit_lsn, outcome.local_lsn,
                                       make_results(outcome.reads, outcome.votes)});
  }
  for (Outcome& outcome : snapshot.peer_outcomes) {
    PeerOutcome& peer_outcome = peer_outcomes_[outcome.attempt_id];
    peer_outcome.outcome = std::move(outcome);
  }
  for (const PendingVote& vote : snapshot.pending_votes) {
    const auto peer_outcome = peer_outcomes_.find(vote.attempt_id);
    if (peer_outcome == peer_outcomes_.end() || vote.node_id >= kMaxNodeCount) return false;
    add_pending_vote(vote.node_id, vote.lsn, peer_outcome->second);
  }
  return true;
}

}  // namespace minitx

#include "node/state/outcome_table.h"

#include <algorithm>

#include "base/errors.h"
#include "base/safety_rules.h"
#include "base/sorted_keys.h"

namespace minitx {
namespace {

// The encoding of ClientOutcomes::Entry::results.
template <typename Reads, typename Votes>
struct Results {
  Reads& reads;
  Votes& votes;
  MINITX_COMPACT_FIELDS(reads, votes)
};

// `source` is a CommitRecord or an Outcome.
template <typename Source>
ClientOutcomes::Entry make_entry(const Source& source, Lsn commit_lsn, ByteView reads) {
  return {source.attempt_id.sequence, source.token, commit_lsn, source.local_lsn,
          reads.empty() && source.votes.empty()
              ? Bytes()
              : encode(Results<ByteView, const std::vector<VoteSummary>>{reads, source.votes})};
}

Outcome expand_entry(ClientId client_id, const ClientOutcomes::Entry& entry) {
  Outcome outcome{{client_id, entry.sequence}, entry.token, entry.commit_lsn, entry.local_lsn};
  Results<ByteView, std::vector<VoteSummary>> results{outcome.reads, outcome.votes};
  MINITX_CHECK(entry.results.empty() || decode_into(entry.results, results),
               "malformed results: commit_lsn={:#x}", entry.commit_lsn);
  return outcome;
}

}  // namespace

void OutcomeTable::add_client(ClientId client_id, Token first_token) {
  clients_.try_emplace(client_id, Client{first_token, {}});
}

bool OutcomeTable::update_client(ClientId client_id,
                                 absl::FunctionRef<void(ClientOutcomes&)> update) {
  const auto client = clients_.find(client_id);
  if (client == clients_.end()) return false;
  ClientOutcomes& outcomes = client->second.outcomes;
  retained_bytes_ -= outcomes.get_retained_bytes();
  update(outcomes);
  retained_bytes_ += outcomes.get_retained_bytes();
  return true;
}

void OutcomeTable::confirm_outcomes(ClientId client_id, const Confirmation& confirmation) {
  update_client(client_id,
                [&](ClientOutcomes& outcomes) { outcomes.remove_confirmed_entries(confirmation); });
}

void OutcomeTable::expire_client(ClientId client_id) {
  const auto client = clients_.find(client_id);
  if (client == clients_.end()) return;
  for (const ClientOutcomes::Entry& entry : client->second.outcomes.get_entries()) {
    expired_token_ = std::max(expired_token_, entry.token);
  }
  retained_bytes_ -= client->second.outcomes.get_retained_bytes();
  clients_.erase(client);
}

void OutcomeTable::add_outcome(Lsn commit_lsn, const CommitRecord& record) {
  const AttemptId& attempt_id = record.attempt_id;
  const bool is_kept = update_client(attempt_id.client_id, [&](ClientOutcomes& outcomes) {
    outcomes.remove_confirmed_entries(record.confirmation);
    outcomes.add_entry(make_entry(record, commit_lsn, record.reads));
  });
  if (!is_kept) expired_token_ = std::max(expired_token_, record.token);
  if (record.votes.size() <= 1 || !is_rule_enabled(SafetyRule::kOutcomeRetention)) return;
  PeerOutcome& peer_outcome = set_peer_outcome(attempt_id, make_entry(record, commit_lsn, {}));
  for (const VoteSummary& vote : record.votes) {
    if (vote.node_id != node_id_)
      add_pending_vote({vote.node_id, vote.lsn, attempt_id}, peer_outcome);
  }
  remove_unawaited_outcome(attempt_id, peer_outcome);
}

OutcomeTable::PeerOutcome& OutcomeTable::set_peer_outcome(const AttemptId& attempt_id,
                                                          ClientOutcomes::Entry entry) {
  const auto [found, is_new] = peer_outcomes_.try_emplace(attempt_id);
  PeerOutcome& outcome = found->second;
  if (!is_new) retained_bytes_ -= outcome.entry.get_retained_bytes();
  outcome.entry = std::move(entry);
  retained_bytes_ += outcome.entry.get_retained_bytes();
  return outcome;
}

void OutcomeTable::remove_unawaited_outcome(const AttemptId& attempt_id,
                                            const PeerOutcome& outcome) {
  if (outcome.pending_vote_count > 0) return;
  retained_bytes_ -= outcome.entry.get_retained_bytes();
  peer_outcomes_.erase(attempt_id);
}

// Two attempts can have the same LSN, because a client may have reported a false one.
void OutcomeTable::add_pending_vote(const PendingVote& vote, PeerOutcome& outcome) {
  if (vote.node_id >= pending_votes_.size()) pending_votes_.resize(vote.node_id + 1);
  std::vector<PendingVote>& votes = pending_votes_[vote.node_id];
  // Decisions arrive in nearly the order of their votes.
  const auto previous = std::find_if(votes.rbegin(), votes.rend(), [&](const PendingVote& other) {
    return other.lsn <= vote.lsn;
  });
  votes.insert(previous.base(), vote);
  ++outcome.pending_vote_count;
  retained_bytes_ += sizeof(vote);
}

void OutcomeTable::remove_outcome(const AttemptId& attempt_id) {
  update_client(attempt_id.client_id,
                [&](ClientOutcomes& outcomes) { outcomes.remove_entry(attempt_id.sequence); });
  const std::optional<Outcome> outcome = find_peer_outcome(attempt_id);
  if (!outcome) return;
  for (const VoteSummary& vote : outcome->votes) {
    remove_pending_votes(vote.node_id, vote.lsn,
                         [&](const PendingVote& other) { return other.attempt_id == attempt_id; });
  }
}

void OutcomeTable::apply_peer_progress(NodeId node_id, const PeerProgress& progress) {
  remove_pending_votes(node_id, /*min_lsn=*/0,
                       [&](const PendingVote& vote) { return progress.is_resolved(vote.lsn); });
}

void OutcomeTable::remove_pending_votes(NodeId node_id, Lsn min_lsn,
                                        absl::FunctionRef<bool(const PendingVote&)> is_selected) {
  if (node_id >= pending_votes_.size()) return;
  std::vector<PendingVote>& votes = pending_votes_[node_id];
  // A rollback removes the latest commit first, so few votes follow `min_lsn`.
  const auto begin = std::ranges::lower_bound(votes, min_lsn, {}, &PendingVote::lsn);
  const auto end = std::remove_if(begin, votes.end(), [&](const PendingVote& vote) {
    if (!is_selected(vote)) return false;
    PeerOutcome& outcome = peer_outcomes_.at(vote.attempt_id);
    --outcome.pending_vote_count;
    retained_bytes_ -= sizeof(vote);
    remove_unawaited_outcome(vote.attempt_id, outcome);
    return true;
  });
  votes.erase(end, votes.end());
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
  return expand_entry(attempt_id.client_id, found->second.entry);
}

Lsn OutcomeTable::find_peer_commit_lsn(const AttemptId& attempt_id) const {
  const auto found = peer_outcomes_.find(attempt_id);
  return found == peer_outcomes_.end() ? 0 : found->second.entry.commit_lsn;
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

size_t OutcomeTable::get_retained_bytes(ClientId client_id) const {
  const auto client = clients_.find(client_id);
  return client == clients_.end() ? 0 : client->second.outcomes.get_retained_bytes();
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
  for (const AttemptId& attempt_id : get_sorted_keys(peer_outcomes_)) {
    snapshot.peer_outcomes.push_back(*find_peer_outcome(attempt_id));
  }
  for (const std::vector<PendingVote>& votes : pending_votes_) {
    snapshot.pending_votes.insert(snapshot.pending_votes.end(), votes.begin(), votes.end());
  }
  return snapshot;
}

bool OutcomeTable::restore_snapshot(const OutcomeSnapshot& snapshot) {
  expired_token_ = snapshot.expired_token;
  for (const ClientArrivalRecord& client : snapshot.clients) {
    add_client(client.client_id, client.token);
  }
  for (const Outcome& outcome : snapshot.client_outcomes) {
    const bool is_known =
        update_client(outcome.attempt_id.client_id, [&](ClientOutcomes& outcomes) {
          outcomes.add_entry(make_entry(outcome, outcome.commit_lsn, outcome.reads));
        });
    if (!is_known) return false;
  }
  for (const Outcome& outcome : snapshot.peer_outcomes) {
    set_peer_outcome(outcome.attempt_id, make_entry(outcome, outcome.commit_lsn, outcome.reads));
  }
  for (const PendingVote& vote : snapshot.pending_votes) {
    const auto peer_outcome = peer_outcomes_.find(vote.attempt_id);
    if (peer_outcome == peer_outcomes_.end() || vote.node_id >= kMaxNodeCount) return false;
    add_pending_vote(vote, peer_outcome->second);
  }
  return true;
}

}  // namespace minitx

// The committed outcomes that a client or another participant may still ask for (S5).
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <optional>
#include <vector>

#include "node/state/client_outcomes.h"
#include "node/state/records.h"

namespace minitx {

struct Outcome {
  AttemptId attempt_id;
  Token token = 0;
  Lsn commit_lsn = 0;
  Lsn local_lsn = 0;
  ByteView reads;  // Valid until the table, or the encoded snapshot, changes.
  std::vector<VoteSummary> votes;
  MINITX_FIELDS(attempt_id, token, commit_lsn, local_lsn, reads, votes)
};

// Another participant's vote that is not known to have a persisted outcome record.
struct PendingVote {
  NodeId node_id = 0;
  Lsn lsn = 0;
  AttemptId attempt_id;
  MINITX_FIELDS(node_id, lsn, attempt_id)
};

struct OutcomeSnapshot {
  Token expired_token = 0;
  std::vector<ClientArrivalRecord> clients;
  std::vector<Outcome> client_outcomes;
  std::vector<Outcome> peer_outcomes;
  std::vector<PendingVote> pending_votes;
  MINITX_FIELDS(expired_token, clients, client_outcomes, peer_outcomes, pending_votes)
};

// An outcome is kept for its client until the client confirms it or expires, and, separately, for
// the other participants until each has persisted its own outcome record.
class OutcomeTable {
 public:
  explicit OutcomeTable(NodeId node_id) : node_id_(node_id) {}

  void add_client(ClientId client_id, Token first_token);
  void confirm_outcomes(ClientId client_id, const Confirmation& confirmation);
  void expire_client(ClientId client_id);
  void add_outcome(Lsn commit_lsn, const CommitRecord& record);
  void remove_outcome(const AttemptId& attempt_id);
  void apply_peer_progress(NodeId node_id, const PeerProgress& progress);

  // A hint that add_outcome follows for the client.
  void prefetch_client(ClientId client_id) const { clients_.prefetch(client_id); }
  bool has_client(ClientId client_id) const { return clients_.contains(client_id); }
  std::optional<Outcome> find_client_outcome(const AttemptId& attempt_id) const;
  std::optional<Outcome> find_peer_outcome(const AttemptId& attempt_id) const;
  // Returns 0 if find_peer_outcome would find nothing.
  Lsn find_peer_commit_lsn(const AttemptId& attempt_id) const;
  // Returns whether an outcome of the client's connection `token` may have been dropped
  // unconfirmed.
  bool may_have_expired(ClientId client_id, Token token) const;

  // In ascending order.
  std::vector<ClientId> get_client_ids() const;
  // By node id: that participant's votes for which outcomes wait, by LSN.
  const std::vector<std::vector<PendingVote>>& get_pending_votes() const { return pending_votes_; }
  size_t get_client_count() const { return clients_.size(); }
  size_t get_peer_outcome_count() const { return peer_outcomes_.size(); }
  size_t count_outcomes() const;
  // The memory of all outcomes, and of those that are kept for one client.
  size_t get_retained_bytes() const { return retained_bytes_; }
  size_t get_retained_bytes(ClientId client_id) const;

  OutcomeSnapshot make_snapshot() const;
  // Returns false if `snapshot` is inconsistent.
  bool restore_snapshot(const OutcomeSnapshot& snapshot);

 private:
  struct Client {
    Token first_token = 0;
    ClientOutcomes outcomes;
  };
  struct PeerOutcome {
    ClientOutcomes::Entry entry;
    size_t pending_vote_count = 0;
  };

  // Calls `update` with the outcomes of the client. Returns false if there is no such client.
  bool update_client(ClientId client_id, absl::FunctionRef<void(ClientOutcomes&)> update);
  PeerOutcome& set_peer_outcome(const AttemptId& attempt_id, ClientOutcomes::Entry entry);
  void remove_unawaited_outcome(const AttemptId& attempt_id, const PeerOutcome& outcome);
  void add_pending_vote(const PendingVote& vote, PeerOutcome& outcome);
  // Also removes each outcome that then waits for no vote.
  void remove_pending_votes(NodeId node_id, Lsn min_lsn,
                            absl::FunctionRef<bool(const PendingVote&)> is_selected);

  const NodeId node_id_;
  absl::flat_hash_map<ClientId, Client> clients_;
  // The highest token of any outcome that was dropped unconfirmed. It stands in for a list of the
  // expired clients, which would grow without bound.
  Token expired_token_ = 0;
  absl::flat_hash_map<AttemptId, PeerOutcome> peer_outcomes_;
  std::vector<std::vector<PendingVote>> pending_votes_;
  size_t retained_bytes_ = 0;
};

}  // namespace minitx

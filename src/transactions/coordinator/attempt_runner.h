// The commit protocol of a client.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "coordinator/attempt_gate.h"
#include "coordinator/ballot_checker.h"
#include "coordinator/durability_announcer.h"
#include "coordinator/outcome_resolver.h"

namespace minitx {

// Sends attempts of a transaction until one commits or fails a compare, or none may start. Another
// attempt starts only after the last one is certainly aborted.
//
// The caller owns the transactions. At the end of each event in which it called the runner, and in
// `on_wakeup`, it calls pop_finished_transaction until that returns nullptr.
class AttemptRunner final : private BallotChecker::Observer {
 public:
  // `on_wakeup` is called only from timers and connections, never inside a method.
  AttemptRunner(ClientId client_id, const DurabilityTable& durability, NodeLinks& links,
                DurabilityAnnouncer& announcer, Scheduler& scheduler,
                const std::function<void()>& on_wakeup);

  // Starts the attempts whose wait has ended. Returns nullptr, or a transaction in Stage::kIdle
  // whose `result` and `vector` are set, and to which the runner keeps no reference.
  Transaction* pop_finished_transaction();

  // Precondition: the transaction has no open attempt.
  void start_attempt(Transaction& transaction);
  // Sets `is_expiring`, and aborts the transaction or, if that is too late, finds out its outcome.
  void expire_transaction(Transaction& transaction);
  // Frees the locks of every attempt that awaits a vote. Its participants could do so only once
  // all of them answer.
  void revoke_open_attempts();
  // Retries the transaction if a new failure entry has lost its current attempt or a point that
  // it waits for.
  void check_for_loss(Transaction& transaction);
  // For a finished transaction whose `vector` is lost: retries it, unless it may stay committed.
  void handle_lost_result(Transaction& transaction);

  void handle_reply(NodeId node_id, Reply& reply);
  void handle_voter_set(NodeId node_id, const VoterSet& voters);
  void handle_blocking(uint64_t sequence);
  void handle_persisted_lsn(NodeId node_id) { gate_.handle_persisted_lsn(node_id); }
  void handle_new_connection(NodeId node_id);
  bool awaits_reply(NodeId node_id) { return !tracker_.get_voting_sequences(node_id).is_empty(); }
  bool is_resolving(NodeId node_id) { return !tracker_.get_resolving_sequences(node_id).empty(); }
  void handle_link_up(NodeId node_id);
  void handle_link_down(NodeId node_id, bool was_ready);

 private:
  Status check_request_sizes(const Transaction& transaction, size_t excess_bytes);
  void send_prepares(Transaction& transaction);
  // Returns nullptr until the node has sent a VoterSet.
  BallotChecker* find_ballot_checker(NodeId node_id) const {
    return node_id < ballot_checkers_.size() ? ballot_checkers_[node_id].get() : nullptr;
  }
  // Returns Prepare::checked_voter_set_id.
  uint64_t start_ballot_check(const Transaction& transaction);
  void start_resolution(Transaction& transaction);

  void handle_confirmed_reply(NodeId node_id, Reply& reply) override;
  void handle_unconfirmed_read(uint64_t sequence) override;
  void apply_reply(NodeId node_id, Reply& reply);
  void handle_vote(Transaction& transaction, size_t participant_index, Reply& reply);
  void handle_failure(Transaction& transaction, size_t participant_index, const Reply& reply);
  void handle_reserved_range(Transaction& transaction, NodeId node_id, const Reply& reply);
  void handle_abort(Transaction& transaction, NodeId node_id, const Reply& reply);
  void handle_refusal(Transaction& transaction, const Reply& reply);
  void conclude_if_decided(Transaction& transaction);

  // See ConfirmationTracker::close_attempt.
  void close_attempt(Transaction& transaction, Decision* decision,
                     size_t skipped_index = kNoParticipant);
  void abort_attempt(Transaction& transaction, size_t skipped_index = kNoParticipant);
  void retry_transaction(Transaction& transaction, Status reason, Duration backoff = {});
  void fail_transaction(Transaction& transaction, Status status);
  void finish_transaction(Transaction& transaction);

  static constexpr size_t kNoParticipant = ~size_t{0};

  const ClientId client_id_;
  const DurabilityTable& durability_;
  NodeLinks& links_;
  DurabilityAnnouncer& announcer_;
  Scheduler& scheduler_;
  const std::function<void()> on_wakeup_;
  std::vector<std::unique_ptr<BallotChecker>> ballot_checkers_;  // By node id.
  AttemptGate gate_;
  ConfirmationTracker tracker_{client_id_, links_, scheduler_};
  OutcomeResolver resolver_;
  std::deque<Transaction*> finished_transactions_;
  absl::flat_hash_map<uint64_t, Transaction*> attempts_;  // By sequence.
  Prepare prepare_;                                       // Reused for its capacity.
};

}  // namespace minitx

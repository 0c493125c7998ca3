// The commit protocol of a client.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include "coordinator/attempt_gate.h"
#include "coordinator/ballot_checker.h"
#include "coordinator/durability_announcer.h"
#include "coordinator/sequence_set.h"
#include "coordinator/transaction.h"
#include "protocol/node_links.h"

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

  // See Settings::client_confirms_reads. `network` must outlive the runner.
  void enable_ballot_checks(ClusterId cluster_id, Network& network);

  // Starts the attempts whose wait has ended. Returns nullptr, or a transaction in Stage::kIdle
  // whose `result` and `vector` are set, and to which the runner keeps no reference.
  Transaction* pop_finished_transaction();

  // Precondition: the transaction has no open attempt.
  void start_attempt(Transaction& transaction);
  // Sets `is_expiring`, and aborts the transaction or, if that is too late, finds out its outcome.
  void expire_transaction(Transaction& transaction);
  // Retries the transaction if a new failure entry has lost its current attempt or a point that
  // it waits for.
  void check_for_loss(Transaction& transaction);
  // For a finished transaction whose `vector` is lost: retries it, unless it may stay committed.
  void handle_lost_result(Transaction& transaction);

  void handle_reply(NodeId node_id, Reply& reply);
  void handle_blocking(uint64_t sequence);
  void handle_persisted_lsn(NodeId node_id) { gate_.handle_persisted_lsn(node_id); }
  void handle_new_connection(NodeId node_id);
  bool awaits_reply(NodeId node_id) { return !get_traffic(node_id).voting_sequences.is_empty(); }
  void handle_link_up(NodeId node_id);
  void handle_link_down(NodeId node_id, bool was_ready);

 private:
  struct NodeTraffic {
    // The sequences of the unfinished attempts on the node, by stage.
    SequenceSet voting_sequences;
    absl::btree_set<uint64_t> resolving_sequences;
    // Of the finished updates since the last Confirmation message: an estimate of their
    // outcomes' size, and the sequence after the highest.
    uint64_t unconfirmed_bytes = 0;
    uint64_t unconfirmed_end_sequence = 0;
    // Revoked attempts whose abort may not have arrived, oldest first. A reply to a prepare from
    // `abort_end_sequence` on proves that they have.
    std::vector<uint64_t> aborted_sequences;
    uint64_t abort_end_sequence = 0;
    std::unique_ptr<BallotChecker> ballot_checker;  // Null until it is first needed.
  };

  // A call for a node of the membership keeps the earlier results valid, until that changes.
  NodeTraffic& get_traffic(NodeId node_id);
  void send_prepares(Transaction& transaction);
  void start_ballot_check(const Transaction& transaction);
  void fill_confirmation(NodeId node_id, Confirmation& confirmation);
  void confirm_if_due(NodeId node_id);
  void send_confirmation(NodeId node_id);
  void start_resolution(Transaction& transaction);
  void send_revocation(const Transaction& transaction, size_t participant_index);
  void schedule_silence_check(Transaction& transaction, Duration delay);
  void check_silent_participants(Transaction& transaction);
  void probe_missing_participants(const Transaction& transaction);

  void handle_confirmed_reply(NodeId node_id, Reply& reply) override;
  void handle_unconfirmed_read(uint64_t sequence) override;
  void apply_reply(NodeId node_id, Reply& reply);
  void handle_vote(Transaction& transaction, size_t participant_index, Reply& reply);
  void handle_failure(Transaction& transaction, size_t participant_index, const Reply& reply);
  void handle_reserved_range(Transaction& transaction, NodeId node_id, const Reply& reply);
  void handle_abort(Transaction& transaction, NodeId node_id, const Reply& reply);
  void handle_refusal(Transaction& transaction, const Reply& reply);
  // Follows a kReceived or a vote of the participant at `sender_index`.
  void run_deferred_prepares(Transaction& transaction, size_t sender_index);
  void conclude_if_decided(Transaction& transaction);
  bool has_failed_participant(const Transaction& transaction) const;

  // Sends `decision`, if any, to the participants other than `skipped_index`, and forgets the
  // attempt.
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
  // Both are set only by enable_ballot_checks.
  ClusterId cluster_id_ = 0;
  Network* ballot_check_network_ = nullptr;
  AttemptGate gate_;
  std::deque<Transaction*> finished_transactions_;
  uint64_t next_sequence_ = 1;
  Timer confirmation_timer_{scheduler_};
  absl::flat_hash_map<uint64_t, Transaction*> attempts_;  // By sequence.
  std::vector<NodeTraffic> traffic_;                      // By node id.
  Prepare prepare_;                                       // Reused for its capacity.
};

}  // namespace minitx

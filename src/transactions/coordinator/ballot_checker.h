// Confirms a client's reads on one node through the proxies (S13), while the primary executes them.
#pragma once

#include <deque>
#include <memory>

#include "protocol/transaction_messages.h"

namespace minitx {

// If followers that form a majority with the primary have its ballot after a read began, no later
// primary had served when it began. The Prepare names those followers, and the primary omits its
// own confirmation only if they are still its voters, which excludes a replaced follower.
// A primary with reverted memory keeps its ballot, so it must also have those followers' records.
class BallotChecker final : private QuorumCheckHandler {
 public:
  // The methods are called only from timers and connections, and may call start_check.
  class Observer {
   public:
    virtual ~Observer() = default;
    virtual void handle_confirmed_reply(NodeId node_id, Reply& reply) = 0;
    // No reply to the attempt `sequence` may be used. hold_reply can also call this.
    virtual void handle_unconfirmed_read(uint64_t sequence) = 0;
  };

  BallotChecker(NodeId node_id, Scheduler& scheduler, Observer& observer)
      : node_id_(node_id), scheduler_(scheduler), observer_(observer), hold_timer_(scheduler) {}

  void set_voters(VoterSet voters);
  // Call before the read-only attempt `sequence`, which has one participant, is sent on
  // `connection`. Returns its Prepare::checked_voter_set_id. `sequence` must grow.
  uint64_t start_check(uint64_t sequence, Connection& connection);
  // Returns true, and may take the contents of `reply`, if its check is incomplete or has failed.
  bool hold_reply(Reply& reply);

 private:
  struct PendingRead {
    uint64_t sequence;
    std::unique_ptr<Reply> reply;
  };

  void handle_confirmation(uint64_t sequence, LogEnd log_end) override;
  void handle_check_failure() override;
  void open_check(Connection& connection);
  // Returns true, and reports the read as unconfirmed, if `reply` does not cover log_end_.
  bool reject_outdated_reply(const Reply& reply);

  std::unique_ptr<QuorumCheck> check_;
  uint64_t checked_set_id_ = 0;  // The voters of `check_`.
  // No read depends on `check_` before its first confirmation has shown that the proxies can
  // answer.
  bool is_confirmed_ = false;
  bool skips_next_check_ = false;
  LogEnd log_end_;  // Of the last confirmation.
  const NodeId node_id_;
  VoterSet voters_;
  size_t held_reply_count_ = 0;
  std::deque<PendingRead> pending_reads_;  // By sequence.
  Scheduler& scheduler_;
  Observer& observer_;
  TimePoint retry_time_ = TimePoint::min();  // No check is opened earlier.
  Timer hold_timer_;                         // Pending while a reply is held.
};

}  // namespace minitx

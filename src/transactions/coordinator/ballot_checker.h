// Confirms a client's reads on one node by asking its followers for their ballot (S13), while the
// primary executes the reads. See Settings::client_confirms_reads.
#pragma once

#include <deque>
#include <list>
#include <optional>

#include "protocol/ballot_messages.h"
#include "protocol/transaction_messages.h"

namespace minitx {

// If followers that form a majority with the primary have its ballot after a read began, no later
// primary had served when it began. The Prepare names their incarnations, and the primary omits its
// own confirmation only if those are its voters, which excludes a replaced follower.
class BallotChecker {
 public:
  // The methods are called only from timers and connections, and may call start_check.
  class Observer {
   public:
    virtual ~Observer() = default;
    virtual void handle_confirmed_reply(NodeId node_id, Reply& reply) = 0;
    // No reply to the attempt `sequence` may be used.
    virtual void handle_unconfirmed_read(uint64_t sequence) = 0;
  };

  BallotChecker(ClusterId cluster_id, NodeId node_id, Scheduler& scheduler, Network& network,
                Observer& observer);

  // Call when the read-only attempt `sequence`, which has one participant, is sent to the primary
  // that `entry` names. Adds the incarnations for its Prepare to `incarnations`, or none if the
  // primary has to confirm the read. `sequence` must exceed that of each earlier call.
  void start_check(uint64_t sequence, const NodeConfig& node, const FailureEntry& entry,
                   std::vector<uint64_t>& incarnations);
  // Returns true, and takes the contents of `reply`, if its check is not complete.
  bool hold_reply(Reply& reply);

 private:
  struct FollowerConnection final : ConnectionHandler {
    explicit FollowerConnection(BallotChecker& owner) : checker(owner) {}
    void handle_message(ByteView message) override;
    void handle_close(const Status& /*reason*/) override { checker.handle_follower_failure(); }

    BallotChecker& checker;
    std::unique_ptr<Connection> connection;
    uint64_t incarnation = 0;
    uint64_t reply_count = 0;
  };
  struct PendingRead {
    uint64_t sequence;
    // The read is confirmed once each follower has sent this many replies.
    uint64_t required_reply_count;
    std::optional<Reply> reply;
  };

  void connect_followers(const NodeConfig& node, const FailureEntry& entry);
  void send_requests();
  void release_confirmed_reads();
  void suspend_checks();
  void handle_follower_failure();

  const ClusterId cluster_id_;
  const NodeId node_id_;
  Scheduler& scheduler_;
  Network& network_;
  Observer& observer_;
  // The ballot that each reply of `followers_` has had.
  Ballot ballot_ = 0;
  std::list<FollowerConnection> followers_;
  // Selects the followers. It advances with each choice, so that a failed follower is left.
  uint64_t follower_cursor_;
  uint64_t request_count_ = 0;
  // No check starts until the followers have answered every request, or until `retry_time_`, when
  // other followers are chosen.
  bool is_suspended_ = true;
  TimePoint retry_time_ = TimePoint::min();
  std::deque<PendingRead> pending_reads_;  // By sequence.
  Timer request_timer_;
  // Pending while the oldest held reply waits.
  Timer hold_timer_;
};

}  // namespace minitx

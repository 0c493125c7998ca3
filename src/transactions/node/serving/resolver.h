// Resolution of in-doubt attempts: both asking the other participants, and answering them.
#pragma once

#include <absl/container/btree_map.h>

#include <memory>

#include "base/smoothed_duration.h"
#include "node/serving/executor.h"
#include "protocol/vote_tally.h"

namespace minitx {

// Timing never affects safety, so resolution starts at once when the coordinator's connection
// closes, after about two round trips when a vote blocks a waiter, and otherwise from a sweep.
// While that connection is open, the resolver polls first and seals only if all voted yes, so that
// the coordinator can still revoke when one participant is frozen.
//
// Only the Resolver closes votes. It calls the Executor, which never calls it.
class Resolver {
 public:
  Resolver(PrimaryContext& context, NodeLinks& links, const InboundConnections& connections,
           ReplyQueue& replies, StateWriter& writer, Executor& executor);

  // For a vote whose coordinator has no connection.
  void resolve_orphan(const AttemptId& attempt_id);
  // Like resolve_orphan, when the other participants see the same connection close.
  void handle_coordinator_close(const AttemptId& attempt_id);
  // Both return false if the message is malformed.
  bool handle_query(InboundConnection& connection, const Query& query);
  bool handle_decision(InboundConnection& connection, Decision& decision);
  void handle_reply(NodeId node_id, const Reply& reply);
  void handle_new_link(NodeId node_id);
  // A failover ends the probes of its node. This repeats those that no coordinator will make
  // unnecessary; the next round repeats the others if a request waits.
  void probe_for_sealing();
  void handle_log_progress();

  void handle_vote_event(const VoteEvent& event);
  // Aborts the votes that have a lost point, and restarts the tallies of those that predate a
  // forced recovery.
  void abort_lost_votes();

 private:
  static constexpr Priority kNoWaiterPriority{Duration::max(), {}};

  struct Resolution {
    Resolution(Request& resolved_vote, Scheduler& scheduler)
        : vote(resolved_vote), timer(scheduler) {}

    Request& vote;
    Timer timer;
    QueryMode mode = QueryMode::kPoll;
    // False until the queries of `mode` have been sent.
    bool is_started = false;
    uint32_t round_count = 0;
    std::optional<TimePoint> start_time;
    bool is_client_notified = false;
    // Another participant should resolve the attempt.
    bool is_backup = false;
    Priority waiter_priority = kNoWaiterPriority;
    VoteTally tally;
  };

  Duration get_round_trip_time() const;
  Resolution& get_resolution(Request& vote);
  bool add_to_tally(Resolution& resolution, size_t participant_index, const Reply& reply);
  void schedule_sweep();
  void handle_blocked_waiter(Request& vote, const Priority& waiter_priority);
  // Like the methods of the Executor. Both destroy the request's Resolution.
  bool apply_decision(Request& vote, const Decision& decision);
  void abort_request(Request& request, bool is_revocation = false);
  void remove_resolution(const AttemptId& attempt_id, Lsn vote_lsn);
  void schedule_round(Resolution& resolution, TimePoint deadline);
  void run_round(Resolution& resolution);
  void check_for_stall(Request& vote);
  bool has_stalled(TimePoint progress_time, Duration round_trip_time) const;
  void start_sealing(Resolution& resolution);
  bool awaits_arrival(const Resolution& resolution) const;
  void send_query(const Resolution& resolution, size_t participant_index);
  void notify_client(Resolution& resolution);
  void finish_resolution(Resolution& resolution, const Decision& decision);
  void abort_waiters_of_silent_client(Token token);
  static bool is_urgent(const Resolution& resolution);
  void sweep_votes();

  void answer_for_vote(Token token, Request& vote, QueryMode mode);
  void answer_for_outcome(InboundConnection& connection, const Query& query);
  bool may_await_prepare(const Query& query) const;
  bool may_keep_waiting(const Request& request, const Query& query) const;

  PrimaryContext& context_;
  NodeLinks& links_;
  const InboundConnections& connections_;
  ReplyQueue& replies_;
  StateWriter& writer_;
  Executor& executor_;
  absl::btree_map<AttemptId, std::unique_ptr<Resolution>> resolutions_;
  // The resolutions that start once their own vote, at the given LSN, is replicated.
  absl::btree_map<Lsn, AttemptId> replication_waiters_;
  // The smoothed time from a vote to its coordinator's decision.
  SmoothedDuration decision_time_;
  Timer sweep_timer_;
};

}  // namespace minitx

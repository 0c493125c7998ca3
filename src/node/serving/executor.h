// Takes each prepare from its arrival to its reply, and each vote to its outcome.
#pragma once

#include <vector>

#include "node/locking/reservations.h"
#include "node/serving/contention_monitor.h"
#include "node/serving/evaluator.h"
#include "node/serving/output_gate.h"
#include "node/serving/reply_queue.h"
#include "node/serving/request_backlog.h"
#include "node/serving/request_table.h"
#include "node/serving/state_writer.h"
#include "protocol/point_waiters.h"

namespace minitx {

// No method may call back into the Executor.
class VoteObserver {
 public:
  virtual ~VoteObserver() = default;
  virtual void handle_open_vote(Request& vote) = 0;
  virtual void handle_blocked_waiter(Request& vote, const Priority& waiter_priority) = 0;
  virtual void handle_closed_vote(const Request& vote) = 0;
};

// Each public method may run the waiters that it unblocks before it returns, and so invalidate any
// Request that has not voted.
class Executor {
 public:
  Executor(PrimaryContext& context, NodeLinks& links, ReplyQueue& replies, StateWriter& writer,
           VoteObserver& observer);

  // Returns false if `message` is not a Prepare.
  bool handle_prepare(InboundConnection& connection, ByteView message);
  // Applies the outcome of a vote. Returns false, and changes nothing, if `decision` is malformed.
  bool apply_decision(Request& vote, const Decision& decision);
  // Aborts a request at any stage, and tells its client if it has not voted.
  void abort_request(Request& request, bool is_revocation = false);
  void handle_stalled_vote(Request& vote);
  // Aborts the connection's requests that have not voted, and returns those that have.
  std::vector<AttemptId> close_connection(ClientId client_id, Token token);

  // Retakes the locks of the votes in the log (S4).
  void restore_votes();
  // Aborts the votes that have a lost point, and wakes the requests that await one.
  void handle_failure_entries();
  void handle_persisted_lsn(NodeId node_id);
  // Wakes the requests that await image pages, space in the log, or the departure of held replies.
  void handle_resource_progress();
  void handle_drain(Token token) { output_gate_.resume_connection(token); }

  const RequestTable& get_requests() const { return requests_; }
  bool has_reservation(const Request& request) const;
  const LockTable& get_locks() const { return locks_; }
  const ConflictCounter& get_conflicts() const { return conflicts_; }

  // Returns whether each remote point of a client's `vector` is within kMaxUnconfirmedRecordCount.
  // Asks the nodes of the others for their persisted LSNs.
  bool check_client_points(const DependencyVector& vector);

 private:
  Status check_admission(const Request& request) const;
  Status check_peers(const Request& request);
  void resume_request(const AttemptId& attempt_id, Request::Stage stage);
  void examine_request(Request& request, bool has_turn = false);
  bool collect_dependencies(Request& request, bool has_new_record);
  void execute_request(Request& request);
  void reply_failure(Request& request);
  void reserve_compares(const Request& request, Duration duration,
                        const DependencyVector& vector = {});
  void reply_abort(Request& request, const Status& refusal = {});

  void enter_stage(Request& request, Request::Stage stage);
  void await_locks(Request& request, LockOwner& blocker);
  void await_next_point(Request& request);
  void cancel_request(Request& request, bool is_revocation);
  void finish_request(Request& request);
  void run_ready_waiters();

  PrimaryContext& context_;
  NodeLinks& links_;
  ReplyQueue& replies_;
  StateWriter& writer_;
  VoteObserver& observer_;
  LockTable locks_;
  ConflictCounter conflicts_;
  Reservations reservations_;
  Evaluator evaluator_;
  std::vector<ByteView> read_parts_;  // Views of the image, in execute_request.
  RequestTable requests_;
  RequestBacklog backlog_;
  OutputGate output_gate_;
  PointWaiters<AttemptId> point_waiters_;
  absl::btree_set<Priority> resource_waiters_;
  Timer waiter_timer_{context_.scheduler};  // Pending while ready waiters await the next pass.
};

}  // namespace minitx

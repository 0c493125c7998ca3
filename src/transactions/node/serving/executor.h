// Takes each prepare from its arrival to its reply, and each vote to its outcome.
#pragma once

#include <deque>
#include <vector>

#include "node/locking/reservation_table.h"
#include "node/serving/admission.h"
#include "node/serving/contention_monitor.h"
#include "node/serving/dependency_gate.h"
#include "node/serving/output_gate.h"
#include "node/serving/queue_policy.h"
#include "node/serving/reply_queue.h"

namespace minitx {

// What a run of a request means for the Resolver.
struct VoteEvent {
  // The request itself if it has voted, the vote that blocks it, or nullptr.
  Request* vote = nullptr;
  // Set if `vote` blocks the request.
  std::optional<Priority> waiter_priority;
};

// A run takes a request through these stages, each once and in this order:
//
//   1. Admission       rejects it after its deadline, or if it could not be resolved now
//   2. resources       image pages, the WorkBudget, and the OutputGate
//   3. Evaluator       evaluates its compare and allocate items
//   4. QueuePolicy     finds the lock owner that it must wait for
//   5. reservations    abort an update of a range that an older request has reserved
//   6. DependencyGate  collects the points that it depends on
//   7. execution       fails it, commits it or votes, or refuses it if the node retains too much
//
// A request that acquires a reservation gets its first run only when that is granted.
// A request that must wait ends its run, holds no locks, and later gets a new run. Only the
// RequestScheduler starts runs, so no other method here changes a request that it does not name.
class Executor {
 public:
  // `on_resumption` is called when pop_resumed_request may have a request. It must not run one.
  Executor(PrimaryContext& context, NodeLinks& links, ReplyQueue& replies, StateWriter& writer,
           Task on_resumption);

  // Returns a new request, which refers to `body`, or nullptr if that is malformed.
  Request* decode_prepare(InboundConnection& connection, const MessageBody& body);
  void refuse_malformed_prepare(const InboundConnection& connection, uint64_t sequence);
  // Returns false if the new `request` is rejected or waits. Otherwise pass it to run_request or
  // queue_request before its body expires. `usage` is the memory outside the Executor that counts
  // against it. Precondition: `connection` has admitted its sequence.
  bool admit_request(InboundConnection& connection, Request& request, MemoryUsage usage);
  // Returns the request, to be treated like an admitted one, or nullptr if it is not deferred.
  Request* take_deferred_request(const AttemptId& attempt_id);
  // Keeps a new request for a later run.
  void queue_request(Request& request) { enter_stage(request, Request::Stage::kQueued); }
  // Ends the wait of a request that is not in a lock queue.
  void resume_request(const Request& request);
  // Returns a request whose wait has ended, or nullptr. The caller must run it at once.
  Request* pop_resumed_request();
  // Call this before run_request. For a scattered update it runs one slice of a PagePopulator, and
  // returns false: the caller then queues `request` instead.
  bool populate_pages(Request& request);
  // Invalidates `request` unless it waits or votes.
  VoteEvent run_request(Request& request);
  // Precondition: `request` has not voted. The client gets `refusal` unless that is ok.
  void reply_abort(Request& request, const Status& refusal = {});

  // Applies the outcome of a vote. Returns false, and changes nothing, if `decision` is malformed.
  bool apply_decision(Request& vote, const Decision& decision);
  // Aborts a request at any stage, and tells its client if it has not voted.
  void abort_request(Request& request, bool is_revocation = false);
  void handle_stalled_vote(Request& vote);
  // Aborts the connection's requests that have not voted, and returns those that have.
  std::vector<AttemptId> close_connection(ClientId client_id, Token token);

  // Retakes the locks of the votes in the log (S4).
  void restore_votes();
  // Resumes the requests that await a lost point.
  void handle_failure_entries();
  void handle_persisted_lsn(NodeId node_id);
  // Resumes the requests that await image pages, space in the log, or the departure of held
  // replies.
  void handle_resource_progress();
  void handle_drain(Token token);

  const RequestTable& get_requests() const { return requests_; }
  const LockTable& get_locks() const { return locks_; }
  const ConflictCounter& get_conflicts() const { return conflicts_; }
  Admission& get_admission() { return admission_; }

 private:
  bool apply_reservation_step(Request& request);
  bool defer_request(Request& request);
  void reserve_items(const Request& request, ItemKind kind);
  void add_reservation_queue(uint64_t offset, uint32_t length, Reply& reply) const;
  void cancel_reservation(const Request& request);
  void handle_reservation_expiry(ClientId client_id, TimePoint grant_time);
  void release_abandoned_pages();
  bool check_preconditions(Request& request);
  bool awaits_early_results(Request& request);
  bool acquire_resources(Request& request);
  Status check_retention(const Request& request);
  VoteEvent await_locks(Request& request, LockOwner& blocker);
  void await_points(Request& request);
  void schedule_allocation_reruns();
  void reply_failure(Request& request, const Evaluation& evaluation);
  void reply_reserved(Request& request, uint64_t offset);
  void read_items(Request& request);
  void cast_vote(Request& request);
  void commit_request(Request& request);

  void enter_stage(Request& request, Request::Stage stage);
  void leave_stage(Request& request);
  void release_locks(Request& request);
  void finish_request(Request& request);
  void report_resumed_requests();

  PrimaryContext& context_;
  NodeLinks& links_;
  ReplyQueue& replies_;
  StateWriter& writer_;
  Task on_resumption_;
  LockTable locks_;
  ReservationTable reservations_;
  RequestTable requests_;
  ConflictCounter conflicts_;
  Admission admission_;
  OutputGate output_gate_;
  Evaluator evaluator_;
  QueuePolicy queue_policy_;
  DependencyGate dependency_gate_;
  absl::btree_set<Priority> resource_waiters_;
  size_t deferred_bytes_ = 0;  // The size of the requests in Stage::kDeferred.
  Timer drain_timer_{context_.scheduler};
  Timer allocation_timer_{context_.scheduler};
  // Of the requests that have ended without a commit.
  std::deque<PagePopulator> abandoned_populators_;
  Timer page_release_timer_{context_.scheduler};
  // The requests whose points or resources have arrived, with the stage in which they waited.
  std::deque<std::pair<AttemptId, Request::Stage>> resumed_requests_;
  // Views of the image and of data_map_, from read_items to commit_request.
  std::vector<ByteView> read_parts_;
  Bytes data_map_;
};

}  // namespace minitx

// Decides when each request of a primary runs.
#pragma once

#include "node/serving/fair_queue.h"
#include "node/serving/resolver.h"
#include "protocol/prepare_head.h"

namespace minitx {

// The WorkBudget limits the CPU time per pass of the event loop. While it lasts, they run on
// arrival. Afterwards they are queued, and the primary keeps reading its input. The classes, by
// priority:
//
//   1. Heartbeats, acknowledgments, decisions, queries and watermarks. They are never queued.
//   2. Requests whose wait has ended.
//   3. New requests with several participants, which may hold locks on other nodes.
//   4. New requests with one participant.
//   5. Large updates. They also wait for the log, since every later record would wait for theirs.
//      Their clients' further large messages stay in the network meanwhile.
//
// Each of the last three is a FairQueue, and gets a part of every pass. A small prepare waits in a
// PrepareBacklog, and is decoded when it runs. See journal/scheduler.md.
class RequestScheduler {
 public:
  RequestScheduler(PrimaryContext& context, const InboundConnections& connections,
                   Executor& executor, Resolver& resolver)
      : context_(context), connections_(connections), executor_(executor), resolver_(resolver) {}

  // Runs, queues or rejects a prepare that has just arrived. Returns false if it is malformed.
  bool submit_prepare(InboundConnection& connection, const MessageBody& body);
  // Moves the attempt's prepare from the backlog of `connection`, if it is there, to the
  // RequestTable. It keeps its position in its queue.
  void decode_queued_prepare(InboundConnection& connection, const AttemptId& attempt_id);
  // Runs or queues a request that the Executor has just admitted.
  void submit_request(Request& request);
  // Makes sure that the resumed requests run at the end of this pass, or in the next ones.
  void handle_resumption();
  // Runs them now, as far as the budget of this pass allows.
  void run_resumed_requests();
  void handle_log_progress();

 private:
  bool can_run_on_arrival(const FairQueue& queue) const {
    return queue.is_empty() && !is_blocked(queue) && context_.budget.has_pass_time();
  }
  bool queue_encoded_prepare(InboundConnection& connection, const MessageBody& body);
  // Returns nullptr if the prepare is not in the backlog, or is rejected.
  Request* admit_from_backlog(InboundConnection& connection, uint64_t sequence);
  // Returns nullptr if the request has left its queue, or is rejected.
  Request* take_queued_request(const FairQueue::Entry& entry);
  FairQueue& select_queue(const Request& request);
  void queue_request(Request& request);
  void pause_large_input(ClientId client_id, Token token);
  void resume_large_input(ClientId client_id);
  // Returns whether `queue` may not run now, whatever the budget.
  bool is_blocked(const FairQueue& queue) const;
  bool is_runnable(const FairQueue& queue) const { return !queue.is_empty() && !is_blocked(queue); }
  void schedule_pass_end();
  void finish_pass();
  void run_queue(FairQueue& queue);
  // Returns its CPU time.
  Duration run_request(Request& request);

  PrimaryContext& context_;
  const InboundConnections& connections_;
  Executor& executor_;
  Resolver& resolver_;
  FairQueue distributed_queue_;
  FairQueue local_queue_;
  FairQueue bulk_queue_;
  bool has_resumed_requests_ = false;
  // The connection of each client in bulk_queue_.
  absl::flat_hash_map<ClientId, Token> paused_tokens_;
  Timer pass_timer_{context_.scheduler};
  // Reused for their capacity.
  PrepareHead head_;
  Bytes backlog_buffer_;
};

}  // namespace minitx

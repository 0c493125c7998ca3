// Defers the single-participant requests of an overloaded primary.
#pragma once

#include <deque>

#include "env/scheduler.h"
#include "protocol/transaction_messages.h"

namespace minitx {

// A primary that executes requests in the order of arrival keeps its queue in the sockets, where
// decisions, watermarks and probes wait as well. Locks are then held for the length of the queue,
// and peers suspect the node. While it has open votes, a primary therefore executes only so many
// single-participant requests in one pass. The others wait here, and hold no locks.
//
// The waiting requests run in batches, each sorted by client. A client's replies then share one
// write and its next requests one read, as they would after a wait in the socket.
class RequestBacklog {
 public:
  // `on_turn` also gets the ids of requests that were aborted while they waited.
  RequestBacklog(Scheduler& scheduler, size_t max_requests_per_pass,
                 absl::AnyInvocable<void(const AttemptId&)> on_turn)
      : max_requests_per_pass_(max_requests_per_pass),
        on_turn_(std::move(on_turn)),
        pass_end_timer_(scheduler),
        next_pass_timer_(scheduler) {}

  // Returns false if the request must run now, and true if it is queued for `on_turn`.
  bool defer_request(const AttemptId& attempt_id, bool has_open_votes);

 private:
  bool is_empty() const { return batch_ids_.empty() && arrived_ids_.empty(); }
  void run_requests();

  const size_t max_requests_per_pass_;
  absl::AnyInvocable<void(const AttemptId&)> on_turn_;
  std::deque<AttemptId> batch_ids_;    // Sorted.
  std::deque<AttemptId> arrived_ids_;  // The next batch.
  size_t pass_request_count_ = 0;
  Timer pass_end_timer_;
  Timer next_pass_timer_;
};

}  // namespace minitx

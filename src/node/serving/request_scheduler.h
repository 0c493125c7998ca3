// Decides when each request of a primary runs.
#pragma once

#include <deque>

#include "node/serving/resolver.h"

namespace minitx {

// Only so many requests run in one pass of the event loop, so that heartbeats, decisions and
// watermarks, which are handled on arrival, never wait for a long queue.
class RequestScheduler {
 public:
  RequestScheduler(PrimaryContext& context, Executor& executor, Resolver& resolver)
      : context_(context), executor_(executor), resolver_(resolver) {}

  // Runs or queues a request that the Executor has just admitted.
  void submit_request(Request& request);
  // Makes sure that the resumed requests run at the end of this pass, or in the next ones.
  void handle_resumption();
  // Runs them now, as far as the budget of this pass allows.
  void run_resumed_requests();

 private:
  bool has_budget() const { return run_count_ < context_.settings.max_requests_per_pass; }
  void run_request(Request& request);
  void finish_pass();

  PrimaryContext& context_;
  Executor& executor_;
  Resolver& resolver_;
  std::deque<AttemptId> queued_ids_;
  bool has_resumed_requests_ = false;
  uint64_t run_count_ = 0;  // In this pass.
  Timer pass_timer_{context_.scheduler};
};

}  // namespace minitx

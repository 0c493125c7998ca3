// Collects the dependencies of a request, and delays it while they are too old or too many.
#pragma once

#include "node/serving/request_table.h"
#include "node/serving/state_writer.h"
#include "protocol/point_waiters.h"

namespace minitx {

// The delay limits how far a rollback spreads. A waiting request holds no locks.
class DependencyGate {
 public:
  DependencyGate(PrimaryContext& context, NodeLinks& links, StateWriter& writer)
      : context_(context), links_(links), writer_(writer) {}

  // Sets `request.vector` to the dependencies (S7), except a new record's own point. Returns false,
  // with the points to wait for in that vector, if the request must not inherit them yet.
  bool collect_dependencies(Request& request, bool has_new_record);
  // For a request that waits for locks. Its points would otherwise seem old when it runs.
  void watch_session_points(const Request& request);
  // Precondition: collect_dependencies returned false, and `request` is in the RequestTable.
  void add_waiter(const Request& request);
  // Does nothing if `request` has been released.
  void remove_waiter(const Request& request);
  // Removes and returns a waiter that the persisted LSN of `node_id` releases, or nullptr.
  Request* pop_waiter(NodeId node_id, const RequestTable& requests);
  // Call this for each waiter after a failure entry. Returns true if that released and removed it.
  bool recheck_waiter(Request& request);

 private:
  bool await_next_point(Request& request);

  PrimaryContext& context_;
  NodeLinks& links_;
  StateWriter& writer_;
  PointWaiters<AttemptId> waiters_;
};

}  // namespace minitx

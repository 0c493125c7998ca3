// Decides whom a request waits for: a lock holder, a reservation, or an earlier waiter.
#pragma once

#include "node/locking/reservations.h"
#include "node/serving/evaluator.h"

namespace minitx {

// Safety requires only that a request waits for the votes that conflict with it. The other rules
// here prevent starvation. The Executor calls the methods in the order of their declaration.
class QueuePolicy {
 public:
  // `on_expiry` runs after a reservation has expired and released its locks.
  QueuePolicy(PrimaryContext& context, LockTable& locks, Task on_expiry)
      : context_(context),
        locks_(locks),
        reservations_(locks, context.get_durability(), context.scheduler, std::move(on_expiry)) {}

  // Sets `request.uses_reservation`. If that is true, the request must run before any other.
  void handle_arrival(Request& request);
  // Precondition: the request has waited in its current stage, and runs now.
  void handle_resumption(Request& request);
  // A request with one participant holds no lock, so it cannot starve the waiters that it passes.
  static bool respects_waiters(const Request& request) {
    return request.is_distributed() && !request.uses_reservation;
  }
  // Sets `request.accesses`. Returns the owner that the request must wait for, or nullptr.
  LockOwner* find_blocker(Request& request, const Evaluation& evaluation);
  // One of these three follows if there is no blocker.
  void handle_point_wait(const Request& request);
  Contention handle_failure(const Request& request, const Evaluation& evaluation);
  void handle_success(const Request& request);

  bool has_reservation(const Request& request) const;
  void handle_persisted_lsn(NodeId node_id) { reservations_.handle_persisted_lsn(node_id); }
  void remove_client(ClientId client_id) { reservations_.release_client_reservations(client_id); }

 private:
  LockOwner* find_success_blocker(Request& request) const;
  LockOwner* find_failure_blocker(Request& request, const Evaluation& evaluation) const;
  LockOwner* find_shortage_blocker(Request& request) const;
  LockOwner* find_queue_blocker(const Request& request) const;
  void reserve_compares(const Request& request, Duration duration,
                        const DependencyVector& vector = {});

  PrimaryContext& context_;
  LockTable& locks_;
  Reservations reservations_;
};

}  // namespace minitx

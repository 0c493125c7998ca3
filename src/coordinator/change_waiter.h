// The waits for a change of a client's sessions.
#pragma once

#include <map>

#include "coordinator/callback_queue.h"
#include "protocol/node_links.h"

namespace minitx {

// A wait alternates between a ChangeWatch at the primary and an ordinary read, until a read differs
// or has started after the deadline. A watch ends with its connection, and the next one is compared
// with the current bytes, so no lasting change is missed.
class ChangeWaiter {
 public:
  // What the waits need of the sessions.
  class Sessions {
   public:
    virtual ~Sessions() = default;
    virtual TransactionId execute(SessionId session_id, const Minitransaction& minitransaction,
                                  const ExecuteOptions& options, ResultCallback callback) = 0;
    virtual std::optional<RollbackNotice> get_rollback_notice(SessionId session_id) const = 0;
  };

  ChangeWaiter(Sessions& sessions, NodeLinks& links, CallbackQueue& callbacks, Scheduler& scheduler)
      : sessions_(sessions), links_(links), callbacks_(callbacks), scheduler_(scheduler) {}

  WaitId start_wait(SessionId session_id, NodeId node_id, uint64_t offset, ByteView expected,
                    const WaitOptions& options, ResultCallback callback);
  // Ends the wait with kAborted. Does nothing unless it is a running wait of the session.
  void cancel_wait(SessionId session_id, WaitId wait_id);
  // Drops the session's waits and their callbacks.
  void close_session(SessionId session_id);

  void handle_notice(NodeId node_id, const ChangeNotice& notice);
  // Call this when a ready connection has closed.
  void handle_link_down(NodeId node_id);
  // Ends the waits of the sessions that have a rollback notice.
  void handle_failure_entries();

  size_t get_wait_count() const { return waits_.size(); }

 private:
  struct Wait {
    explicit Wait(Scheduler& scheduler) : timer(scheduler) {}

    WaitId id = 0;
    SessionId session_id = 0;
    NodeId node_id = 0;
    uint64_t offset = 0;
    Bytes expected;
    Bytes mask;
    TimePoint deadline;
    ResultCallback callback;
    // The current connection to the primary has the watch.
    bool is_watching = false;
    // Starts the next step. Pending unless a read is in flight.
    Timer timer;
  };

  Status validate_range(const Wait& wait) const;
  void watch_or_read(Wait& wait);
  void retry_later(Wait& wait);
  void stop_watching(Wait& wait);
  void schedule_read(Wait& wait, TimePoint time = TimePoint::min());
  void start_read(Wait& wait);
  void handle_read(Wait& wait, bool is_last, TransactionResult result);
  void finish_wait(Wait& wait, TransactionResult result);
  void probe_watched_nodes();

  Sessions& sessions_;
  NodeLinks& links_;
  CallbackQueue& callbacks_;
  Scheduler& scheduler_;
  std::map<WaitId, Wait> waits_;
  WaitId last_wait_id_ = 0;
  Timer probe_timer_{scheduler_};
};

}  // namespace minitx

// A session of a simulated client that waits for changes of random ranges. The history gets its
// results as reads, so the checkers hold them to the guarantees of a read.
#pragma once

#include "simulator/client_session.h"

namespace minitx::simulator {

class WaitingSession {
 public:
  WaitingSession(SimulationState& state, Workload& workload, Host& host, Coordinator& coordinator);

  // Returns whether a read has confirmed that the current wait has missed no change, and otherwise
  // starts one. Precondition: the cluster is healed, and no update is in flight or follows.
  bool verify_wait();

 private:
  void schedule_wait();
  void start_wait();
  void handle_result(TransactionResult result);
  void record_read(TransactionResult result);

  SimulationState& state_;
  Workload& workload_;
  Host& host_;
  Coordinator& coordinator_;
  const uint32_t index_;
  const SessionId id_;
  uint32_t record_count_ = 0;

  // The current wait, or the last one if `wait_id_` is 0.
  WaitId wait_id_ = 0;
  CellRange range_;
  Bytes expected_;
  Bytes mask_;
  EventIndex start_event_ = kNoEvent;
  EventIndex deadline_event_ = kNoEvent;
  bool is_cancelled_ = false;

  WaitId verified_wait_id_ = 0;
  Timer start_timer_;
  Timer deadline_timer_;
  Timer cancellation_timer_;
};

}  // namespace minitx::simulator

// One session of a simulated client. It submits random operations, and records everything that the
// Coordinator tells it in the history.
#pragma once

#include <map>
#include <vector>

#include "coordinator/coordinator.h"
#include "simulator/host.h"

namespace minitx::simulator {

// What all sessions of a simulation share.
struct Workload {
  explicit Workload(SimulationState& state)
      : generator(state.layout, state.scenario.mix, state.scenario.node_count, state.random) {}

  OperationGenerator generator;
  uint32_t session_count = 0;
  // While not 0, sessions submit as fast as they can; otherwise only now and then.
  uint32_t burst_operation_count = 0;
  // No fault is left: only bursts are submitted, and each new operation must be acknowledged.
  bool is_healed = false;
  // The clients that the lasting fault has disconnected for client_expiry or longer.
  std::vector<const Host*> expired_hosts;
  uint64_t reconnection_event = 0;  // The end of that fault.
};

class ClientSession {
 public:
  ClientSession(SimulationState& state, Workload& workload, Host& host, Coordinator& coordinator,
                bool is_reader);

  // Submits what the workload allows now.
  void submit_operations();
  void submit_final_read();
  // Returns whether every operation has a result that is durable or rolled back.
  bool is_settled() const { return pending_count_ == 0 && unsettled_ids_.empty(); }

 private:
  Operation& create_operation();
  void schedule_background_operation();
  bool can_submit(uint32_t max_executing_count) const;
  void submit_random_operation();
  void submit_operation(Operation& operation);
  void handle_result(Operation& operation, TransactionResult result, bool must_succeed);
  void request_outcome(Operation& operation, TransactionId transaction_id);
  void record_result(Operation& operation, TransactionResult result);
  void record_acknowledgment(Operation& operation);
  void wait_until_durable();
  void handle_notice(const RollbackNotice& notice);
  void acknowledge_notice();

  SimulationState& state_;
  Workload& workload_;
  Host& host_;
  Coordinator& coordinator_;
  const bool is_reader_;
  const uint32_t index_;
  const uint32_t pipeline_depth_;
  SessionId id_;
  Timer background_timer_;
  Timer notice_timer_;

  std::map<TransactionId, OperationId> operation_ids_;
  uint32_t executing_count_ = 0;
  // Also counts the operations that wait for get_outcome.
  uint32_t pending_count_ = 0;
  // Acknowledged, and neither known to be durable nor in an acknowledged notice.
  std::vector<OperationId> unsettled_ids_;
  bool is_waiting_until_durable_ = false;
  std::vector<Access> possible_frees_;
  const Operation* failed_operation_ = nullptr;
};

}  // namespace minitx::simulator

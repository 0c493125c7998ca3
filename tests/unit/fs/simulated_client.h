// A Client that runs the production Coordinator in a SimulatedWorld.
#pragma once

#include "asynchronous_session.h"
#include "coordinator/coordinator.h"
#include "simulated_env/process.h"

namespace minitx::fs {

class SimulatedClient final : public Client {
 public:
  SimulatedClient(SimulatedWorld& world, const ClusterConfig& config, const std::string& host_name)
      : world_(world), process_(world, host_name), coordinator_(config, process_, process_) {}

  std::unique_ptr<Session> create_session(SessionOptions options) override {
    return std::make_unique<CoordinatorSession>(coordinator_, std::move(options));
  }
  uint32_t get_node_count() override { return coordinator_.get_nodes().size(); }
  StatusOr<uint64_t> get_node_size(NodeId node_id) override {
    return coordinator_.get_nodes().at(node_id).size_bytes;
  }
  FailureEpoch get_failure_epoch() override { return coordinator_.get_failure_epoch(); }
  void schedule_callback(Duration delay, std::function<void()> callback) override {
    process_.start_timer(process_.get_time() + delay, std::move(callback));
  }
  void poll(Duration /*timeout*/) override { world_.run_for(100us); }

 private:
  class CoordinatorSession final : public AsynchronousSession {
   public:
    CoordinatorSession(Coordinator& coordinator, SessionOptions options)
        : coordinator_(coordinator), id_(coordinator.create_session(std::move(options))) {}
    ~CoordinatorSession() override { coordinator_.close_session(id_); }

    TransactionId execute_async(const Minitransaction& transaction, const ExecuteOptions& options,
                                ResultCallback callback) override {
      return coordinator_.execute(id_, transaction, options, std::move(callback));
    }
    void wait_until_durable_async(Duration timeout, StatusCallback callback) override {
      coordinator_.wait_until_durable(id_, timeout, std::move(callback));
    }
    void get_outcome_async(TransactionId transaction_id, Duration timeout,
                           ResultCallback callback) override {
      coordinator_.get_outcome(id_, transaction_id, timeout, std::move(callback));
    }
    WaitId wait_for_change_async(NodeId node_id, uint64_t offset, ByteView expected,
                                 const WaitOptions& options, ResultCallback callback) override {
      return coordinator_.get_change_waiter().start_wait(id_, node_id, offset, expected, options,
                                                         std::move(callback));
    }
    void cancel_wait(WaitId wait_id) override {
      coordinator_.get_change_waiter().cancel_wait(id_, wait_id);
    }
    std::optional<RollbackNotice> get_rollback_notice() override {
      return coordinator_.get_rollback_notice(id_);
    }
    Status acknowledge_rollback(FailureEpoch failure_epoch) override {
      return coordinator_.acknowledge_rollback(id_, failure_epoch);
    }

   private:
    Coordinator& coordinator_;
    const SessionId id_;
  };

  SimulatedWorld& world_;
  SimulatedProcess process_;
  Coordinator coordinator_;
};

}  // namespace minitx::fs

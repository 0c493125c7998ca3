// The Client of one process, which a test can pause or kill.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <vector>

#include "memory_cluster.h"

namespace minitx::fs {

class FaultyClient : public Client {
 public:
  explicit FaultyClient(MemoryCluster& cluster) : cluster_(cluster) {}

  std::unique_ptr<Session> create_session(SessionOptions options) override;
  uint32_t get_node_count() override { return cluster_.get_node_count() - unknown_node_count; }
  StatusOr<uint64_t> get_node_size(NodeId node_id) override {
    return cluster_.get_node_size(node_id);
  }
  FailureEpoch get_failure_epoch() override { return cluster_.get_failure_epoch(); }
  uint64_t get_cluster_id() override { return cluster_.get_cluster_id(); }
  bool is_restored_cluster() override { return cluster_.is_restored_cluster(); }
  void schedule_callback(Duration delay, std::function<void()> callback) override {
    cluster_.schedule_callback(delay, std::move(callback));
  }
  void poll(Duration timeout) override { cluster_.poll(timeout); }

  // Delays all requests and replies until resume.
  void pause() { is_paused_ = true; }
  void resume();
  // After `count` more minitransactions, none reaches the cluster, and each fails.
  void kill_after(uint64_t count) { remaining_count_ = count; }
  bool is_killed() const { return remaining_count_ == 0; }

  // The last nodes, which this client has not heard of.
  uint32_t unknown_node_count = 0;
  // A minitransaction of this client with an item on one of these fails with kAborted.
  std::set<NodeId> unreachable_node_ids;
  // No query of an unknown outcome gets an answer.
  bool drops_outcome_queries = false;
  // Is called for each minitransaction that is sent.
  std::function<void(const Minitransaction&, const ExecuteOptions&)> on_execute;

 private:
  class FaultySession;

  void run_unless_paused(std::function<void()> action);

  MemoryCluster& cluster_;
  bool is_paused_ = false;
  std::vector<std::function<void()>> delayed_actions_;
  uint64_t remaining_count_ = UINT64_MAX;
};

}  // namespace minitx::fs

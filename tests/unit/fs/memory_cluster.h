// An in-memory Client without a background thread. Minitransactions in flight execute and answer in
// a seeded random order, so the operations of several FileSystem objects interleave. Timers use
// a virtual clock.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <random>
#include <set>
#include <vector>

#include "minitx/client.h"

namespace minitx::fs {

class MemoryCluster : public Client {
 public:
  MemoryCluster(uint32_t node_count, uint64_t node_bytes, uint64_t seed = 1);

  std::unique_ptr<Session> create_session(SessionOptions options) override;
  uint32_t get_node_count() override { return nodes_.size(); }
  StatusOr<uint64_t> get_node_size(NodeId node_id) override { return nodes_[node_id].size; }
  FailureEpoch get_failure_epoch() override { return failure_epoch_; }
  uint64_t get_cluster_id() override { return cluster_id; }
  bool is_restored_cluster() override { return cluster_id != 1; }
  void schedule_callback(Duration delay, std::function<void()> callback) override;
  // Runs one event, or else advances the clock to the next timer.
  void poll(Duration timeout) override;

  // Leaves the timers that are more than 50 ms away.
  void run_until_idle();
  void run_for(Duration duration);
  Duration get_time() const { return time_; }
  // Adds the node if `node_id` is the node count.
  void resize_node(NodeId node_id, uint64_t node_bytes);
  TransactionResult execute_now(const Minitransaction& transaction);

  // roll_back restores the bytes as of save_state, and gives every session a notice.
  void save_state() { saved_nodes_ = nodes_; }
  void roll_back();

  // A restore changes this.
  uint64_t cluster_id = 1;
  // Each durable result implies save_state.
  bool saves_durable_results = false;
  // The probabilities that a minitransaction fails with kAborted, or with kOutcomeUnknown.
  double abort_probability = 0;
  double unknown_outcome_probability = 0;
  // Makes the query of an unknown outcome fail too.
  bool withholds_outcomes = false;
  // That query has no result while this is set.
  bool delays_outcomes = false;
  // While this is set, a minitransaction with an add item is not executed but stored in
  // `held_update`, and its outcome is unknown.
  bool holds_updates = false;
  Minitransaction held_update;
  // The result of the next wait_until_durable.
  Status next_durability_status;
  // A minitransaction with an item on one of these fails with kAborted.
  std::set<NodeId> stopped_node_ids;
  // Each update fails with kAborted, and reads succeed.
  bool has_full_disks = false;

 private:
  class MemorySession;
  struct Node {
    uint64_t size = 0;
    std::map<uint64_t, Bytes> pages;
  };

  Bytes read_bytes(NodeId node_id, uint64_t offset, uint64_t length);
  void write_bytes(NodeId node_id, uint64_t offset, ByteView data);
  void evaluate_item(const Minitransaction& transaction, const Minitransaction::Item& item,
                     uint32_t& compare_count, TransactionResult& result);
  void apply_item(const Minitransaction& transaction, const Minitransaction::Item& item,
                  uint32_t& allocate_count, const TransactionResult& result);
  bool draw(double probability) { return std::bernoulli_distribution(probability)(random_); }

  std::vector<Node> nodes_;
  std::vector<Node> saved_nodes_;
  FailureEpoch failure_epoch_ = 0;
  std::mt19937_64 random_;
  std::vector<std::function<void()>> events_;
  Duration time_ = {};
  std::multimap<Duration, std::function<void()>> timers_;
};

}  // namespace minitx::fs

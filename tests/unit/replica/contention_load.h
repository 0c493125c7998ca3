// Sessions that contend for a few words of a simulated cluster, with the production client.
#pragma once

#include <fmt/format.h>

#include <random>

#include "unit/replica/test_cluster.h"

namespace minitx {

struct ContentionOptions {
  size_t replica_count = 1;
  // Each update increments the word at offset 0 of this many nodes.
  NodeId hot_node_count = 1;
  // It also writes a private word on this many other nodes.
  NodeId private_node_count = 0;
  // Otherwise it overwrites the hot words without a compare.
  bool compares_words = true;
  // It increments only a random pair of the hot words.
  bool chooses_pairs = false;
  // Otherwise the first attempt expects the values that the session saw last.
  bool reads_first = false;
  // Otherwise a retry uses the bytes of the failed compares.
  bool reads_before_retry = false;
  bool replaces_session = false;  // Before each retry.
  Acknowledgment ack = Acknowledgment::kEarly;
  size_t session_count = 64;
  size_t client_count = 32;
  // If not 0, operations arrive at this rate per second for `duration`, in as many sessions as
  // needed, and then at `recovery_rate` for `recovery_duration`.
  double rate = 0;
  double recovery_rate = 0;
  Duration timeout = 10s;  // Of an operation, with its retries.
  // Each call gets the whole timeout, and an abort is retried. Such a loop abandons reservations.
  bool repeats_timeout = false;
  // That a message is delayed by 1 to 30 ms, as on a busy machine.
  double spike_probability = 0;
  Duration warm_up = 100ms;
  Duration duration = 200ms;
  Duration recovery_duration{};
  Duration sync_latency = 250us;
  Duration message_cpu_time{};  // That a server takes to send or receive one message.
  // Another session updates other words of the hot nodes. Its syncs delay a durable loop.
  bool has_bystander = true;
};

// Of the operations that ended within ContentionOptions::duration, unless stated.
struct ContentionResult {
  double commits_per_second = 0;
  double attempts_per_commit = 0;
  double dependency_waits_per_commit = 0;
  uint64_t timeout_count = 0;
  Duration max_latency{};        // Includes the operations that were unfinished at the end.
  Duration bystander_latency{};  // Its p99.
  // From the end of the overload to the start of the last operation that took over 20 ms, apart
  // from the syncs of a later burst.
  Duration recovery_time{};
};

// Checks that the hot words count the commits.
class ContentionLoad final : public TestCluster {
 public:
  static ContentionResult measure_contention(const ContentionOptions& options);

 private:
  struct Client {
    Client(SimulatedWorld& world, const ClusterConfig& config, size_t index)
        : process(world, fmt::format("client{}", index)), coordinator(config, process, process) {}
    SimulatedProcess process;
    Coordinator coordinator;
  };
  struct Worker {
    Coordinator& coordinator;
    uint64_t index = 0;
    SessionId session_id = 0;
    std::vector<uint64_t> values;  // By node id.
    std::vector<NodeId> node_ids;  // Of the hot words of the current operation.
    std::optional<WorldTime> start_time;
    // recovery_finish_count_ at start_time, if that is after the overload.
    std::optional<int64_t> earlier_finish_count;
  };

  explicit ContentionLoad(const ContentionOptions& options) : options_(options) {}
  void TestBody() override;
  void start_clients();
  Worker& add_worker();
  void generate_load(double rate, Duration duration);
  void start_operation(Worker& worker);
  void read_words(Worker& worker);
  void update_words(Worker& worker);
  void execute_step(Worker& worker, const Minitransaction& transaction, ResultCallback callback);
  void finish_operation(Worker& worker, bool is_committed);
  void record_recovery_operation(const Worker& worker, WorldTime start_time);
  void run_bystander();
  uint64_t count_dependency_waits();
  void check_words();

  const ContentionOptions options_;
  std::mt19937_64 random_{1};
  std::deque<Client> clients_;
  std::deque<Worker> workers_;
  std::vector<Worker*> idle_workers_;
  bool is_measuring_ = false;
  std::optional<WorldTime> end_time_;
  // Of the operations that start after end_time_. has_drained_: the counts have once been equal.
  int64_t recovery_start_count_ = 0;
  int64_t recovery_finish_count_ = 0;
  bool has_drained_ = false;
  uint64_t commit_count_ = 0;
  uint64_t attempt_count_ = 0;
  uint64_t increment_count_ = 0;  // Of the whole run.
  std::vector<Duration> bystander_latencies_;
  ContentionResult result_;
};

}  // namespace minitx

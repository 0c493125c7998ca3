// What a benchmark implements, and what the harness (bench/harness.h) gives it.
//
// The harness calls Workload::set_up, forks the client processes, and creates one Worker in each.
// It starts operations for the warm-up and the measured duration, waits for those in flight, and
// calls Worker::finish in each client and then Workload::verify in the parent process.
#pragma once

#include <absl/container/inlined_vector.h>

#include <chrono>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <random>
#include <string>
#include <vector>

#include "minitx/client.h"

namespace minitx::bench {

struct Measurements;

// CLOCK_MONOTONIC, whose origin all processes of a host share.
using Clock = std::chrono::steady_clock;
using RandomEngine = std::mt19937_64;
// Named event counts. The report has their sums over all clients and hosts.
using Counters = std::map<std::string, uint64_t>;

struct BenchOptions {
  std::string cluster_file;
  // Client processes on this host.
  uint32_t client_count = 8;
  // In a run over several hosts: the index of this host's first client, and the sum of
  // client_count. The harness replaces a total of 0 with client_count.
  uint32_t first_client_index = 0;
  uint32_t total_client_count = 0;
  // Start of the warm-up, since the Unix epoch. Default: when all clients are connected.
  std::optional<Duration> start_time;

  // Open loop: updates per second over all hosts, as Poisson arrivals. 0: closed loop.
  double rate = 0;
  // Operations in flight per client; open-loop arrivals beyond it queue in the client. The harness
  // replaces 0 with 1 in a closed loop and with 64 in an open loop.
  uint32_t depth = 0;
  Duration warm_up = std::chrono::seconds(1);
  Duration duration = std::chrono::seconds(10);
  ExecuteOptions execute_options;
  // The harness replaces 0 with a random seed.
  uint64_t seed = 0;
  // Lets the run overwrite bytes that an application may own.
  bool overwrites_data = false;

  // Splits the latencies by whether an operation touched this node.
  std::optional<NodeId> watched_node_id;
  // Sends SIGKILL to this fraction of the clients in the middle of the measured duration.
  double kill_fraction = 0;
};

struct OperationKind {
  std::string name;
  bool is_update = true;
};

struct OperationResult {
  uint32_t kind_index = 0;  // Into Workload::get_operation_kinds().
  // Not ok: the operation counts as an error and as infinitely slow.
  Status status;
  // The sum of TransactionResult::attempt_count over the operation's commit attempts.
  uint32_t attempt_count = 1;
  // The distinct participants.
  absl::InlinedVector<NodeId, 4> node_ids;
};

// The harness inside one client process, which has a single thread.
class ClientContext {
 public:
  virtual ~ClientContext() = default;

  virtual const BenchOptions& get_options() const = 0;
  // Has no background thread.
  virtual Client& get_client() = 0;
  // Unique over all hosts, and below total_client_count.
  virtual uint32_t get_client_index() const = 0;
  virtual RandomEngine& get_random() = 0;
  // The scheduled start of the operation in `slot_index`.
  virtual Clock::time_point get_start_time(uint32_t slot_index) const = 0;
  // Workload::inject_fault runs at or soon after this time. Valid once operations start.
  virtual Clock::time_point get_fault_time() const = 0;

  // Ends the operation in `slot_index`. May be called inside Worker::start_operation.
  virtual void finish_operation(uint32_t slot_index, const OperationResult& result) = 0;
  // Makes `verified` false, and prints the first few messages of the run.
  virtual void report_wrong_answer(const std::string& message) = 0;
  // `counter_index` is an index into Workload::get_counter_names(). Counts during the warm-up too.
  virtual void add_to_counter(uint32_t counter_index, uint64_t count = 1) = 0;
};

class Worker {
 public:
  virtual ~Worker() = default;

  // Starts one operation with asynchronous calls only. `slot_index` is below options.depth and has
  // no operation in flight; low indexes are preferred, so create per-slot state on first use.
  virtual void start_operation(uint32_t slot_index) = 0;
  // Runs after the last operation, and may block. An error makes `verified` false.
  virtual Status finish() { return {}; }
};

// The names in a workload's report.
class WorkloadDescription {
 public:
  virtual ~WorkloadDescription() = default;

  virtual std::string get_name() const = 0;
  virtual std::vector<OperationKind> get_operation_kinds() const = 0;
  // At most 32 names.
  virtual std::vector<std::string> get_counter_names() const { return {}; }
};

// State that set_up stores reaches the clients through fork. See base/shared_array.h for state
// that must come back.
class Workload : public WorkloadDescription {
 public:
  // An open loop starts options.rate times this many operations per second.
  virtual double get_operations_per_update() const { return 1; }
  // The nodes to which each client connects before the warm-up. Default: all.
  virtual std::optional<std::vector<NodeId>> get_used_node_ids() const { return std::nullopt; }
  // If set, each client connects and creates its worker only at a random time within this window of
  // the measured duration. That time is the scheduled start of its first operation.
  virtual std::optional<Duration> get_cold_start_window() const { return std::nullopt; }

  // Runs in the parent process on every host. Must not keep `client` or a session, or leave a
  // thread running. `options` has its defaults resolved and outlives the run.
  virtual Status set_up(Client& client, const BenchOptions& options) = 0;
  // Runs in each client process before the warm-up, and may block.
  virtual StatusOr<std::unique_ptr<Worker>> create_worker(ClientContext& context) = 0;
  // Runs in the parent process in the middle of the measured duration, and must not block.
  virtual void inject_fault() {}
  // Runs in the parent process after this host's clients have exited, `killed_client_count` of
  // them in the middle of their work. May add to `counters`. An error makes `verified` false.
  virtual Status verify(Client& client, uint32_t killed_client_count, Counters& counters) = 0;
  // Runs in the parent process after verify, or if the clients failed to start.
  virtual Status tear_down(Client& /*client*/) { return {}; }
  // Runs after verify. Adds what a merge of several hosts' reports needs besides counters.
  virtual void add_measurements(Measurements& /*measurements*/) {}
};

}  // namespace minitx::bench

// The scenarios of `minitx bench hot`. Node 0 holds the hot range. See docs/benchmarks.md.
#pragma once

#include <functional>

#include "bench/compare_loop.h"
#include "bench/measurements.h"

namespace minitx::bench {

// Three-node minitransactions that allocate from one bitmap.
struct AllocateOptions {
  uint64_t bitmap_bytes = uint64_t{2} << 20;
  double fill_fraction = 0;
  // Each slot alternates between allocating a bit and freeing its oldest one.
  bool frees_bits = false;
};
std::unique_ptr<Workload> create_allocate_workload(const AllocateOptions& options);

// Increments one word with a plain compare and write.
struct CompareOptions {
  uint32_t nodes_per_update = 1;
  RetryPolicy policy = RetryPolicy::kImmediate;
  bool conflicts_everywhere = false;
  bool compares_everywhere = false;
};
std::unique_ptr<Workload> create_compare_workload(const CompareOptions& options);

// Pushes to and pops from a queue whose tail and head are on different nodes.
std::unique_ptr<Workload> create_queue_workload(RetryPolicy policy);

// One slot reads and clears `range_bytes` on `node_count` nodes (0: all) in one minitransaction,
// while the others transfer amounts between the words of those ranges.
std::unique_ptr<Workload> create_large_workload(uint32_t node_count, uint64_t range_bytes);

// Reads and writes the same word of several nodes, which lock it in different orders.
std::unique_ptr<Workload> create_deadlock_workload(uint32_t nodes_per_update);

// Updates over many nodes with dependencies between them. Node options.watched_node_id crashes.
struct RollbackOptions {
  uint32_t nodes_per_update = 8;
  uint32_t range_count = 10'000;  // Per node.
  double zipf_exponent = 0.8;
  Duration downtime = std::chrono::seconds(1);
  // Both run on their own thread, and only on the host with the first client.
  std::function<Status()> crash_node;
  std::function<Status()> restart_node;
};
std::unique_ptr<Workload> create_rollback_workload(RollbackOptions options);

enum class CoordinatorFault : uint8_t { kKill, kStop, kNetworkCut };

struct DeadCoordinatorOptions {
  CoordinatorFault fault = CoordinatorFault::kKill;
  // kNetworkCut: the paths of two network namespaces. The coordinator runs in the first, and the
  // second routes all its packets.
  std::string coordinator_namespace;
  std::string router_namespace;
  // kNetworkCut: if not 0, the cut lasts this long, and the coordinator's timeout is half of it.
  Duration cut_duration{};
};

// Repeatedly injects a fault into a coordinator process after each message of a three-node commit,
// and times a conflicting minitransaction from that moment.
StatusOr<Measurements> run_dead_coordinator_benchmark(const BenchOptions& options,
                                                      const DeadCoordinatorOptions& scenario);

}  // namespace minitx::bench

// One run: a cluster and its clients under faults, then healing, then every check.
#pragma once

#include "simulator/profiles.h"

namespace minitx::simulator {

struct SimulationOptions {
  // If null, the seed decides whether one applies, and which.
  Profile profile = nullptr;
  // Prints every operation, fault, message and log line to standard output.
  bool is_tracing = false;
};

struct SimulationCounters {
  uint64_t operation_count = 0;
  uint64_t commit_count = 0;
  uint64_t rollback_count = 0;
  uint64_t crash_count = 0;
  uint64_t message_count = 0;
  uint64_t restore_count = 0;
  // The nodes that served only after `resume`, and those of them with one sound copy.
  uint64_t resumed_node_count = 0;
  uint64_t sole_survivor_count = 0;
  uint64_t lossless_salvage_count = 0;
  uint64_t lossy_salvage_count = 0;

  void operator+=(const SimulationCounters& other) {
    operation_count += other.operation_count;
    commit_count += other.commit_count;
    rollback_count += other.rollback_count;
    crash_count += other.crash_count;
    message_count += other.message_count;
    restore_count += other.restore_count;
    resumed_node_count += other.resumed_node_count;
    sole_survivor_count += other.sole_survivor_count;
    lossless_salvage_count += other.lossless_salvage_count;
    lossy_salvage_count += other.lossy_salvage_count;
  }
};

struct SimulationResult {
  // The first violation. Its message starts with the name of the check and a colon.
  Status status;
  // Equal for runs that delivered the same messages at the same times.
  uint64_t digest = 0;
  SimulationCounters counters;
};

// A broken internal invariant aborts the process, as in production. Replaces spdlog's default
// logger while it runs.
SimulationResult run_simulation(uint64_t seed, const SimulationOptions& options = {});

}  // namespace minitx::simulator

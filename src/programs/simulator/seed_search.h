// Runs many seeds in worker processes, so that a broken invariant or an endless loop fails only its
// own seed.
#pragma once

#include <string>
#include <vector>

#include "base/safety_rules.h"
#include "simulator/simulation.h"

namespace minitx::simulator {

struct SearchOptions {
  uint64_t first_seed = 1;
  uint64_t seed_count = 1;
  uint32_t job_count = 1;
  // No new seed starts after this many failures.
  uint32_t max_failure_count = 20;
  SafetyRule disabled_rule = SafetyRule::kNone;
  SimulationOptions simulation;
};

struct SeedFailure {
  uint64_t seed;
  // As in SimulationResult::status; "crashed: ..." if the worker died.
  std::string message;
};

struct SearchResult {
  uint64_t run_count = 0;
  // By seed.
  std::vector<SeedFailure> failures;
  SimulationCounters counters;
};

// Precondition: the process has one thread and no other children.
SearchResult search_seeds(const SearchOptions& options);

}  // namespace minitx::simulator

// The text trace of a simulation: the log lines of the simulator and of the code under test, and
// every delivered message, each with the simulated time and the host. Tracing does not change a
// run.
#pragma once

#include <spdlog/logger.h>

#include <memory>

#include "simulator/simulation_state.h"

namespace minitx::simulator {

// Replaces spdlog's default logger during its lifetime. Without `is_tracing`, only the critical
// lines of broken invariants are printed.
class TraceScope {
 public:
  TraceScope(SimulationState& state, bool is_tracing);
  TraceScope(const TraceScope&) = delete;
  TraceScope& operator=(const TraceScope&) = delete;
  ~TraceScope();

 private:
  std::shared_ptr<spdlog::logger> previous_logger_;
};

}  // namespace minitx::simulator

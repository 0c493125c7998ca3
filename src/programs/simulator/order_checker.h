// Checks that the surviving operations have a serial order that agrees with real time and explains
// every value that they read (P1, P2, P6), and that no rolled-back read saw part of an update.
//
// The order of two blind writes is not observable, so the checker infers edges until none is new,
// and reports a cycle. It never rejects a correct history.
#pragma once

#include "simulator/history.h"
#include "simulator/outcome_checker.h"

namespace minitx::simulator {

Status check_serial_order(const Layout& layout, const History& history,
                          const std::vector<Outcome>& outcomes);

}  // namespace minitx::simulator

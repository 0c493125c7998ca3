// Checks the result of a salvage against its report and against what the clients had been told.
#pragma once

#include "salvage/plan.h"
#include "simulator/history.h"

namespace minitx::simulator {

// `history` ends at the salvage, with a final read of the salvaged bytes. Every disk that has a
// copy holds the updates that were durable at `copy_time`.
Status check_salvaged_state(const Layout& layout, const History& history, const SalvagePlan& plan,
                            WorldTime copy_time);

}  // namespace minitx::simulator

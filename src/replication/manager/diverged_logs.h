// The rules that keep an election from mixing two histories of a node (S16).
#pragma once

#include <span>

#include "control/control_messages.h"

namespace minitx {

// In both functions, `reports` has one element per replica of the node.

// Returns whether the log of `report` has diverged from the logs of a majority.
bool diverges_from_majority(const Report& report, std::span<const Report* const> reports);
// Returns whether diverges_from_majority holds, or no majority decides between two diverged logs.
bool is_history_in_doubt(const Report& report, std::span<const Report* const> reports);

}  // namespace minitx

// Checks the state of a restored cluster against the history of the cluster that was backed up.
#pragma once

#include "simulator/backup_tool.h"
#include "simulator/outcome_checker.h"

namespace minitx::simulator {

// `outcomes` are those of `history`. `restored_read` is the final read of the restored cluster.
// A backup without vote outcomes may lack any update that was in progress at its cut.
Status check_restored_state(const Layout& layout, const History& history,
                            const std::vector<Outcome>& outcomes, const Backup& backup,
                            const TransactionResult& restored_read);

}  // namespace minitx::simulator

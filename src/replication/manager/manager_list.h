// The order of the lists of managers. Two lists can have disjoint majorities, so a manager never
// returns to an earlier one.
#pragma once

#include "config/cluster_config.h"
#include "control/consensus_messages.h"

namespace minitx {

// Returns whether `addresses` precede `list`: one was replaced, or managers were added to the only
// one.
bool is_outdated(const std::vector<std::string>& addresses, const ManagerList& list);
bool is_successor(const ManagerList& next, const ManagerList& current);
// Returns whether the file's `managers` share one with `list`, a list of several, but no recorded
// replacements lead from `list` to them. Each could then have a leader of its own.
bool is_divergent(const std::vector<ManagerConfig>& managers, const ManagerList& list);

// Returns `next` with all addresses of `current`, present and former, that it does not use as
// further former addresses.
ManagerList merge_former_addresses(ManagerList next, const ManagerList& current);

// Returns the index of the one manager that `addresses` replace in `current`.
StatusOr<size_t> find_replaced_manager(const ManagerList& current,
                                       const std::vector<std::string>& addresses);

Status make_replaced_manager_error(const std::string& address);

}  // namespace minitx

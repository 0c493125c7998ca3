// The order of the lists of managers. Two lists can have disjoint majorities, so no server
// returns to an earlier one.
#pragma once

#include "config/cluster_config.h"
#include "control/consensus_messages.h"

namespace minitx {

ManagerList make_manager_list(const std::vector<ManagerConfig>& managers);
// The result has no addresses if the membership is from a release up to 0.4.0.
ManagerList get_manager_list(const Membership& membership);
// Like get_manager_list, but without the pending managers.
ManagerList get_active_managers(const Membership& membership);
// Sets the addresses, and adds the former ones. Returns whether that changed `membership`, whose
// version it keeps.
bool set_manager_list(const ManagerList& list, Membership& membership);

// Fails unless `addresses` are 1 to kMaxManagerCount distinct ones.
Status check_manager_addresses(const std::vector<std::string>& addresses);

// Returns whether `addresses` precede `list`: one was replaced, or managers were added to the only
// one.
bool is_outdated(const std::vector<std::string>& addresses, const ManagerList& list);
bool is_successor(const ManagerList& next, const ManagerList& current);

// Returns `next` with all addresses of `current`, present and former, that it does not use as
// further former addresses.
ManagerList merge_former_addresses(ManagerList next, const ManagerList& current);

// Returns a list with the moves and additions of both. Where both have moved one manager, as an
// interrupted command and a later one can, the address of `other` becomes a former one.
ManagerList merge_manager_lists(const ManagerList& own, const ManagerList& other);

// Fails if `next` lacks a manager of `current`, or if neither list has replaced the address that
// the other has for some manager. Of two concurrent moves of a manager, a replica thus accepts one.
Status check_manager_moves(const ManagerList& next, const ManagerList& current);

// Returns the index of the one manager that `addresses` replace in `current`.
StatusOr<size_t> find_replaced_manager(const ManagerList& current,
                                       const std::vector<std::string>& addresses);

Status make_replaced_manager_error(const std::string& address);

}  // namespace minitx

#include "control/manager_list.h"

#include <absl/strings/str_join.h>

#include <algorithm>
#include <set>

#include "base/errors.h"
#include "control/former_addresses.h"

namespace minitx {
namespace {

bool is_former_address(const std::string& address, const ManagerList& list) {
  return std::ranges::count(list.former_addresses, address) != 0;
}

}  // namespace

ManagerList make_manager_list(const std::vector<ManagerConfig>& managers) {
  ManagerList list{list_manager_addresses(managers)};
  for (const ManagerConfig& manager : managers) {
    list = merge_former_addresses(std::move(list), {manager.former_addresses});
  }
  return list;
}

ManagerList get_manager_list(const Membership& membership) {
  const std::span<const std::string> former_addresses = get_former_managers(membership);
  return {membership.managers, {former_addresses.begin(), former_addresses.end()}};
}

ManagerList get_active_managers(const Membership& membership) {
  ManagerList list = get_manager_list(membership);
  if (membership.has_pending_managers && !list.addresses.empty()) list.addresses.resize(1);
  return list;
}

bool set_manager_list(const ManagerList& list, Membership& membership) {
  const ManagerList old_list = get_manager_list(membership);
  membership.managers = list.addresses;
  merge_replacement({.node_id = kManagerNodeId, .former_addresses = list.former_addresses},
                    membership);
  return get_manager_list(membership) != old_list;
}

Status check_manager_addresses(const std::vector<std::string>& addresses) {
  if (!addresses.empty() && addresses.size() <= kMaxManagerCount &&
      std::set(addresses.begin(), addresses.end()).size() == addresses.size()) {
    return {};
  }
  return make_error(StatusCode::kInvalidArgument,
                    "a list of managers has 1 to {} distinct addresses: managers={}",
                    kMaxManagerCount, absl::StrJoin(addresses, ","));
}

bool is_outdated(const std::vector<std::string>& addresses, const ManagerList& list) {
  if (addresses.size() == 1 && list.addresses.size() > 1 && addresses[0] == list.addresses[0]) {
    return true;
  }
  return std::ranges::find_first_of(addresses, list.former_addresses) != addresses.end();
}

bool is_successor(const ManagerList& next, const ManagerList& current) {
  return is_outdated(current.addresses, next) && !is_outdated(next.addresses, current);
}

ManagerList merge_former_addresses(ManagerList next, const ManagerList& current) {
  std::set former_addresses(next.former_addresses.begin(), next.former_addresses.end());
  former_addresses.insert(current.former_addresses.begin(), current.former_addresses.end());
  former_addresses.insert(current.addresses.begin(), current.addresses.end());
  for (const std::string& address : next.addresses) former_addresses.erase(address);
  next.former_addresses.assign(former_addresses.begin(), former_addresses.end());
  return next;
}

ManagerList merge_manager_lists(const ManagerList& own, const ManagerList& other) {
  ManagerList merged = own;
  for (size_t index = 0; index < other.addresses.size(); ++index) {
    const std::string& address = other.addresses[index];
    if (std::ranges::count(merged.addresses, address) != 0) continue;
    if (index >= merged.addresses.size()) {
      merged.addresses.push_back(address);
    } else if (is_former_address(merged.addresses[index], other) &&
               !is_former_address(address, own)) {
      merged.addresses[index] = address;
    }
  }
  return merge_former_addresses(std::move(merged), other);
}

Status check_manager_moves(const ManagerList& next, const ManagerList& current) {
  MINITX_RETURN_IF_ERROR(check_manager_addresses(next.addresses));
  const auto are_ordered = [&](const std::string& current_address,
                               const std::string& next_address) {
    return current_address == next_address ||
           is_former_address(current_address, next) != is_former_address(next_address, current);
  };
  if (next.addresses.size() >= current.addresses.size() &&
      std::equal(current.addresses.begin(), current.addresses.end(), next.addresses.begin(),
                 are_ordered)) {
    return {};
  }
  return make_error(StatusCode::kFailedPrecondition,
                    "another command has changed the managers: requested_managers={} managers={}",
                    absl::StrJoin(next.addresses, ","), absl::StrJoin(current.addresses, ","));
}

StatusOr<size_t> find_replaced_manager(const ManagerList& current,
                                       const std::vector<std::string>& addresses) {
  const auto [old_address, new_address] = std::ranges::mismatch(current.addresses, addresses);
  if (addresses.size() == current.addresses.size() && new_address != addresses.end() &&
      std::equal(new_address + 1, addresses.end(), old_address + 1) &&
      std::ranges::count(addresses, *new_address) == 1 && !is_outdated(addresses, current)) {
    return static_cast<size_t>(new_address - addresses.begin());
  }
  return make_error(
      StatusCode::kFailedPrecondition,
      "a change must give exactly one manager an address that was never used; install the current "
      "cluster.toml: requested_managers={} managers={}",
      absl::StrJoin(addresses, ","), absl::StrJoin(current.addresses, ","));
}

Status make_replaced_manager_error(const std::string& address) {
  return make_error(StatusCode::kInvalidArgument,
                    "the manager has been replaced; install the current cluster.toml: address={}",
                    address);
}

}  // namespace minitx

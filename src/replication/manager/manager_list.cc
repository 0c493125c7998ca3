#include "manager/manager_list.h"

#include <absl/strings/str_join.h>

#include <algorithm>
#include <set>

#include "base/errors.h"

namespace minitx {

bool is_outdated(const std::vector<std::string>& addresses, const ManagerList& list) {
  if (addresses.size() == 1 && list.addresses.size() > 1 && addresses[0] == list.addresses[0]) {
    return true;
  }
  return std::ranges::find_first_of(addresses, list.former_addresses) != addresses.end();
}

bool is_successor(const ManagerList& next, const ManagerList& current) {
  return is_outdated(current.addresses, next) && !is_outdated(next.addresses, current);
}

bool is_divergent(const std::vector<ManagerConfig>& managers, const ManagerList& list) {
  const auto is_listed = [&](const ManagerConfig& manager) {
    return std::ranges::count(list.addresses, manager.address) != 0;
  };
  const auto has_had_address = [](const ManagerConfig& manager, const std::string& address) {
    return manager.address == address || std::ranges::count(manager.former_addresses, address) != 0;
  };
  return list.addresses.size() > 1 && std::ranges::any_of(managers, is_listed) &&
         !std::ranges::equal(managers, list.addresses, has_had_address);
}

ManagerList merge_former_addresses(ManagerList next, const ManagerList& current) {
  std::set former_addresses(next.former_addresses.begin(), next.former_addresses.end());
  former_addresses.insert(current.former_addresses.begin(), current.former_addresses.end());
  former_addresses.insert(current.addresses.begin(), current.addresses.end());
  for (const std::string& address : next.addresses) former_addresses.erase(address);
  next.former_addresses.assign(former_addresses.begin(), former_addresses.end());
  return next;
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

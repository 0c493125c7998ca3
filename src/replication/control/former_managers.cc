#include "control/former_managers.h"

#include <algorithm>

namespace minitx {

std::span<const std::string> get_former_managers(const Membership& membership) {
  const std::vector<Replacement>& replacements = membership.replacements;
  if (replacements.empty() || replacements.back().node_id != kManagerNodeId) return {};
  return replacements.back().former_addresses;
}

bool is_former_manager(const Membership& membership, const std::string& address) {
  return std::ranges::count(get_former_managers(membership), address) != 0;
}

bool add_former_managers(std::span<const std::string> addresses, Membership& membership) {
  const size_t old_count = get_former_managers(membership).size();
  for (const std::string& address : addresses) {
    if (is_former_manager(membership, address)) continue;
    if (get_former_managers(membership).empty())
      membership.replacements.push_back({kManagerNodeId});
    std::vector<std::string>& former_addresses = membership.replacements.back().former_addresses;
    former_addresses.insert(std::ranges::lower_bound(former_addresses, address), address);
  }
  return get_former_managers(membership).size() != old_count;
}

}  // namespace minitx

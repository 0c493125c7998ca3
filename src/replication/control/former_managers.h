// The addresses of replaced managers. They are part of the Membership, as the Replacement with
// kManagerNodeId, so that the replicas store them and every manager learns them.
#pragma once

#include <span>
#include <string>

#include "protocol/handshake.h"

namespace minitx {

inline constexpr NodeId kManagerNodeId = ~NodeId{0};

std::span<const std::string> get_former_managers(const Membership& membership);
bool is_former_manager(const Membership& membership, const std::string& address);
// Returns whether any of `addresses` was new. Does not change the version.
bool add_former_managers(std::span<const std::string> addresses, Membership& membership);

}  // namespace minitx

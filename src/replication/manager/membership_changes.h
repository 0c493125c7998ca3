// The administration requests that change the membership. Each validates its request, and applies
// it to `membership` without changing the version. Repeating a request changes nothing more.
#pragma once

#include "control/administration_messages.h"

namespace minitx {

Status change_membership(const ReplaceReplica& request, Membership& membership);
Status change_membership(const MoveReplica& request, Membership& membership);
Status change_membership(const AddNodes& request, Membership& membership);
Status change_membership(const AddManagers& request, Membership& membership);
Status change_membership(const EnlargeNode& request, Membership& membership);

// Returns a membership with the changes of both: every node, the larger sizes, and the later
// address of each replica and manager. Its version exceeds that of an argument from which it
// differs.
StatusOr<Membership> merge_memberships(const Membership& own, const Membership& other);

// Returns nullptr if there is no such node.
const NodeConfig* find_present_or_planned_node(const Membership& membership, size_t node_id);
Status check_node_id(NodeId node_id, const Membership& membership);

}  // namespace minitx

#include "control/replica_status.h"

namespace minitx {

std::string_view get_role_name(ReplicaRole role) {
  switch (role) {
    case ReplicaRole::kRecovering:
      return "recovering";
    case ReplicaRole::kFollower:
      return "follower";
    case ReplicaRole::kPrimary:
      return "primary";
    case ReplicaRole::kDown:
      break;
  }
  return "down";
}

}  // namespace minitx

// A data directory belongs to one address. Two copies of it must never both count as replicas, so
// it moves only after a release, which makes the source refuse its old address.
#pragma once

#include "env/disk.h"
#include "replica/membership_file.h"

namespace minitx {

struct DirectoryRelease {
  // Only the address is required.
  ReplicaConfig destination;
  // The address of an earlier release that this one corrects, or empty.
  std::string corrected_address;
  // Used if the directory stores no membership.
  Membership default_membership;
};

// Gives the directory of a stopped replica the address of `release.destination`. For a node's only
// replica, it also records the move in the stored membership, which the managers adopt once the
// replica starts. A release can be repeated. `disk` must outlive the call of `callback`.
void release_directory(Scheduler& scheduler, Disk& disk, const DirectoryRelease& release,
                       DiskCallback callback);

// Returns whether the replica at `address` may use the directory with `record`. The error is
// kInvalidArgument after a release, and otherwise kNotFound, as for any foreign directory.
Status check_directory_address(const MembershipRecord& record, const std::string& address,
                               const std::string& directory);

}  // namespace minitx

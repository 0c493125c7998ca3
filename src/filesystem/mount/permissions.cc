#include "mount/permissions.h"

#include <linux/capability.h>
#include <unistd.h>

#include <algorithm>

#include "mount/attributes.h"
#include "mount/thread_status.h"

namespace minitx::mount {
namespace {

// The kernel's __FMODE_EXEC, among the flags of the open that execve makes.
constexpr int kExecuteFlag = 0x20;

}  // namespace

bool has_capability(const fuse_ctx& caller, const fs::Attributes& attributes, int capability) {
  const auto credentials = find_credentials(caller.pid, caller.uid, attributes.user_id);
  return credentials ? (credentials->capability_mask >> capability & 1) != 0 : caller.uid == 0;
}

Access get_access(const fuse_ctx& caller, const fs::Attributes& attributes, uint32_t mask) {
  const auto check_bits = [&](int shift) {
    return (attributes.mode >> shift & mask) == mask ? Access::kAllowed : Access::kDenied;
  };
  Access access = Access::kUnknown;
  if (caller.uid == attributes.user_id) {
    access = check_bits(6);
  } else if (caller.gid == attributes.group_id || check_bits(3) == check_bits(0)) {
    access = check_bits(3);
  } else if (const auto found = find_credentials(caller.pid, caller.uid, attributes.user_id)) {
    access = check_bits(std::ranges::count(found->group_ids, attributes.group_id) > 0 ? 3 : 0);
  }
  if (access == Access::kAllowed || has_capability(caller, attributes, CAP_DAC_OVERRIDE) ||
      ((mask & W_OK) == 0 && has_capability(caller, attributes, CAP_DAC_READ_SEARCH))) {
    return Access::kAllowed;
  }
  return access;
}

uint32_t get_open_mask(int open_flags) {
  if ((open_flags & kExecuteFlag) != 0) return X_OK;
  const int access_mode = open_flags & O_ACCMODE;
  const bool writes = access_mode != O_RDONLY || (open_flags & O_TRUNC) != 0;
  return (access_mode != O_WRONLY ? R_OK : 0) | (writes ? W_OK : 0);
}

bool is_change_denied(const fuse_ctx& caller, const fs::Attributes& attributes,
                      const fs::AttributeChanges& changes) {
  if (caller.uid == attributes.user_id) return false;
  if (changes.user_id || changes.group_id) return !has_capability(caller, attributes, CAP_CHOWN);
  // The kernel clears the set-id bits in the name of any writer.
  const uint32_t cleared_mode = attributes.mode & ~get_set_id_bits(attributes.mode);
  return changes.permissions && ((*changes.permissions ^ cleared_mode) & ALLPERMS) != 0 &&
         !has_capability(caller, attributes, CAP_FOWNER);
}

int check_time_change(const fuse_ctx& caller, const fs::Attributes& attributes, bool is_explicit) {
  if (caller.uid == attributes.user_id || has_capability(caller, attributes, CAP_FOWNER)) return 0;
  if (is_explicit) return EPERM;
  return get_access(caller, attributes, W_OK) == Access::kDenied ? EACCES : 0;
}

fs::RemovalCheck make_removal_check(const fuse_ctx& caller, const fs::Attributes& directory) {
  if ((directory.mode & S_ISVTX) == 0 || caller.uid == directory.user_id) return {};
  return {[caller](uint32_t user_id) {
    return caller.uid == user_id || has_capability(caller, {.user_id = user_id}, CAP_FOWNER);
  }};
}

}  // namespace minitx::mount

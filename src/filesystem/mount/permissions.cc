#include "mount/permissions.h"

#include <fcntl.h>
#include <unistd.h>

namespace minitx::mount {

bool has_same_permissions(const fs::Attributes& left, const fs::Attributes& right) {
  return left.mode == right.mode && left.user_id == right.user_id &&
         left.group_id == right.group_id;
}

bool has_set_id_bits(const fs::Attributes& attributes) {
  constexpr uint32_t kGroupBits = S_ISGID | S_IXGRP;
  return !S_ISDIR(attributes.mode) &&
         ((attributes.mode & S_ISUID) != 0 || (attributes.mode & kGroupBits) == kGroupBits);
}

bool has_capability(const Caller& caller, int capability) {
  return caller.capabilities ? (*caller.capabilities >> capability & 1) != 0 : caller.user_id == 0;
}

bool is_owner_or_root(const Caller& caller, const fs::Attributes& attributes) {
  return has_capability(caller, CAP_FOWNER) || caller.user_id == attributes.user_id;
}

bool is_access_certain(const Caller& caller, const fs::Attributes& attributes, uint32_t mask) {
  const auto has_bits = [&](int shift) { return (attributes.mode >> shift & mask) == mask; };
  if (has_capability(caller, CAP_DAC_OVERRIDE)) return true;
  if (caller.user_id == attributes.user_id) return has_bits(6);
  return has_bits(3) && (caller.group_id == attributes.group_id || has_bits(0));
}

uint32_t get_open_mask(int open_flags) {
  const int access_mode = open_flags & O_ACCMODE;
  const bool writes = access_mode != O_RDONLY || (open_flags & O_TRUNC) != 0;
  return (access_mode != O_WRONLY ? R_OK : 0) | (writes ? W_OK : 0);
}

fs::OpenAccess get_open_access(int open_flags) {
  // This is the kernel's __FMODE_EXEC, among the flags of the open that execve makes.
  constexpr int kExecuteFlag = 0x20;
  if ((open_flags & kExecuteFlag) != 0) return fs::OpenAccess::kDenyWrite;
  return (open_flags & O_ACCMODE) == O_RDONLY ? fs::OpenAccess::kRead : fs::OpenAccess::kWrite;
}

fs::UpdateOptions make_content_update_options(const Caller& caller) {
  return {.clears_set_id_bits = caller.clears_set_id_bits};
}

}  // namespace minitx::mount

// The permissions that a caller's user, group and capabilities decide. The kernel makes the full
// check, with supplementary groups. A request that cannot rely on that check, and that these
// functions do not permit, fails with ESTALE, so that the kernel checks again.
#pragma once

#include <linux/capability.h>

#include "fs/mount_interface.h"
#include "mount/kernel.h"

namespace minitx::mount {

bool has_same_permissions(const fs::Attributes& left, const fs::Attributes& right);
// Returns whether fs::UpdateOptions::clears_set_id_bits would change the mode.
bool has_set_id_bits(const fs::Attributes& attributes);
// If the caller's capabilities are unknown, user 0 has all of them, and no other user has any.
bool has_capability(const Caller& caller, int capability);
// CAP_FOWNER counts as root.
bool is_owner_or_root(const Caller& caller, const fs::Attributes& attributes);
// `mask` consists of R_OK and W_OK.
bool is_access_certain(const Caller& caller, const fs::Attributes& attributes, uint32_t mask);
// Returns the mask that an open with `open_flags` needs.
uint32_t get_open_mask(int open_flags);
fs::OpenAccess get_open_access(int open_flags);
// A write or truncation by a caller without CAP_FSETID clears the file's set-id bits.
fs::UpdateOptions make_content_update_options(const Caller& caller);

}  // namespace minitx::mount

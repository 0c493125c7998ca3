// The permissions that a caller's user and group decide. The kernel makes the full check, with
// supplementary groups and capabilities. A request that cannot rely on that check, and that these
// functions do not permit, fails with ESTALE, so that the kernel checks again.
#pragma once

#include "fs/mount_interface.h"
#include "mount/kernel.h"

namespace minitx::mount {

bool has_same_permissions(const fs::Attributes& left, const fs::Attributes& right);
bool is_owner_or_root(const Caller& caller, const fs::Attributes& attributes);
// `mask` consists of R_OK and W_OK.
bool is_access_certain(const Caller& caller, const fs::Attributes& attributes, uint32_t mask);
// Returns the mask that an open with `open_flags` needs.
uint32_t get_open_mask(int open_flags);
fs::OpenAccess get_open_access(int open_flags);
// A change of a file's contents by a user other than root clears its set-id bits.
fs::UpdateOptions make_content_update_options(const Caller& caller);

}  // namespace minitx::mount

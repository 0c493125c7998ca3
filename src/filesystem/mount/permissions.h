// Permission checks against current attributes. The kernel makes its own with attributes that
// another mount may have changed.
#pragma once

#include <fuse_lowlevel.h>

#include "fs/names.h"
#include "minitx/fs/types.h"

namespace minitx::mount {

// kUnknown: the answer depends on the groups of a thread in another PID namespace.
enum class Access : uint8_t { kAllowed, kDenied, kUnknown };

// If /proc does not show the caller, only root has a capability.
bool has_capability(const fuse_ctx& caller, const fs::Attributes& attributes, int capability);
// `mask` consists of R_OK, W_OK and X_OK.
Access get_access(const fuse_ctx& caller, const fs::Attributes& attributes, uint32_t mask);
// Returns the mask that an open with `open_flags` needs.
uint32_t get_open_mask(int open_flags);
// Returns whether `changes` need an owner or a capability that the caller lacks. Ignores the size
// and the times.
bool is_change_denied(const fuse_ctx& caller, const fs::Attributes& attributes,
                      const fs::AttributeChanges& changes);
// Returns 0 if the caller may change the times, else EPERM or EACCES.
int check_time_change(const fuse_ctx& caller, const fs::Attributes& attributes, bool is_explicit);
// Returns the rule of the sticky bit for the names in `directory`.
fs::RemovalCheck make_removal_check(const fuse_ctx& caller, const fs::Attributes& directory);

}  // namespace minitx::mount

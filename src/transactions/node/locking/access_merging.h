// Bounds the number of accesses that one owner has in a bucket, since indexes search a bucket
// linearly.
#pragma once

#include <vector>

#include "node/locking/access.h"

namespace minitx {

using AccessMasks = std::vector<std::vector<char>>;

// Replaces a long list by one with exactly the same conflicts, in which nearby reads are one
// access, nearby writes too, and no access repeats. Appends the new masks to `masks`.
void merge_accesses(AccessList& accesses, AccessMasks& masks);

}  // namespace minitx

// Allocations: pool blocks between allocate_extent and their publication. extent_allocations.cc
// also defines the FileSystem methods that create and end them.
//
// The file system cannot fence a write to a pool. So it frees an allocation only on request, or if
// the application has never learned of it.
#pragma once

#include "fs/pool_format.h"
#include "fs/volume.h"

namespace minitx::fs {

// Frees the allocation if it belongs to this client, and the application does not have it: the
// outcome of its allocate_extent was unknown, or its cancel_extent failed.
Task<> free_if_forgotten(Volume& volume, StoredAllocation stored);

}  // namespace minitx::fs

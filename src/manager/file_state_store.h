// The state store of a cluster with one manager: a synced file in its data directory.
#pragma once

#include <memory>

#include "env/disk.h"
#include "env/scheduler.h"
#include "manager/state_store.h"

namespace minitx {

// An empty directory has version 0. `scheduler` and `disk` must outlive the store.
std::unique_ptr<StateStore> create_file_state_store(Scheduler& scheduler, Disk& disk);

}  // namespace minitx

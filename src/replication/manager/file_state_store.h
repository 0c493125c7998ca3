// A manager's own copy of the state: synced files in its data directory. A small change
// to a large state goes to a second file, so that frequent changes stay cheap.
#pragma once

#include <memory>

#include "env/disk.h"
#include "env/scheduler.h"
#include "manager/state_store.h"

namespace minitx {

// An empty directory has version 0. `scheduler` and `disk` must outlive the store.
std::unique_ptr<StateStore> create_file_state_store(Scheduler& scheduler, Disk& disk);
// Returns the values that such a store would load. It blocks, and changes no file.
StatusOr<StateValues> read_state_values(Disk& disk);

}  // namespace minitx

// Stands in for etcd: one linearizable store that several managers reach with a delay.
#pragma once

#include <memory>

#include "manager/state_store.h"
#include "simulated_env/process.h"

namespace minitx::simulator {

struct SharedStore {
  StoredState state;
  StoredState old_state;
  // While not 0, operations fail with kUnavailable, and some changes still apply, late.
  uint32_t outage_count = 0;
};

// `store` must outlive the tasks of `world`, and the result must live until `process` is dead.
std::unique_ptr<StateStore> connect_shared_store(SimulatedWorld& world, SimulatedProcess& process,
                                                 SharedStore& store);

}  // namespace minitx::simulator

#include "simulated_env/world.h"

#include <xxhash.h>

#include <utility>

#include "simulated_env/process.h"

namespace minitx {

void SimulatedWorld::schedule_task(Duration delay, Task task) {
  tasks_.push_event(time_ + delay, std::move(task));
}

void SimulatedWorld::run_for(Duration duration) {
  run_until([] { return false; }, duration);
}

bool SimulatedWorld::run_until(absl::FunctionRef<bool()> condition, Duration timeout) {
  const WorldTime limit = time_ + timeout;
  while (!condition()) {
    if (!run_step(limit)) return condition();
  }
  return true;
}

void SimulatedWorld::add_to_digest(ByteView data) {
  digest_ = XXH3_64bits_withSeed(data.data(), data.size(), digest_ + time_.count());
}

bool SimulatedWorld::run_step(WorldTime limit) {
  WorldTime next_time = tasks_.get_next_time();
  SimulatedProcess* next_process = nullptr;
  for (SimulatedProcess* process : processes_) {
    if (process->wake_time_ < next_time) {
      next_time = process->wake_time_;
      next_process = process;
    }
  }
  time_ = std::min(next_time, limit);
  if (next_time > limit) return false;

  if (next_process == nullptr) {
    tasks_.pop_event()();
  } else {
    running_process_ = next_process;
    next_process->run_pass();
    running_process_ = nullptr;
  }
  return true;
}

}  // namespace minitx

// Tasks ordered by simulated time, then by insertion.
#pragma once

#include <algorithm>
#include <tuple>
#include <utility>
#include <vector>

#include "env/scheduler.h"

namespace minitx {

// The true time since the start of a simulation. No simulated process can read it.
using WorldTime = Duration;
inline constexpr WorldTime kEndOfTime = WorldTime::max();

class EventQueue {
 public:
  void push_event(WorldTime time, Task task) {
    events_.push_back({time, next_sequence_++, std::move(task)});
    std::push_heap(events_.begin(), events_.end());
  }
  WorldTime get_next_time() const { return events_.empty() ? kEndOfTime : events_.front().time; }
  // Precondition: get_next_time() != kEndOfTime.
  Task pop_event() {
    std::pop_heap(events_.begin(), events_.end());
    Task task = std::move(events_.back().task);
    events_.pop_back();
    return task;
  }

 private:
  struct Event {
    WorldTime time;
    uint64_t sequence;
    Task task;
    // Reversed, so that the top of the heap is the earliest event.
    bool operator<(const Event& other) const {
      return std::tie(time, sequence) > std::tie(other.time, other.sequence);
    }
  };

  std::vector<Event> events_;
  uint64_t next_sequence_ = 0;
};

}  // namespace minitx

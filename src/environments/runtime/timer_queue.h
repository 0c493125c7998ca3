// The pending timers and deferred tasks of an event loop. Allocates nothing in steady state.
#pragma once

#include <cstdint>
#include <vector>

#include "env/scheduler.h"

namespace minitx {

class TimerQueue {
 public:
  using TimerId = Scheduler::TimerId;

  TimerId add_timer(TimePoint deadline, Task task);
  TimerId add_deferred_task(Task task);
  // Does nothing if `timer_id` has run or was cancelled.
  void cancel(TimerId timer_id);

  // Runs the timers whose deadline is at most `now`, by deadline and then in call order.
  void run_expired_timers(TimePoint now);
  // Runs deferred tasks in call order until none is left.
  void run_deferred_tasks();

  bool has_deferred_tasks() const { return !deferred_ids_.empty(); }
  // Returns TimePoint::max() if there is no timer.
  TimePoint get_earliest_deadline() const {
    return heap_.empty() ? TimePoint::max() : heap_.front().deadline;
  }

 private:
  static constexpr uint32_t kNotInHeap = UINT32_MAX;

  struct Slot {
    Task task;
    TimerId timer_id = 0;  // 0 while the slot is free.
    uint32_t heap_index = kNotInHeap;
  };
  struct HeapEntry {
    TimePoint deadline;
    TimerId timer_id;
    bool operator<(const HeapEntry& other) const {
      return deadline != other.deadline ? deadline < other.deadline : timer_id < other.timer_id;
    }
  };

  TimerId allocate_slot(Task task);
  // Frees the slot of `timer_id` and returns its task, or null if the timer is no longer pending.
  Task take_task(TimerId timer_id);
  void store_entry(size_t heap_index, HeapEntry entry);
  // Stores `entry` in the heap, starting from the vacant `heap_index`.
  void sift_entry(size_t heap_index, HeapEntry entry);

  std::vector<Slot> slots_;
  std::vector<uint32_t> free_slot_indexes_;
  std::vector<HeapEntry> heap_;
  std::vector<TimerId> deferred_ids_;
  uint64_t sequence_number_ = 0;
};

}  // namespace minitx

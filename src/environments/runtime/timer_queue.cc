#include "runtime/timer_queue.h"

#include <utility>

#include "base/errors.h"

namespace minitx {
namespace {

// A timer id is a sequence number followed by a slot index, so id order is call order. After the
// sequence number wraps, at 2^40 timers, only the order of equal deadlines changes, once.
constexpr int kSlotIndexBits = 24;
constexpr uint32_t kMaxSlotIndex = (uint32_t{1} << kSlotIndexBits) - 1;
constexpr uint64_t kMaxSequenceNumber = UINT64_MAX >> kSlotIndexBits;

uint32_t get_slot_index(Scheduler::TimerId timer_id) { return timer_id & kMaxSlotIndex; }

}  // namespace

TimerQueue::TimerId TimerQueue::add_timer(TimePoint deadline, Task task) {
  const TimerId timer_id = allocate_slot(std::move(task));
  heap_.emplace_back();
  sift_entry(heap_.size() - 1, {deadline, timer_id});
  return timer_id;
}

TimerQueue::TimerId TimerQueue::add_deferred_task(Task task) {
  return deferred_ids_.emplace_back(allocate_slot(std::move(task)));
}

void TimerQueue::cancel(TimerId timer_id) { take_task(timer_id); }

void TimerQueue::run_expired_timers(TimePoint now) {
  while (!heap_.empty() && heap_.front().deadline <= now) take_task(heap_.front().timer_id)();
}

void TimerQueue::run_deferred_tasks() {
  // A task can append to deferred_ids_.
  for (size_t index = 0; index < deferred_ids_.size(); ++index) {
    if (Task task = take_task(deferred_ids_[index])) task();
  }
  deferred_ids_.clear();
}

TimerQueue::TimerId TimerQueue::allocate_slot(Task task) {
  if (free_slot_indexes_.empty()) {
    MINITX_CHECK(slots_.size() <= kMaxSlotIndex, "too many timers: timer_count={}", slots_.size());
    free_slot_indexes_.push_back(slots_.size());
    slots_.emplace_back();
  }
  const uint32_t slot_index = free_slot_indexes_.back();
  free_slot_indexes_.pop_back();
  sequence_number_ = sequence_number_ == kMaxSequenceNumber ? 1 : sequence_number_ + 1;
  Slot& slot = slots_[slot_index];
  slot.task = std::move(task);
  slot.timer_id = (sequence_number_ << kSlotIndexBits) | slot_index;
  return slot.timer_id;
}

Task TimerQueue::take_task(TimerId timer_id) {
  const uint32_t slot_index = get_slot_index(timer_id);
  if (timer_id == 0 || slots_[slot_index].timer_id != timer_id) return nullptr;
  Slot& slot = slots_[slot_index];
  if (const uint32_t heap_index = std::exchange(slot.heap_index, kNotInHeap);
      heap_index != kNotInHeap) {
    const HeapEntry last_entry = heap_.back();
    heap_.pop_back();
    if (heap_index < heap_.size()) sift_entry(heap_index, last_entry);
  }
  slot.timer_id = 0;
  free_slot_indexes_.push_back(slot_index);
  return std::exchange(slot.task, nullptr);
}

void TimerQueue::store_entry(size_t heap_index, HeapEntry entry) {
  heap_[heap_index] = entry;
  slots_[get_slot_index(entry.timer_id)].heap_index = heap_index;
}

void TimerQueue::sift_entry(size_t heap_index, HeapEntry entry) {
  while (heap_index > 0) {
    const size_t parent_index = (heap_index - 1) / 2;
    if (heap_[parent_index] < entry) break;
    store_entry(heap_index, heap_[parent_index]);
    heap_index = parent_index;
  }
  for (size_t child_index = 2 * heap_index + 1; child_index < heap_.size();
       child_index = 2 * heap_index + 1) {
    if (child_index + 1 < heap_.size() && heap_[child_index + 1] < heap_[child_index]) {
      ++child_index;
    }
    if (entry < heap_[child_index]) break;
    store_entry(heap_index, heap_[child_index]);
    heap_index = child_index;
  }
  store_entry(heap_index, entry);
}

}  // namespace minitx

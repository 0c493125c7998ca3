// Stops the updates of a task whose caller no longer waits, and tells what they may have changed.
//
// It covers the minitransactions that change names, attributes or contents, or that grant a lock.
// Reads, opens, closes, unlocks and the freeing of removed files go on. Not thread-safe.
#pragma once

#include <cstdint>

namespace minitx::fs {

class Cancellation {
 public:
  enum class State : uint8_t {
    // No update has committed, and none is in flight. After cancel(), this state is final.
    kNoEffect,
    // The client can still send an update again. That ends within a second, or within a few if a
    // node has needed longer than that for an attempt of this task.
    kSending,
    // An update is in flight. It has resolved when the task ends with any result but EINPROGRESS.
    kUnknown,
    // An update has committed, and none is in flight. It can be one step of a large truncation.
    kCommitted
  };

  // Each later update of the task fails with EINTR.
  void cancel() { is_cancelled_ = true; }
  bool is_cancelled() const { return is_cancelled_; }
  State get_state() const { return state_; }
  // The task's later minitransactions compare no fence. Precondition: it only reads.
  void omit_fences() { omits_fences_ = true; }
  bool omits_fences() const { return omits_fences_; }

  // Channel reports each attempt with these.
  void record_send() { state_ = State::kSending; }
  void record_unknown_outcome() { state_ = State::kUnknown; }
  void record_outcome(bool is_committed) {
    has_committed_ |= is_committed;
    state_ = has_committed_ ? State::kCommitted : State::kNoEffect;
  }

 private:
  State state_ = State::kNoEffect;
  bool is_cancelled_ = false;
  bool has_committed_ = false;
  bool omits_fences_ = false;
};

}  // namespace minitx::fs

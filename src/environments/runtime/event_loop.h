// The Scheduler of a real process: epoll, timers and deferred tasks.
//
// Single-threaded use: create the loop, then the network, the disk and the protocol objects, and
// call run. Destroy them in reverse order.
//
// Multi-threaded use: call set_mutex. Any thread that holds the mutex may then call into the loop
// and the objects that use it, and calls flush before it unlocks. One thread at a time, not always
// the same one, runs passes; it holds the mutex, and the loop releases it only while it sleeps.
#pragma once

#include <absl/functional/function_ref.h>
#include <sys/epoll.h>

#include <memory>
#include <mutex>
#include <random>
#include <span>
#include <vector>

#include "base/file_descriptor.h"
#include "base/smoothed_duration.h"
#include "env/scheduler.h"
#include "minitx/status.h"
#include "runtime/timer_queue.h"

namespace minitx {

class EventLoop final : public Scheduler {
 public:
  // Receives the epoll events of one descriptor.
  class Watcher {
   public:
    virtual ~Watcher() = default;
    virtual void handle_events(uint32_t events) = 0;
  };

  // Holds output back until the end of a pass.
  class OutputQueue {
   public:
    virtual ~OutputQueue() = default;
    virtual void flush_output() = 0;
  };

  // Holds the results of disk operations. A long pass polls it, and runs the posted and deferred
  // tasks, between its events: the next write of a log must not wait for all other input.
  class CompletionQueue {
   public:
    virtual ~CompletionQueue() = default;
    // Must only defer the callbacks.
    virtual void poll_completions() = 0;
  };

  static StatusOr<std::unique_ptr<EventLoop>> create();

  TimePoint get_time() override { return time_; }
  bool has_pending_events() const override { return has_pending_events_; }
  // Also refreshes the time that get_time returns. A thread that calls in between passes calls
  // this first, because the cached time is as old as the last pass.
  TimePoint read_clock() override;
  Duration get_wall_time() override;
  uint64_t generate_random() override { return random_engine_(); }
  TimerId start_timer(TimePoint deadline, Task task) override;
  void cancel_timer(TimerId timer_id) override { timers_.cancel(timer_id); }

  // Flushes, sleeps until an event, a timer, wake or `timeout`, and runs one pass. A `timeout` of
  // zero never sleeps. May return early, and does when a signal handler runs. Not reentrant.
  void run_pass(Duration timeout = Duration::max());
  // Runs passes until `is_done` returns true or `timeout` expires. Returns the last `is_done`.
  bool run_until(absl::FunctionRef<bool()> is_done, Duration timeout = Duration::max());
  // Runs passes until stop is called.
  void run();
  // Makes the current or next call of run return after its pass.
  void stop();
  // Declares that this pass has left input unread, so a delay would not lengthen the next batch.
  void report_unread_input() { has_unread_input_ = true; }
  // Holds every event and timer back until the next multiple of `slot_length`, unless this pass
  // leaves input unread or work for the next one. Returns the deadline for a timer that runs then.
  TimePoint delay_next_pass(Duration slot_length);

  // `mutex` must outlive the loop.
  void set_mutex(std::mutex& mutex) { mutex_ = &mutex; }
  // Runs the deferred tasks and sends the queued messages on the calling thread, without waking a
  // thread that sleeps in run_pass. Inside a callback of the loop it does nothing, because the end
  // of the pass flushes.
  void flush();
  // For a thread that sleeps in its own poll call. After flush, the descriptor is readable whenever
  // run_pass has work, timers included.
  int get_epoll_descriptor() const { return epoll_descriptor_.get(); }
  // While no thread polls that descriptor, flush leaves the kernel timer to the next pass.
  void set_polled(bool is_polled) { is_polled_ = is_polled; }

  // These two functions are thread-safe and do not need the mutex.
  // Ends the current or next sleep.
  void wake();
  // Runs `task` in a later pass. The caller bounds the number of pending tasks.
  void post_task(Task task);

  // `events` is a mask of EPOLL* flags. Unwatch a descriptor before closing it; `watcher` gets no
  // call afterwards.
  Status watch_descriptor(int descriptor, uint32_t events, Watcher& watcher);
  void change_events(int descriptor, uint32_t events);
  void unwatch_descriptor(int descriptor);
  // For the child of a fork: closes the watched descriptors and the loop's own, without a change to
  // the parent's epoll instance. The loop and its users must never be used or destroyed afterwards.
  void close_inherited_descriptors();

  void add_output_queue(OutputQueue& queue) { output_queues_.push_back(&queue); }
  void remove_output_queue(OutputQueue& queue) { std::erase(output_queues_, &queue); }
  void add_completion_queue(CompletionQueue& queue) { completion_queues_.push_back(&queue); }
  void remove_completion_queue(CompletionQueue& queue) { std::erase(completion_queues_, &queue); }

 private:
  struct Registration {
    Watcher* watcher = nullptr;
    uint32_t generation = 0;  // Distinguishes the events of an earlier user of the descriptor.
  };

  EventLoop();
  void finish_pass();
  void arm_timer(TimePoint deadline);
  void update_timer(TimePoint deadline);
  int wait_for_events(std::span<epoll_event> events, TimePoint deadline);
  void dispatch_events(std::span<const epoll_event> events);
  void dispatch_event(uint64_t key, uint32_t events);
  void run_posted_tasks();

  FileDescriptor epoll_descriptor_;
  FileDescriptor timer_descriptor_;
  FileDescriptor wake_descriptor_;
  std::vector<Registration> registrations_;  // Indexed by descriptor.
  std::vector<OutputQueue*> output_queues_;
  std::vector<CompletionQueue*> completion_queues_;
  TimerQueue timers_;
  // Grows until one pass takes every ready descriptor, so that none waits behind a backlog.
  std::vector<epoll_event> events_;
  TimePoint time_;
  TimePoint armed_deadline_ = TimePoint::max();
  TimePoint last_pass_time_;
  TimePoint min_pass_time_;
  SmoothedDuration mean_pass_interval_;
  std::mt19937_64 random_engine_;
  std::mutex* mutex_ = nullptr;
  bool is_sleeping_ = false;
  bool is_polled_ = true;
  bool is_in_pass_ = false;
  bool has_unread_input_ = false;
  bool has_pending_events_ = false;
  bool is_stop_requested_ = false;

  std::mutex posted_tasks_mutex_;
  std::vector<Task> posted_tasks_;
  std::vector<Task> running_posted_tasks_;
};

}  // namespace minitx

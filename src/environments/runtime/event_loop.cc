#include "runtime/event_loop.h"

#include <sys/eventfd.h>
#include <sys/timerfd.h>

#include <algorithm>

#include "base/errors.h"
#include "config/files.h"
#include "transport/output_pacer.h"

namespace minitx {
namespace {

constexpr size_t kInitialEventCount = 256;
// The epoll keys of the loop's own descriptors. No registration has such a descriptor number.
constexpr uint64_t kTimerKey = UINT64_MAX;
constexpr uint64_t kWakeKey = UINT64_MAX - 1;
// An expiry without a timer costs about as much as this many calls of timerfd_settime.
constexpr int kWakeUpCostInRearms = 4;
// Far below the 200 ms within which an early result must be persisted.
constexpr Duration kCompletionPollInterval = 10ms;

TimePoint add_saturating(TimePoint time, Duration delay) {
  return delay >= TimePoint::max() - time ? TimePoint::max() : time + delay;
}

timespec convert_to_timespec(TimePoint time) {
  const Duration duration = time.time_since_epoch();
  return {.tv_sec = duration / 1s, .tv_nsec = (duration % 1s).count()};
}

bool control_epoll(int epoll_descriptor, int operation, int descriptor, uint32_t events,
                   uint64_t key) {
  epoll_event event{.events = events, .data = {.u64 = key}};
  return epoll_ctl(epoll_descriptor, operation, descriptor, &event) == 0;
}

uint64_t make_key(int descriptor, uint32_t generation) {
  return (uint64_t{generation} << 32) | static_cast<uint32_t>(descriptor);
}

}  // namespace

EventLoop::EventLoop()
    : epoll_descriptor_(epoll_create1(EPOLL_CLOEXEC)),
      timer_descriptor_(timerfd_create(CLOCK_BOOTTIME, TFD_CLOEXEC)),
      wake_descriptor_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)),
      events_(kInitialEventCount) {
  std::random_device device;
  std::seed_seq seed{device(), device(), device(), device()};
  random_engine_.seed(seed);
}

StatusOr<std::unique_ptr<EventLoop>> EventLoop::create() {
  std::unique_ptr<EventLoop> loop(new EventLoop);
  // Both descriptors are edge-triggered, so the loop never has to read them.
  auto watch = [&](const FileDescriptor& descriptor, uint64_t key) {
    return control_epoll(loop->epoll_descriptor_.get(), EPOLL_CTL_ADD, descriptor.get(),
                         EPOLLIN | EPOLLET, key);
  };
  if (!loop->wake_descriptor_.is_open() || !watch(loop->timer_descriptor_, kTimerKey) ||
      !watch(loop->wake_descriptor_, kWakeKey)) {
    return make_system_error("create", "the event loop");
  }
  loop->last_pass_time_ = loop->read_clock();
  return loop;
}

TimePoint EventLoop::read_clock() {
  timespec now{};
  clock_gettime(CLOCK_BOOTTIME, &now);
  time_ = TimePoint(std::chrono::seconds(now.tv_sec) + Duration(now.tv_nsec));
  return time_;
}

Duration EventLoop::get_wall_time() { return std::chrono::system_clock::now().time_since_epoch(); }

Scheduler::TimerId EventLoop::start_timer(TimePoint deadline, Task task) {
  return deadline <= time_ ? timers_.add_deferred_task(std::move(task))
                           : timers_.add_timer(deadline, std::move(task));
}

void EventLoop::run_pass(Duration timeout) {
  MINITX_CHECK(!is_in_pass_ && !is_sleeping_, "run_pass is not reentrant: is_sleeping={}",
               is_sleeping_);
  // A deferred task may produce the result that the caller waits for.
  if (timers_.has_deferred_tasks()) timeout = 0s;
  finish_pass();

  // A timer for the next pass stands for work that is ready.
  if (min_pass_time_ > time_ && !has_unread_input_ && timeout > 0s &&
      timers_.get_earliest_deadline() > time_ + kNextPassDelay) {
    const timespec deadline = convert_to_timespec(min_pass_time_);
    clock_nanosleep(CLOCK_BOOTTIME, TIMER_ABSTIME, &deadline, nullptr);
  }
  min_pass_time_ = {};
  const int event_count = wait_for_events(events_, add_saturating(read_clock(), timeout));
  read_clock();
  mean_pass_interval_.add_sample(time_ - std::exchange(last_pass_time_, time_));

  has_unread_input_ = event_count == std::ssize(events_);
  if (has_unread_input_) events_.resize(4 * events_.size());
  is_in_pass_ = true;
  dispatch_events(std::span(events_).first(std::max(event_count, 0)));
  timers_.run_expired_timers(time_);
  finish_pass();
}

TimePoint EventLoop::delay_next_pass(Duration slot_length) {
  if (!has_unread_input_) min_pass_time_ = round_up_time(last_pass_time_, slot_length);
  return std::max(min_pass_time_, time_ + kNextPassDelay);
}

bool EventLoop::run_until(absl::FunctionRef<bool()> is_done, Duration timeout) {
  const TimePoint deadline = add_saturating(read_clock(), timeout);
  while (!is_done()) {
    if (time_ >= deadline) return false;
    run_pass(deadline == TimePoint::max() ? Duration::max() : deadline - time_);
  }
  return true;
}

void EventLoop::run() {
  run_until([this] { return std::exchange(is_stop_requested_, false); });
}

void EventLoop::stop() {
  is_stop_requested_ = true;
  if (is_sleeping_) wake();
}

void EventLoop::flush() {
  if (is_in_pass_) return;
  finish_pass();
  if (!is_polled_ && !is_sleeping_) return;
  // The armed deadline may be the timeout of the sleeping thread.
  update_timer(
      std::min(timers_.get_earliest_deadline(), is_sleeping_ ? armed_deadline_ : TimePoint::max()));
}

void EventLoop::wake() { eventfd_write(wake_descriptor_.get(), 1); }

void EventLoop::post_task(Task task) {
  std::unique_lock lock(posted_tasks_mutex_);
  posted_tasks_.push_back(std::move(task));
  if (posted_tasks_.size() > 1) return;
  lock.unlock();
  wake();
}

Status EventLoop::watch_descriptor(int descriptor, uint32_t events, Watcher& watcher) {
  if (static_cast<size_t>(descriptor) >= registrations_.size()) {
    registrations_.resize(descriptor + 1);
  }
  Registration& registration = registrations_[descriptor];
  if (!control_epoll(epoll_descriptor_.get(), EPOLL_CTL_ADD, descriptor, events,
                     make_key(descriptor, registration.generation))) {
    return make_system_error("add", "a descriptor to the event loop");
  }
  registration.watcher = &watcher;
  return {};
}

void EventLoop::change_events(int descriptor, uint32_t events) {
  MINITX_CHECK(control_epoll(epoll_descriptor_.get(), EPOLL_CTL_MOD, descriptor, events,
                             make_key(descriptor, registrations_[descriptor].generation)),
               "epoll_ctl failed: descriptor={} errno={}", descriptor, errno);
}

void EventLoop::unwatch_descriptor(int descriptor) {
  if (static_cast<size_t>(descriptor) >= registrations_.size()) return;
  Registration& registration = registrations_[descriptor];
  if (std::exchange(registration.watcher, nullptr) == nullptr) return;
  ++registration.generation;
  // Closing is not enough: a forked child may hold a copy of the descriptor.
  control_epoll(epoll_descriptor_.get(), EPOLL_CTL_DEL, descriptor, 0, 0);
}

void EventLoop::close_inherited_descriptors() {
  for (size_t descriptor = 0; descriptor < registrations_.size(); ++descriptor) {
    if (registrations_[descriptor].watcher != nullptr) close(static_cast<int>(descriptor));
  }
  epoll_descriptor_ = {};
  timer_descriptor_ = {};
  wake_descriptor_ = {};
}

void EventLoop::finish_pass() {
  is_in_pass_ = true;
  do {
    timers_.run_deferred_tasks();
    for (OutputQueue* queue : output_queues_) queue->flush_output();
  } while (timers_.has_deferred_tasks());
  is_in_pass_ = false;
}

void EventLoop::arm_timer(TimePoint deadline) {
  itimerspec setting{};
  if (deadline != TimePoint::max()) setting.it_value = convert_to_timespec(deadline);
  MINITX_CHECK(timerfd_settime(timer_descriptor_.get(), TFD_TIMER_ABSTIME, &setting, nullptr) == 0,
               "timerfd_settime failed: errno={}", errno);
  armed_deadline_ = deadline;
}

void EventLoop::update_timer(TimePoint deadline) {
  // Most timers are cancelled, so the kernel timer stays armed for too early a deadline until it is
  // about to cause a needless wake-up; see journal/event-loop.md.
  const bool is_expiry_near =
      armed_deadline_ - time_ < kWakeUpCostInRearms * mean_pass_interval_.get_value();
  if (deadline < armed_deadline_ || (deadline > armed_deadline_ && is_expiry_near)) {
    arm_timer(deadline);
  }
}

int EventLoop::wait_for_events(std::span<epoll_event> events, TimePoint deadline) {
  deadline = std::min(deadline, timers_.get_earliest_deadline());
  const bool may_sleep = deadline > time_;
  if (may_sleep) update_timer(deadline);

  is_sleeping_ = true;
  if (mutex_ != nullptr) mutex_->unlock();
  const int event_count = epoll_wait(epoll_descriptor_.get(), events.data(),
                                     static_cast<int>(events.size()), may_sleep ? -1 : 0);
  MINITX_CHECK(event_count >= 0 || errno == EINTR, "epoll_wait failed: errno={}", errno);
  if (mutex_ != nullptr) mutex_->lock();
  is_sleeping_ = false;
  return event_count;
}

// Each handler of network input refreshes time_.
void EventLoop::dispatch_events(std::span<const epoll_event> events) {
  TimePoint poll_time = time_ + kCompletionPollInterval;
  for (const epoll_event& event : events) {
    if (time_ >= poll_time && !completion_queues_.empty()) {
      for (CompletionQueue* queue : completion_queues_) queue->poll_completions();
      run_posted_tasks();
      // No timer runs, since a timeout would take the unread input for silence.
      has_pending_events_ = true;
      finish_pass();
      has_pending_events_ = false;
      is_in_pass_ = true;
      poll_time = read_clock() + kCompletionPollInterval;
    }
    dispatch_event(event.data.u64, event.events);
  }
}

void EventLoop::dispatch_event(uint64_t key, uint32_t events) {
  if (key == kTimerKey) {
    // Another thread may have armed the timer again since it expired.
    if (armed_deadline_ <= time_) armed_deadline_ = TimePoint::max();
  } else if (key == kWakeKey) {
    run_posted_tasks();
  } else {
    const Registration& registration = registrations_[static_cast<uint32_t>(key)];
    if (registration.generation == key >> 32) registration.watcher->handle_events(events);
  }
}

void EventLoop::run_posted_tasks() {
  {
    const std::lock_guard lock(posted_tasks_mutex_);
    posted_tasks_.swap(running_posted_tasks_);
  }
  read_clock();
  for (Task& task : running_posted_tasks_) task();
  running_posted_tasks_.clear();
}

}  // namespace minitx

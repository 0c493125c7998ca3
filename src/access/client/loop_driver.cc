#include "client/loop_driver.h"

#include <sys/epoll.h>
#include <sys/eventfd.h>

#include <algorithm>
#include <cstring>
#include <iterator>

#include "base/errors.h"
#include "runtime/background_thread.h"

namespace minitx {
namespace {

// Unwinds the event loop in the child of a callback that has forked. The rest of the pass would use
// closed descriptors, and memory that is shared with the parent.
struct ForkedInCallback {};

constexpr Duration kMaxInputAge = 10ms;
// A connection's last messages, its close, and the consequences can each take a pass.
constexpr int kInputPassCount = 3;

int update_epoll(int epoll_descriptor, int operation, int descriptor, uint32_t events) {
  epoll_event event{.events = events, .data = {.fd = descriptor}};
  return epoll_ctl(epoll_descriptor, operation, descriptor, &event);
}

}  // namespace

StatusOr<std::shared_ptr<LoopDriver>> LoopDriver::create(bool use_background_thread) {
  auto loop = EventLoop::create();
  if (!loop.ok()) return loop.status();
  std::shared_ptr<LoopDriver> driver(new LoopDriver(*std::move(loop)), [](auto* pointer) {
    if (!pointer->is_inherited()) delete pointer;
  });
  driver->loop_->set_polled(use_background_thread);
  if (use_background_thread) MINITX_RETURN_IF_ERROR(driver->create_background_thread(driver));
  return driver;
}

LoopDriver::LoopDriver(std::unique_ptr<EventLoop> loop)
    : loop_(std::move(loop)), callback_timer_(*loop_) {
  loop_->set_mutex(mutex_);
}

void LoopDriver::flush() {
  if (!is_in_callback()) loop_->flush();
}

void LoopDriver::wait_for_flag(Lock& lock, const bool& flag, Duration timeout) try {
  // This wait may end after one pass, which then counts as having read all input.
  if (!has_background_thread()) read_pending_input();
  const TimePoint deadline =
      timeout == Duration::max() ? TimePoint::max() : loop_->read_clock() + timeout;
  do {
    if (leader_thread_id_ == std::thread::id()) {
      run_loop_until(flag, deadline);
      if (leader_epilogue_) std::exchange(leader_epilogue_, nullptr)(lock);
      break;
    }
    loop_->flush();
    if (flag) break;
    Waiter waiter{.flag = &flag};
    followers_.push_back(&waiter);
    waiter.condition.wait_for(lock, std::min<Duration>(deadline - loop_->read_clock(), 1h));
    std::erase(followers_, &waiter);
  } while (!flag && loop_->read_clock() < deadline);
  hand_over_loop();
} catch (const ForkedInCallback&) {
}

void LoopDriver::set_flag(bool& flag) {
  flag = true;
  if (&flag == leader_flag_ && !is_leader()) loop_->wake();
  for (Waiter* follower : followers_) {
    if (follower->flag == &flag) follower->condition.notify_one();
  }
}

void LoopDriver::read_pending_input() {
  if (leader_thread_id_ != std::thread::id() ||
      loop_->read_clock() - last_pass_time_ < kMaxInputAge)
    return;
  leader_thread_id_ = std::this_thread::get_id();
  for (int count = 0; count < kInputPassCount; ++count) loop_->run_pass(0s);
  last_pass_time_ = loop_->get_time();
  leader_thread_id_ = {};
  hand_over_loop();
}

void LoopDriver::poll(Lock& lock, Duration timeout) {
  has_run_callback_ = false;
  wait_for_flag(lock, has_run_callback_, timeout);
}

void LoopDriver::run_loop_until(const bool& flag, TimePoint deadline) {
  leader_thread_id_ = std::this_thread::get_id();
  leader_flag_ = &flag;
  // Before the request leaves, so that the reply cannot wake the background thread.
  set_standby_enabled(false);
  loop_->set_polled(false);
  if (!callbacks_.empty()) schedule_callbacks();
  loop_->flush();
  // A poll whose callbacks were already queued still reads the sockets, or they could starve.
  if (flag && leader_flag_ == &has_run_callback_) loop_->run_pass(0s);
  while (!flag) {
    loop_->run_pass(deadline == TimePoint::max() ? Duration::max()
                                                 : std::max(deadline - loop_->get_time(), 0ns));
    if (loop_->get_time() >= deadline) break;
  }
  last_pass_time_ = loop_->get_time();
  leader_thread_id_ = {};
  leader_flag_ = nullptr;
}

void LoopDriver::hand_over_loop() {
  if (leader_thread_id_ != std::thread::id()) return;
  // A follower that wakes, for whatever reason, either leads or calls this function.
  if (!followers_.empty()) {
    followers_.back()->condition.notify_one();
  } else if (has_background_thread()) {
    loop_->set_polled(true);
    loop_->flush();  // Arms the timer descriptor.
    set_standby_enabled(true);
  }
}

void LoopDriver::queue_callback(const void* owner, Task callback) {
  callbacks_.push_back({owner, std::move(callback)});
  schedule_callbacks();
}

void LoopDriver::queue_result(const void* owner, ResultCallback&& callback,
                              TransactionResult&& result, CallbackInterceptor interceptor) {
  callbacks_.push_back(
      {owner, nullptr, std::move(callback), std::move(result), std::move(interceptor)});
  schedule_callbacks();
}

void LoopDriver::visit_queued_results(const void* owner,
                                      absl::FunctionRef<void(TransactionResult&)> visit_result) {
  for (const std::span<QueuedCallback> queue :
       {std::span(running_callbacks_).subspan(next_running_index_), std::span(callbacks_)}) {
    for (QueuedCallback& callback : queue) {
      if (callback.owner == owner && callback.callback) visit_result(callback.result);
    }
  }
}

void LoopDriver::schedule_callbacks() {
  if (has_background_thread()) return wake_background_thread();
  if (callback_timer_.is_pending()) return;
  // Inside the pass, so that the callbacks' requests share packets with the pass's decisions.
  callback_timer_.defer([this] {
    // read_pending_input leads without a flag.
    if (is_leader() && leader_flag_ != nullptr) {
      run_callbacks();
    } else if (leader_flag_ != nullptr) {
      loop_->post_task([this] { schedule_callbacks(); });
    }
  });
}

void LoopDriver::run_callbacks() {
  callback_thread_id_ = std::this_thread::get_id();
  running_callbacks_.swap(callbacks_);
  while (next_running_index_ < running_callbacks_.size()) {
    // cancel_callbacks changes only the later elements.
    QueuedCallback& callback = running_callbacks_[next_running_index_++];
    if (callback.interceptor && callback.interceptor(callback)) continue;
    running_owner_ = callback.owner;
    running_transaction_id_ = callback.result.transaction_id;
    const bool is_dropped = is_stopped_;
    mutex_.unlock();
    [&]() noexcept {
      if (callback.task) {
        Task task = std::move(callback.task);
        if (!is_dropped) task();
      } else {
        const ResultCallback function = std::exchange(callback.callback, nullptr);
        if (!is_dropped) function(std::move(callback.result));
      }
    }();
    mutex_.lock();
    if (is_inherited()) throw ForkedInCallback();
    running_owner_ = nullptr;
    running_transaction_id_ = 0;
    if (callback_epilogue_) std::exchange(callback_epilogue_, nullptr)();
    callback_finished_.notify_all();
  }
  running_callbacks_.clear();
  next_running_index_ = 0;
  callback_thread_id_ = {};
  set_flag(has_run_callback_);
}

std::vector<LoopDriver::QueuedCallback> LoopDriver::cancel_callbacks(Lock& lock,
                                                                     const void* owner) {
  const auto matches = [&](const void* other) { return owner == kEveryOwner || other == owner; };
  std::vector<QueuedCallback> cancelled;
  const auto remove_matches = [&](std::vector<QueuedCallback>& queue, size_t first_index) {
    const auto first_match = std::stable_partition(
        queue.begin() + first_index, queue.end(),
        [&](const QueuedCallback& callback) { return !matches(callback.owner); });
    std::move(first_match, queue.end(), std::back_inserter(cancelled));
    queue.erase(first_match, queue.end());
  };
  remove_matches(running_callbacks_, next_running_index_);
  remove_matches(callbacks_, 0);
  if (matches(running_owner_)) callback_epilogue_ = nullptr;
  callback_finished_.wait(lock, [&] {
    return running_owner_ == nullptr || !matches(running_owner_) || is_in_callback();
  });
  return cancelled;
}

void LoopDriver::stop(Lock lock) {
  is_stopped_ = true;
  set_flag(has_run_callback_);
  if (!background_thread_.joinable()) return;
  if (is_in_callback()) return background_thread_.detach();
  wake_background_thread();
  std::thread thread = std::move(background_thread_);
  lock.unlock();
  thread.join();
}

void LoopDriver::run_outside_pass(Lock& lock, absl::AnyInvocable<void(Lock&)> task) {
  if (is_leader()) {
    leader_epilogue_ = std::move(task);
  } else {
    std::exchange(task, nullptr)(lock);
  }
}

Status LoopDriver::create_background_thread(std::shared_ptr<LoopDriver> self) {
  standby_epoll_ = FileDescriptor(epoll_create1(EPOLL_CLOEXEC));
  standby_event_ = FileDescriptor(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
  for (const int descriptor : {standby_event_.get(), loop_->get_epoll_descriptor()}) {
    if (update_epoll(standby_epoll_.get(), EPOLL_CTL_ADD, descriptor, EPOLLIN) != 0) {
      return make_error(StatusCode::kResourceExhausted,
                        "cannot create the descriptors of the background thread: {}",
                        std::strerror(errno));
    }
  }
  MINITX_ASSIGN_OR_RETURN(background_thread_,
                          start_background_thread("minitx-client", [self = std::move(self)] {
                            self->run_background_thread();
                          }));
  return {};
}

void LoopDriver::run_background_thread() try {
  Lock lock = this->lock();
  while (!is_stopped_) {
    const int timeout_ms = callbacks_.empty() ? -1 : 0;
    is_background_thread_awake_ = timeout_ms == 0;
    lock.unlock();
    epoll_event event{};
    if (epoll_wait(standby_epoll_.get(), &event, 1, timeout_ms) == 1 &&
        event.data.fd == standby_event_.get()) {
      eventfd_t value = 0;
      eventfd_read(standby_event_.get(), &value);
    }
    lock.lock();
    is_background_thread_awake_ = true;
    if (is_standby_enabled_) {
      leader_thread_id_ = std::this_thread::get_id();
      loop_->run_pass(0s);
      leader_thread_id_ = {};
      hand_over_loop();
    }
    if (callbacks_.empty()) continue;
    run_callbacks();
    loop_->flush();
  }
} catch (const ForkedInCallback&) {
}

void LoopDriver::set_standby_enabled(bool is_enabled) {
  if (!has_background_thread() || is_enabled == is_standby_enabled_) return;
  is_standby_enabled_ = is_enabled;
  const int result = update_epoll(standby_epoll_.get(), EPOLL_CTL_MOD,
                                  loop_->get_epoll_descriptor(), is_enabled ? EPOLLIN : 0U);
  MINITX_CHECK(result == 0, "epoll_ctl failed: {}", std::strerror(errno));
}

void LoopDriver::wake_background_thread() {
  if (!std::exchange(is_background_thread_awake_, true)) eventfd_write(standby_event_.get(), 1);
}

}  // namespace minitx

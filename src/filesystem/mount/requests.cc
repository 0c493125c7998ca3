#include "mount/requests.h"

#include <absl/algorithm/container.h>
#include <absl/hash/hash.h>
#include <spdlog/spdlog.h>

namespace minitx::mount {
namespace {

// This exceeds a failover, which must not give EINTR to a program with a timer.
constexpr Duration kInterruptionDelay = std::chrono::seconds(5);
// A request that waits for no node usually ends by itself within this time.
constexpr Duration kFatalSignalDelay = std::chrono::milliseconds(200);
constexpr Duration kHandlerDelay = std::chrono::milliseconds(500);
// The check of a walk starts this long before its timeout, so that it usually does not delay that.
constexpr Duration kWalkCheckLead = std::chrono::seconds(1);

Task<> store_result(Task<bool> task, std::shared_ptr<std::optional<bool>> output) {
  const fs::Result<bool> result = co_await task.capture();
  *output = result.ok() && *result;
  co_return kDone;
}

}  // namespace

uint64_t make_entry_key(fs::InodeId directory, const std::string& name) {
  return absl::HashOf(directory.generation, name);
}

bool Request::is_ended_by_signal(Duration wait_duration) const {
  if (wait_duration < kFatalSignalDelay || !is_interrupted()) return false;
  // The kernel reports only the first signal, so each call looks for a fatal one again.
  const std::optional<bool> is_fatal = kernel_.find_fatal_signal(caller_.thread_id);
  if (is_fatal.value_or(false)) return true;
  return wait_duration >= kInterruptionDelay && !ignores_interrupts_ &&
         (!is_fatal.has_value() || accepts_handled_signals_);
}

void Request::send_error(int error_number) {
  if (!has_reply() && failure_handler_ && may_have_updated()) failure_handler_();
  send_reply(StatusReply{error_number});
}

void RequestTable::send_error(Request& request, int error_number) {
  const bool is_unknown = error_number == EIO || error_number == EINTR;
  if (request.is_walk_ && is_unknown && !request.has_reply() && failed_walk_handler_)
    failed_walk_handler_(request.get_caller());
  request.send_error(error_number);
}

void RequestTable::finish_request(std::list<Request>::iterator request, const fs::Error& error) {
  int error_number = error.number;
  if (is_outage(error) && !request->has_reply()) last_timeout_time_ = clock_.get_time();
  if (is_outage(error) || error_number == EIO) {
    spdlog::error("{}", error.message);
    error_number = EIO;
  } else if (error_number == EINTR && request->cancellation_error_number_ != 0) {
    error_number = request->get_abandonment_error_number();
  }
  if (error_number != 0) send_error(*request, error_number);
  const bool was_abandoned_update = std::erase(abandoned_updates_, &*request) > 0;
  requests_.erase(request);
  if (!was_abandoned_update) return;
  for (const std::coroutine_handle<> waiter : std::exchange(waiters_, {})) waiter.resume();
}

std::optional<bool> RequestTable::must_keep_waiting(Request& request) {
  if (!request.is_walk_ || request.has_reply() || !walk_timeout_check_) return false;
  if (!request.must_keep_waiting_) {
    request.must_keep_waiting_ = std::make_shared<std::optional<bool>>();
    const Clock::Time min_time = std::max(request.arrival_time_, request.wait_start_time_);
    start_background_task(
        store_result(walk_timeout_check_(request.caller_, min_time), request.must_keep_waiting_));
  }
  return *request.must_keep_waiting_;
}

bool RequestTable::has_timed_out(Request& request, Duration timeout) {
  const Duration remainder = timeout - request.get_wait_duration();
  if (remainder > std::min(kWalkCheckLead, timeout / 2)) return false;
  const std::optional<bool> keeps_waiting = must_keep_waiting(request);
  if (remainder > Duration::zero() || !keeps_waiting) return false;
  if (!*keeps_waiting) return true;
  request.restart_timeout();
  request.must_keep_waiting_.reset();
  return false;
}

void RequestTable::abandon_requests(Duration timeout) {
  const Clock::Time now = clock_.get_time();
  for (Request& request : requests_) {
    if (request.has_reply()) continue;
    const Duration wait_duration = now - request.wait_start_time_;
    if (request.delay_handler_ && wait_duration >= std::min(kHandlerDelay, timeout / 4)) {
      std::exchange(request.delay_handler_, {})();
      continue;
    }
    int& error_number = request.cancellation_error_number_;
    if (error_number == 0 && has_timed_out(request, timeout)) {
      spdlog::error("a system call timed out: user_id={} timeout_ms={}", request.caller_.user_id,
                    timeout / std::chrono::milliseconds(1));
      error_number = EIO;
      last_timeout_time_ = now;
    } else if (error_number == 0 && request.is_ended_by_signal(wait_duration)) {
      error_number = EINTR;
    }
    if (error_number != 0) abandon_request(request);
  }
}

void RequestTable::abandon_request(Request& request) {
  using State = fs::Cancellation::State;
  request.cancellation_.cancel();
  const State state = request.get_update_state();
  if (state == State::kSending) return;
  request.is_abandoned_ = true;
  send_error(request, request.get_abandonment_error_number());
  if (state != State::kUnknown) return;
  request.abandoned_index_ = abandoned_count_++;
  abandoned_updates_.push_back(&request);
}

auto RequestTable::wait_for_next_outcome() {
  struct Awaiter : std::suspend_always {
    void await_suspend(std::coroutine_handle<> waiter) { table.waiters_.push_back(waiter); }
    RequestTable& table;
  };
  return Awaiter{{}, *this};
}

bool RequestTable::has_abandoned_update(uint64_t key) const {
  return absl::c_any_of(abandoned_updates_, [key](const Request* update) {
    return absl::c_linear_search(update->update_keys_, key);
  });
}

Task<> RequestTable::wait_for_abandoned_updates(uint64_t key) {
  while (has_abandoned_update(key)) co_await wait_for_next_outcome();
  co_return kDone;
}

Task<> RequestTable::wait_for_abandoned_updates_since(Clock::Time min_arrival_time) {
  const auto is_awaited = [end_index = abandoned_count_, min_arrival_time](const Request* update) {
    return update->abandoned_index_ < end_index && update->arrival_time_ >= min_arrival_time;
  };
  while (absl::c_any_of(abandoned_updates_, is_awaited)) co_await wait_for_next_outcome();
  co_return kDone;
}

Task<> RequestTable::begin_update(Request& request, UpdateKeys keys) {
  if (auto error = update_check_ ? update_check_(request.get_caller()) : std::nullopt)
    co_return *error;
  const auto is_blocked = [this](uint64_t key) { return has_abandoned_update(key); };
  while (absl::c_any_of(keys, is_blocked)) co_await wait_for_next_outcome();
  request.update_keys_ = std::move(keys);
  co_return kDone;
}

}  // namespace minitx::mount

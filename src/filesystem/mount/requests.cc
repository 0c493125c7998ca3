#include "mount/requests.h"

#include <absl/algorithm/container.h>
#include <spdlog/spdlog.h>

#include "fs/errors.h"
#include "mount/thread_status.h"

namespace minitx::mount {

void RequestTable::finish_request(std::list<Request>::iterator request, const fs::Error& error) {
  const bool is_cluster_error =
      error.number == ETIMEDOUT || error.number == EINPROGRESS || error.number == EIO;
  if (is_cluster_error) spdlog::error("{}", error.message);
  if (error.number != 0) request->send_error(is_cluster_error ? EIO : error.number);
  const bool was_abandoned_update = std::erase(abandoned_updates_, &*request) > 0;
  requests_.erase(request);
  if (!was_abandoned_update) return;
  for (const std::coroutine_handle<> waiter : std::exchange(waiters_, {})) waiter.resume();
}

bool RequestTable::is_caller_killed(const Request& request) {
  // A writeback names the thread that started it, but holds the stores of every process. After its
  // reply, no munmap would wait for them.
  if (request.required_generation_ != 0) return false;
  // FUSE_INTERRUPT is not enough: the kernel sends it only for the first signal during a request,
  // and not for the close of a descriptor by a process that is already exiting.
  if (request.caller_.pid != 0) return has_fatal_signal(request.caller_.pid);
  // Longer than a failover, which must not give EINTR to a program with a timer.
  constexpr Duration kInterruptionDelay = std::chrono::seconds(5);
  return request.allows_interruption_ && request.is_interrupted() &&
         std::chrono::steady_clock::now() - request.progress_time_ >= kInterruptionDelay;
}

void RequestTable::record_progress(fuse_ino_t node_id) {
  for (Request& request : requests_) {
    if (request.file_node_id_ == node_id) request.record_progress();
  }
}

void RequestTable::record_update_progress(const Request& update) {
  for (Request& request : requests_) {
    if (request.lock_grant_time_ && *request.lock_grant_time_ <= update.arrival_time_ &&
        update.arrival_time_ <= request.arrival_time_) {
      request.record_progress();
    }
  }
}

void RequestTable::abandon_requests(Duration timeout) {
  constexpr Duration kHandlerDelay = std::chrono::milliseconds(500);
  const auto now = std::chrono::steady_clock::now();
  for (Request& request : requests_) {
    if (request.handle_ == nullptr || !std::exchange(request.has_waited_, true)) continue;
    if (request.delay_handler_ &&
        now - request.progress_time_ >= std::min(kHandlerDelay, timeout / 4)) {
      std::exchange(request.delay_handler_, {})();
      continue;
    }
    if (now - request.progress_time_ >= timeout && !request.is_timeout_suspended_) {
      spdlog::error("a system call timed out: thread_id={} timeout_ms={}", request.caller_.pid,
                    timeout / std::chrono::milliseconds(1));
      abandon_request(request, EIO);
    } else if (is_caller_killed(request)) {
      abandon_request(request, EINTR);
    }
  }
}

void RequestTable::abandon_request(Request& request, int error_number) {
  request.send_error(error_number);
  request.is_abandoned_ = true;
  request.abandoned_index_ = abandoned_count_++;
  if (!request.updated_generations_.empty()) {
    abandoned_updates_.push_back(&request);
  } else if (request.required_generation_ != 0) {
    pending_updates_.insert(&request);
    pending_update_generations_.insert(request.required_generation_);
  }
}

auto RequestTable::wait_for_next_abandoned_update() {
  struct Awaiter : std::suspend_always {
    void await_suspend(std::coroutine_handle<> waiter) { table.waiters_.push_back(waiter); }
    RequestTable& table;
  };
  return Awaiter{{}, *this};
}

Task<> RequestTable::begin_update(Request& request, Generations generations) {
  const auto shares_node = [&generations](const Request* other) {
    return absl::c_find_first_of(generations, other->updated_generations_) != generations.end();
  };
  const auto is_cancelled = [&request] {
    return request.is_abandoned_ && request.required_generation_ == 0;
  };
  // Required updates get here in order, so a pending one is never earlier than another.
  const auto has_pending_update = [&](uint64_t generation) {
    return request.required_generation_ == 0 && pending_update_generations_.contains(generation);
  };
  while (!is_cancelled() && (absl::c_any_of(abandoned_updates_, shares_node) ||
                             absl::c_any_of(generations, has_pending_update))) {
    co_await wait_for_next_abandoned_update();
  }
  if (is_cancelled()) {
    co_return fs::make_errno(EINTR, "the request is abandoned: thread_id={}", request.caller_.pid);
  }
  request.updated_generations_ = std::move(generations);
  if (request.is_abandoned_) {
    pending_updates_.erase(&request);
    pending_update_generations_.extract(request.required_generation_);
    abandoned_updates_.push_back(&request);
  }
  co_return fs::kDone;
}

Task<bool> RequestTable::wait_for_name_changes(uint64_t generation) {
  const auto changes_name = [generation](const Request* update) {
    return absl::c_linear_search(update->named_generations_, generation);
  };
  bool has_waited = false;
  for (; absl::c_any_of(abandoned_updates_, changes_name); has_waited = true) {
    co_await wait_for_next_abandoned_update();
  }
  co_return has_waited;
}

Task<> RequestTable::wait_for_abandoned_updates(
    std::chrono::steady_clock::time_point min_arrival_time) {
  const uint64_t end_index = abandoned_count_;
  const auto is_earlier = [end_index, min_arrival_time](const Request* update) {
    return update->abandoned_index_ < end_index && update->arrival_time_ >= min_arrival_time;
  };
  while (absl::c_any_of(abandoned_updates_, is_earlier) ||
         absl::c_any_of(pending_updates_, is_earlier)) {
    co_await wait_for_next_abandoned_update();
  }
  co_return fs::kDone;
}

}  // namespace minitx::mount

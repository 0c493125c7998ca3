#include "coordinator/change_waiter.h"

#include <absl/container/btree_map.h>

#include "base/durations.h"
#include "base/errors.h"
#include "protocol/item_validation.h"

namespace minitx {
namespace {

// A read may end this long after the wait's deadline.
constexpr Duration kLastReadTimeout = 1s;
// The read of a cancelled wait stays in flight for at most this long.
constexpr Duration kMaxReadTimeout = 10s;
// After a refused watch, a full connection or an aborted read.
constexpr Duration kRetryDelay = 100ms;
constexpr Duration kProbeInterval = 5s;

Status validate_arguments(ByteView expected, const WaitOptions& options) {
  if (expected.empty() || expected.size() > kMaxWaitBytes) {
    return make_error(StatusCode::kInvalidArgument,
                      "invalid length of a wait: length={} min_length=1 max_length={}",
                      expected.size(), kMaxWaitBytes);
  }
  if (!options.mask.empty() && options.mask.size() != expected.size()) {
    return make_error(StatusCode::kInvalidArgument,
                      "the mask of a wait has another length: length={} mask_length={}",
                      expected.size(), options.mask.size());
  }
  if (options.timeout < Duration::zero()) {
    return make_error(StatusCode::kInvalidArgument, "timeout must not be negative: timeout_ns={}",
                      options.timeout.count());
  }
  return {};
}

}  // namespace

WaitId ChangeWaiter::start_wait(SessionId session_id, NodeId node_id, uint64_t offset,
                                ByteView expected, const WaitOptions& options,
                                ResultCallback callback) {
  const WaitId wait_id = ++last_wait_id_;
  if (Status status = validate_arguments(expected, options); !status.ok()) {
    callbacks_.post_result(session_id, std::move(callback), {std::move(status)});
    return wait_id;
  }
  Wait& wait = waits_.try_emplace(wait_id, scheduler_).first->second;
  wait.id = wait_id;
  wait.session_id = session_id;
  wait.node_id = node_id;
  wait.offset = offset;
  wait.expected = expected;
  wait.mask = options.mask;
  wait.deadline = scheduler_.get_time() + clamp_timeout(options.timeout);
  wait.callback = std::move(callback);
  watch_or_read(wait);
  return wait_id;
}

Status ChangeWaiter::validate_range(const Wait& wait) const {
  const std::vector<NodeConfig>& nodes = links_.get_nodes();
  return ItemValidator().validate_item(
      {ItemKind::kCompare, wait.node_id, wait.offset, wait.expected.size()},
      wait.node_id < nodes.size() ? nodes[wait.node_id].size_bytes : 0);
}

// A read opens the connection, fetches a newer membership, and reports every error. Otherwise the
// watch comes first even if the bytes differ already, so that the primary paces all waiters.
void ChangeWaiter::watch_or_read(Wait& wait) {
  if (scheduler_.get_time() >= wait.deadline || !validate_range(wait).ok() ||
      !links_.get_link(wait.node_id).is_ready() || sessions_.get_rollback_notice(wait.session_id)) {
    return start_read(wait);
  }
  NodeLink& link = links_.get_link(wait.node_id);
  if (!link.check_send_capacity(wait.expected.size() + wait.mask.size())) return retry_later(wait);
  link.send(ChangeWatch{wait.id, wait.offset, wait.expected, wait.mask});
  wait.is_watching = true;
  schedule_read(wait, wait.deadline);
  if (!probe_timer_.is_pending()) {
    probe_timer_.start_after(kProbeInterval, [this] { probe_watched_nodes(); });
  }
}

void ChangeWaiter::retry_later(Wait& wait) {
  wait.timer.start_at(std::min(wait.deadline, scheduler_.get_time() + kRetryDelay),
                      [this, &wait] { watch_or_read(wait); });
}

void ChangeWaiter::stop_watching(Wait& wait) {
  if (!std::exchange(wait.is_watching, false)) return;
  links_.get_link(wait.node_id).send(ChangeWatchCancellation{wait.id});
}

void ChangeWaiter::schedule_read(Wait& wait, TimePoint time) {
  wait.timer.start_at(time, [this, &wait] { start_read(wait); });
}

void ChangeWaiter::start_read(Wait& wait) {
  stop_watching(wait);
  const Duration remaining_time = std::max(wait.deadline - scheduler_.get_time(), Duration::zero());
  sessions_.execute(
      wait.session_id, Minitransaction().read(wait.node_id, wait.offset, wait.expected.size()),
      {.timeout = std::min(remaining_time + kLastReadTimeout, kMaxReadTimeout)},
      [this, id = wait.id, is_last = remaining_time == Duration::zero()](TransactionResult result) {
        const auto found = waits_.find(id);
        if (found != waits_.end()) handle_read(found->second, is_last, std::move(result));
      });
}

void ChangeWaiter::handle_read(Wait& wait, bool is_last, TransactionResult result) {
  if (result.status.code() == StatusCode::kAborted && scheduler_.get_time() < wait.deadline) {
    return retry_later(wait);
  }
  if (!result.status.ok()) return finish_wait(wait, std::move(result));
  // The data map can be read, but not watched.
  if (Status status = validate_range(wait); !status.ok()) {
    return finish_wait(wait, {std::move(status)});
  }
  result.changed = !is_compare_satisfied(wait.expected, wait.mask, result.reads[0]);
  if (result.changed || is_last) return finish_wait(wait, std::move(result));
  watch_or_read(wait);
}

void ChangeWaiter::finish_wait(Wait& wait, TransactionResult result) {
  stop_watching(wait);
  callbacks_.post_result(wait.session_id, std::move(wait.callback), std::move(result));
  waits_.erase(WaitId{wait.id});
}

void ChangeWaiter::cancel_wait(SessionId session_id, WaitId wait_id) {
  const auto found = waits_.find(wait_id);
  if (found == waits_.end() || found->second.session_id != session_id) return;
  finish_wait(found->second,
              {make_error(StatusCode::kAborted, "the wait was cancelled: wait_id={}", wait_id)});
}

void ChangeWaiter::close_session(SessionId session_id) {
  for (auto& [id, wait] : waits_) {
    if (wait.session_id == session_id) stop_watching(wait);
  }
  std::erase_if(waits_, [&](const auto& entry) { return entry.second.session_id == session_id; });
}

void ChangeWaiter::handle_notice(NodeId node_id, const ChangeNotice& notice) {
  const auto found = waits_.find(notice.watch_id);
  if (found == waits_.end()) return;
  Wait& wait = found->second;
  if (wait.node_id != node_id || !std::exchange(wait.is_watching, false)) return;
  if (notice.is_refusal) return retry_later(wait);
  schedule_read(wait);
}

void ChangeWaiter::handle_link_down(NodeId node_id) {
  for (auto& [id, wait] : waits_) {
    if (wait.node_id == node_id && std::exchange(wait.is_watching, false)) schedule_read(wait);
  }
}

void ChangeWaiter::handle_failure_entries() {
  for (auto& [id, wait] : waits_) {
    if (wait.is_watching && sessions_.get_rollback_notice(wait.session_id)) schedule_read(wait);
  }
}

// A connection can die silently, and a primary can be deposed while the manager is silent too. A
// read detects both and closes the connection, so its result is of no interest.
void ChangeWaiter::probe_watched_nodes() {
  absl::btree_map<NodeId, SessionId> session_ids;
  for (const auto& [id, wait] : waits_) {
    if (wait.is_watching) session_ids[wait.node_id] = wait.session_id;
  }
  for (const auto& [node_id, session_id] : session_ids) {
    sessions_.execute(session_id, Minitransaction().read(node_id, 0, 1),
                      {.timeout = kMaxReadTimeout}, [](const TransactionResult&) {});
  }
  if (!session_ids.empty()) {
    probe_timer_.start_after(kProbeInterval, [this] { probe_watched_nodes(); });
  }
}

}  // namespace minitx

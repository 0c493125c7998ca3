#include "simulator/waiting_session.h"

#include "protocol/item_validation.h"
#include "simulator/outcome_checker.h"

namespace minitx::simulator {
namespace {

// Longer than any run, so that only a change ends the wait.
constexpr Duration kUnlimitedTimeout = 24h;
// These leave most operation ids to the other sessions.
constexpr uint32_t kMaxRecordCount = 40;
constexpr OperationId kMaxRecordedId = kMaxOperationId * 3 / 4;

}  // namespace

WaitingSession::WaitingSession(SimulationState& state, Workload& workload, Host& host,
                               Coordinator& coordinator)
    : state_(state),
      workload_(workload),
      host_(host),
      coordinator_(coordinator),
      index_(workload.session_count++),
      id_(coordinator.create_session({})),
      start_timer_(host.get_process()),
      deadline_timer_(host.get_process()),
      cancellation_timer_(host.get_process()) {
  schedule_wait();
}

void WaitingSession::schedule_wait() {
  const Duration delay = state_.random.draw_choice<Duration>({0ms, 100us, 5ms});
  start_timer_.start_after(delay, [this] { start_wait(); });
}

void WaitingSession::start_wait() {
  // This client may have started for the final read, which must be the last operation.
  if (expected_.empty() && workload_.is_healed) return;
  Random& random = state_.random;
  if (expected_.empty() || random.draw_chance(0.2)) {
    range_ = workload_.generator.draw_read_range(random.draw_index(state_.scenario.node_count));
    expected_.assign(state_.layout.get_length(range_), '\0');
    mask_.clear();
    if (random.draw_chance(0.3))
      mask_.resize(expected_.size(), static_cast<char>(random.draw_bits()));
  }
  Duration timeout = kUnlimitedTimeout;
  if (!workload_.is_healed && random.draw_chance(0.2)) {
    timeout = random.draw_choice<Duration>({10us, 3ms, 300ms});
  }
  if (!workload_.is_healed && random.draw_chance(0.1)) {
    cancellation_timer_.start_after(random.draw_duration({0ms, 20ms}), [this] {
      is_cancelled_ = true;
      coordinator_.get_change_waiter().cancel_wait(id_, wait_id_);
    });
  }
  is_cancelled_ = false;
  start_event_ = ++state_.history.event_count;
  deadline_event_ = kNoEvent;
  deadline_timer_.start_after(timeout - 1ns,
                              [this] { deadline_event_ = ++state_.history.event_count; });
  wait_id_ = coordinator_.get_change_waiter().start_wait(
      id_, range_.node_id, state_.layout.get_offset(range_), expected_, {mask_, timeout},
      [this](TransactionResult result) { handle_result(std::move(result)); });
}

void WaitingSession::handle_result(TransactionResult result) {
  wait_id_ = 0;
  deadline_timer_.cancel();
  cancellation_timer_.cancel();
  schedule_wait();
  const bool is_expired = deadline_event_ != kNoEvent;
  if (result.status.code() == StatusCode::kAborted && (is_expired || is_cancelled_)) return;
  if (!result.status.ok()) {
    return state_.report_violation(make_violation(
        "unexpected_error", host_.get_name() + " waits: " + result.status.message()));
  }
  if (result.changed == is_compare_satisfied(expected_, mask_, result.reads.at(0)) ||
      !(result.changed || is_expired) || !result.durable) {
    return state_.report_violation(make_violation("wrong_wait_result", host_.get_name()));
  }
  expected_ = result.reads[0];
  record_read(std::move(result));
}

void WaitingSession::record_read(TransactionResult result) {
  auto& operations = state_.history.operations;
  if (record_count_++ >= kMaxRecordCount || operations.size() >= kMaxRecordedId) return;
  // Unchanged bytes must have been read after the deadline.
  const EventIndex submit_event = result.changed ? start_event_ : deadline_event_;
  const Operation& operation =
      operations.emplace_back(Operation{.id = static_cast<OperationId>(operations.size() + 1),
                                        .session_index = index_,
                                        .accesses = {{AccessKind::kRead, range_}},
                                        .submit_event = submit_event,
                                        .result = std::move(result),
                                        .result_event = ++state_.history.event_count,
                                        .result_time = state_.world.get_time(),
                                        .is_durable = true});
  state_.report_violation(check_result_shape(state_.layout, operation));
}

bool WaitingSession::verify_wait() {
  if (wait_id_ == 0) return !start_timer_.is_pending();
  if (wait_id_ == verified_wait_id_) return true;
  host_.get_process().post_event(state_.world.get_time(), [this] {
    coordinator_.execute(
        id_,
        Minitransaction().read(range_.node_id, state_.layout.get_offset(range_), expected_.size()),
        {}, [this, wait_id = wait_id_](const TransactionResult& result) {
          if (wait_id != 0 && wait_id == wait_id_ && result.status.ok() &&
              is_compare_satisfied(expected_, mask_, result.reads[0])) {
            verified_wait_id_ = wait_id;
          }
        });
  });
  return false;
}

}  // namespace minitx::simulator

#include "simulator/client_session.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "simulator/outcome_checker.h"

namespace minitx::simulator {
namespace {

// Background operations go beyond the pipeline depth, so that a blocked session still tries others.
constexpr uint32_t kMaxBackgroundDepth = 6;
// Longer than any wait of a healed cluster.
constexpr Duration kHealedTimeout = 60s;
// The promised 200 ms, and a margin for clock drift and slow passes.
constexpr Duration kOverdueLimit = 210ms;
// Ids that operations during faults leave for the healed cluster.
constexpr OperationId kReservedOperationCount = 100;

void trace_operation(std::string_view event, const Operation& operation) {
  if (spdlog::should_log(spdlog::level::debug)) {
    spdlog::debug("{} {}", event, describe_operation(operation));
  }
}

}  // namespace

ClientSession::ClientSession(SimulationState& state, Workload& workload, Host& host,
                             Coordinator& coordinator, bool is_reader)
    : state_(state),
      workload_(workload),
      host_(host),
      coordinator_(coordinator),
      is_reader_(is_reader),
      index_(workload.session_count++),
      pipeline_depth_(state.random.draw_integer(1, state.scenario.max_pipeline_depth)),
      background_timer_(host.get_process()),
      notice_timer_(host.get_process()) {
  id_ = coordinator.create_session({
      .on_rollback = [this](const RollbackNotice& notice) { handle_notice(notice); },
      .on_durability_overdue =
          [this](TransactionId transaction_id) {
            state_.history.get_operation(operation_ids_.at(transaction_id)).is_overdue = true;
          },
  });
  schedule_background_operation();
}

void ClientSession::submit_operations() {
  while (workload_.burst_operation_count > 0 && can_submit(pipeline_depth_)) {
    --workload_.burst_operation_count;
    submit_random_operation();
  }
  if (workload_.is_healed && !unsettled_ids_.empty()) wait_until_durable();
}

void ClientSession::submit_final_read() {
  Operation& operation = create_operation();
  generate_final_read(state_.layout, state_.scenario.node_count, operation);
  submit_operation(operation);
}

Operation& ClientSession::create_operation() {
  auto& operations = state_.history.operations;
  return operations.emplace_back(
      Operation{.id = static_cast<OperationId>(operations.size() + 1), .session_index = index_});
}

void ClientSession::schedule_background_operation() {
  background_timer_.start_after(state_.random.draw_duration(state_.scenario.background_interval),
                                [this] {
                                  if (workload_.is_healed) return;
                                  if (can_submit(kMaxBackgroundDepth)) submit_random_operation();
                                  schedule_background_operation();
                                });
}

bool ClientSession::can_submit(uint32_t max_executing_count) const {
  const size_t max_id = kMaxOperationId - (workload_.is_healed ? 1 : kReservedOperationCount);
  return executing_count_ < max_executing_count && state_.history.operations.size() < max_id &&
         (!notice_timer_.is_pending() || state_.random.draw_chance(0.2));
}

void ClientSession::submit_random_operation() {
  Operation& operation = create_operation();
  if (const Operation* failed = std::exchange(failed_operation_, nullptr)) {
    workload_.generator.generate_retry(operation, *failed);
  } else {
    workload_.generator.generate_operation(operation, is_reader_, possible_frees_);
  }
  submit_operation(operation);
}

void ClientSession::submit_operation(Operation& operation) {
  const bool must_succeed = workload_.is_healed;
  if (must_succeed) operation.options.timeout = kHealedTimeout;
  operation.submit_event = ++state_.history.event_count;
  ++executing_count_;
  ++pending_count_;
  trace_operation("submit", operation);
  const TransactionId transaction_id =
      coordinator_.execute(id_, workload_.generator.build_minitransaction(operation),
                           operation.options, [this, &operation, must_succeed](auto result) {
                             handle_result(operation, std::move(result), must_succeed);
                           });
  operation_ids_[transaction_id] = operation.id;
}

void ClientSession::handle_result(Operation& operation, TransactionResult result,
                                  bool must_succeed) {
  --executing_count_;
  // A hand-over or a lasting fault can outlast a short client_expiry.
  const bool may_have_expired = result.status.code() == StatusCode::kOutcomeUnknown &&
                                (state_.scenario.settings.client_expiry < 1s ||
                                 (std::ranges::count(workload_.expired_hosts, &host_) != 0 &&
                                  operation.submit_event <= workload_.reconnection_event));
  if (must_succeed && !result.status.ok() && result.status.code() != StatusCode::kRollback &&
      !may_have_expired) {
    state_.report_violation(make_violation(
        "no_progress", describe_operation(operation) + ": " + result.status.message()));
  }
  if (result.status.code() == StatusCode::kOutcomeUnknown) {
    trace_operation("unknown", operation);
    request_outcome(operation, result.transaction_id);
  } else {
    record_result(operation, std::move(result));
  }
  submit_operations();
}

void ClientSession::request_outcome(Operation& operation, TransactionId transaction_id) {
  const bool is_last_request = workload_.is_healed;
  const Duration timeout = is_last_request ? kHealedTimeout : 300ms;
  const TimePoint deadline = host_.get_process().get_time() + timeout;
  coordinator_.get_outcome(id_, transaction_id, timeout, [=, this, &operation](auto result) {
    if (result.status.code() != StatusCode::kOutcomeUnknown) {
      record_result(operation, std::move(result));
    } else if (host_.get_process().get_time() < deadline) {
      // A final answer: the client had expired.
      trace_operation("expired", operation);
      --pending_count_;
    } else if (is_last_request) {
      state_.report_violation(make_violation("outcome_never_known", describe_operation(operation)));
    } else {
      request_outcome(operation, transaction_id);
    }
    submit_operations();
  });
}

void ClientSession::record_result(Operation& operation, TransactionResult result) {
  --pending_count_;
  const StatusCode code = result.status.code();
  operation.result = std::move(result);
  operation.result_event = ++state_.history.event_count;
  operation.result_time = state_.world.get_time();
  operation.is_durable = operation.result->durable;
  trace_operation("result", operation);
  if (code == StatusCode::kOk) {
    resolve_indirect_read(operation);
    state_.report_violation(check_result_shape(state_.layout, operation));
    if (state_.violation.ok()) record_acknowledgment(operation);
  } else if (code != StatusCode::kAborted && code != StatusCode::kRollback) {
    state_.report_violation(
        make_violation("unexpected_error",
                       describe_operation(operation) + ": " + operation.result->status.message()));
  }
}

void ClientSession::record_acknowledgment(Operation& operation) {
  const TransactionResult& result = *operation.result;
  workload_.generator.learn_values(operation);
  if (!result.failed_compares.empty() && state_.random.draw_chance(0.8)) {
    failed_operation_ = &operation;
  }
  const auto allocates = find_accesses(operation, AccessKind::kAllocate);
  for (size_t index = 0; index < result.allocations.size(); ++index) {
    for (const uint64_t bit_index : result.allocations[index]) {
      CellRange bit = allocates[index]->range;
      bit.first_cell += bit_index;
      bit.cell_count = 1;
      possible_frees_.push_back({AccessKind::kFree, bit, {}, operation.id});
    }
  }
  if (operation.is_durable) return;
  unsettled_ids_.push_back(operation.id);
  if (state_.random.draw_chance(0.1)) wait_until_durable();
}

void ClientSession::wait_until_durable() {
  if (is_waiting_until_durable_ || notice_timer_.is_pending()) return;
  is_waiting_until_durable_ = true;
  const EventIndex call_event = ++state_.history.event_count;
  coordinator_.wait_until_durable(id_, 500ms, [this, call_event](const Status& status) {
    is_waiting_until_durable_ = false;
    spdlog::debug("wait_until_durable session={} ok={}", index_, status.ok());
    std::erase_if(unsettled_ids_, [&](OperationId id) {
      Operation& operation = state_.history.get_operation(id);
      operation.is_durable = status.ok() && operation.result_event < call_event;
      return operation.is_durable;
    });
    submit_operations();
  });
}

void ClientSession::handle_notice(const RollbackNotice& notice) {
  const WorldTime now = state_.world.get_time();
  for (const TransactionId transaction_id : notice.transaction_ids) {
    Operation& operation = state_.history.get_operation(operation_ids_.at(transaction_id));
    if (operation.notice_time) continue;
    operation.notice_time = now;
    trace_operation("rollback", operation);
    if (!operation.is_acknowledged()) {
      state_.report_violation(
          make_violation("notice_without_acknowledgment", describe_operation(operation)));
    } else if (now > operation.result_time + kOverdueLimit && !operation.is_overdue &&
               host_.get_last_resume_time() < operation.result_time) {
      state_.report_violation(
          make_violation("overdue_not_reported", describe_operation(operation)));
    }
  }
  if (notice_timer_.is_pending()) return;
  notice_timer_.start_after(state_.random.draw_choice<Duration>({0ms, 1ms, 50ms}),
                            [this] { acknowledge_notice(); });
}

void ClientSession::acknowledge_notice() {
  const std::optional<RollbackNotice> notice = coordinator_.get_rollback_notice(id_);
  if (!notice) return state_.report_violation(make_violation("notice_vanished", host_.get_name()));
  // The notice may have grown since the last callback.
  handle_notice(*notice);
  notice_timer_.cancel();
  state_.report_violation(coordinator_.acknowledge_rollback(id_, notice->failure_epoch));
  for (const TransactionId transaction_id : notice->transaction_ids) {
    const OperationId id = operation_ids_.at(transaction_id);
    state_.history.get_operation(id).notice_acknowledgment_event = ++state_.history.event_count;
    std::erase(unsettled_ids_, id);
    std::erase_if(possible_frees_, [&](const Access& access) { return access.operand == id; });
  }
  submit_operations();
}

}  // namespace minitx::simulator

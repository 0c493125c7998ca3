#include "node/serving/work_budget.h"

#include "base/safety_rules.h"

namespace minitx {
namespace {

// A class of requests gets at least this fraction of each pass.
constexpr int kMinShareDivisor = 4;
// No request starts after this much CPU time of a pass, since the next log write waits for all of
// them. One read from a proxy can deliver hundreds that would bypass the queues.
constexpr Duration kMaxPassTime = 20ms;
constexpr size_t kMaxBacklogBytes = size_t{4} << 20;
// These constants limit the unpersisted bulk updates: the second for kSharingDuration after each
// small or early request. The first is below ReplicaOptions::max_unpersisted_bytes, where every
// update waits.
constexpr size_t kMaxBulkBytes = size_t{32} << 20;
constexpr size_t kMaxSharedBulkBytes = size_t{4} << 20;
constexpr Duration kSharingDuration = 10s;

}  // namespace

bool WorkBudget::is_pass_overdue() const { return pass_.cpu_time >= kMaxPassTime; }

void WorkBudget::grant_min_share() {
  pass_ = {std::min(pass_.cpu_time, kPassBudget - kPassBudget / kMinShareDivisor),
           std::min(pass_.run_count, max_run_count_ - 1 - (max_run_count_ - 1) / kMinShareDivisor)};
}

void WorkBudget::share_log(TimePoint now) { sharing_end_time_ = now + kSharingDuration; }

bool WorkBudget::allows_bulk_update() const {
  if (exclusive_request_count_ > 0 && has_early_results()) return false;
  const bool is_shared = scheduler_.get_time() < sharing_end_time_;
  return bulk_bytes_.get_byte_count() < (is_shared ? kMaxSharedBulkBytes : kMaxBulkBytes);
}

void WorkBudget::handle_log_progress() {
  const Lsn persisted_lsn = log_.get_persisted_lsn();
  unpersisted_bytes_.release_bytes(persisted_lsn);
  bulk_bytes_.release_bytes(persisted_lsn);
}

size_t WorkBudget::get_backlog_limit() const {
  if (!is_rule_enabled(SafetyRule::kMeasuredBacklog)) return kMaxBacklogBytes;
  return std::min<size_t>(log_.get_backlog_limit(), kMaxBacklogBytes);
}

void WorkBudget::update_exclusion(const RequestCost& cost, BudgetCharge& charge) {
  if (charge.is_exclusive) return;
  charge.is_exclusive = cost.is_long_step || cost.record_bytes > get_backlog_limit();
  exclusive_request_count_ += charge.is_exclusive ? 1 : 0;
}

bool WorkBudget::admit_run(const RequestCost& cost, BudgetCharge& charge) {
  if (cost.record_bytes == 0 && !cost.is_long_step) return true;
  update_exclusion(cost, charge);
  if (!has_early_results()) return true;
  if (cost.record_bytes > 0 && get_backlog_bytes() > get_backlog_limit() * 5 / 4) {
    // Otherwise the resumed updates would pause again, and the limit would cap the throughput.
    first_lsn_after_pause_ = log_.get_last_lsn() + 1;
    return false;
  }
  return !charge.is_exclusive;
}

void WorkBudget::reserve_commit(const RequestCost& cost, BudgetCharge& charge) {
  update_exclusion(cost, charge);
  charge.reserved_commit_bytes = cost.commit_bytes;
  reserved_bytes_ += cost.commit_bytes;
}

// A failure entry or a watermark cannot wait either. The undo or retirement that it causes delays
// the next write, and the undo records share that write's frame.
bool WorkBudget::allows_early_results() const {
  return exclusive_request_count_ == 0 && get_backlog_bytes() <= get_backlog_limit() &&
         speculative_commits_.get_undo_record_bytes() <= get_backlog_limit() &&
         speculative_commits_.get_step_bytes() <= kMaxShortStepBytes &&
         log_.get_persisted_lsn() >= first_lsn_after_pause_ &&
         log_.get_sync_latency() <= kMaxEarlySyncLatency;
}

Duration WorkBudget::get_withholding_age() const {
  return allows_early_results() ? 0ns : kSpeculationLimit + 1ms;
}

TimePoint WorkBudget::issue_origin_time(Lsn early_lsn) {
  const Duration withholding_age = get_withholding_age();
  if (withholding_age == 0ns) last_early_lsn_ = std::max(last_early_lsn_, early_lsn);
  return log_.get_oldest_unpersisted_time() - withholding_age;
}

bool WorkBudget::announce_run(const RequestCost& cost) {
  if (cost.announced_bytes == 0) return true;
  // The pass of an update can also commit all open votes.
  log_.announce_request(cost.announced_bytes + (cost.record_bytes > 0 ? reserved_bytes_ : 0));
  return !log_.has_unsent_announcement();
}

}  // namespace minitx

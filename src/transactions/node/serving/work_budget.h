// Limits the work of a primary, so that each early result is persisted within the 200 ms of P4.
#pragma once

#include "base/byte_window.h"
#include "node/replicated_log.h"
#include "node/serving/request_cost.h"
#include "node/state/speculative_commits.h"

namespace minitx {

// What one request holds of the WorkBudget.
struct BudgetCharge {
  // The request runs only once the early results are persisted, and allows no new ones.
  bool is_exclusive = false;
  size_t reserved_commit_bytes = 0;
};

// A record waits for the write in flight and then for its own, which only the event loop starts. So
// there are two resources: the CPU time of a pass, and the unpersisted bytes of the log. Work that
// exceeds either one waits for the early results, and no new ones are given meanwhile (S11).
class WorkBudget {
 public:
  WorkBudget(ReplicatedLog& log, const SpeculativeCommits& speculative_commits,
             Scheduler& scheduler, uint64_t max_requests_per_pass)
      : log_(log),
        speculative_commits_(speculative_commits),
        scheduler_(scheduler),
        max_run_count_(max_requests_per_pass) {}

  // The CPU time of a pass.

  void start_pass() { pass_ = {}; }
  // Every run of a request is charged here, whatever started it.
  void charge_run(Duration cpu_time) {
    pass_.cpu_time += cpu_time;
    ++pass_.run_count;
  }
  bool has_pass_time() const {
    return pass_.cpu_time < kPassBudget && pass_.run_count < max_run_count_;
  }
  // Returns whether even a request that bypasses the queues must wait for the next pass.
  bool is_pass_overdue() const;
  // Leaves a class of requests a part of this pass, even if the higher classes have used all of it.
  void grant_min_share();

  // The bytes of the log.

  // Call this after each append to the log.
  void record_append(Lsn lsn, size_t byte_count) { unpersisted_bytes_.add_bytes(lsn, byte_count); }
  void record_bulk_append(Lsn lsn, size_t byte_count) { bulk_bytes_.add_bytes(lsn, byte_count); }
  // A small or early request has arrived, so bulk updates get less of the log for a while.
  void share_log(TimePoint now);
  bool allows_bulk_update() const;
  void handle_log_progress();
  // Returns false if the request must wait until the early results are persisted. Its record could
  // share a log frame with theirs, or its run could delay their write.
  bool admit_run(const RequestCost& cost, BudgetCharge& charge);
  // A decision cannot wait, and those of all open votes can arrive together. Their commits
  // therefore count toward the backlog from the vote to the outcome.
  void reserve_commit(const RequestCost& cost, BudgetCharge& charge);
  // Call this when the request has its outcome.
  void release_charge(BudgetCharge& charge) {
    exclusive_request_count_ -= charge.is_exclusive ? 1 : 0;
    reserved_bytes_ -= std::exchange(charge, {}).reserved_commit_bytes;
  }

  // Early results.

  // Returns the origin time of a new local point, which is too old for an early result unless the
  // budget allows one. `early_lsn` is the record that such a result would depend on, or 0.
  TimePoint issue_origin_time(Lsn early_lsn);
  // Returns by how much issue_origin_time now ages a point.
  Duration get_withholding_age() const;

  // Long steps, for which the followers must allow time.

  // Returns false if the followers have yet to learn that the request takes a long step.
  bool announce_run(const RequestCost& cost);
  // Announces the longest of a step of `byte_count`, the commits of all open votes, and the
  // retirement or undo of all speculative commits.
  void announce_pending_steps(size_t byte_count) {
    log_.announce_request(
        std::max({byte_count, reserved_bytes_, speculative_commits_.get_step_bytes()}));
  }

 private:
  struct PassUsage {
    Duration cpu_time{};
    uint64_t run_count = 0;
  };

  void update_exclusion(const RequestCost& cost, BudgetCharge& charge);
  size_t get_backlog_limit() const;
  size_t get_backlog_bytes() const { return unpersisted_bytes_.get_byte_count() + reserved_bytes_; }
  bool allows_early_results() const;
  bool has_early_results() const { return log_.get_persisted_lsn() < last_early_lsn_; }

  ReplicatedLog& log_;
  const SpeculativeCommits& speculative_commits_;
  Scheduler& scheduler_;
  const uint64_t max_run_count_;
  PassUsage pass_;
  ByteWindow unpersisted_bytes_;
  ByteWindow bulk_bytes_;
  size_t reserved_bytes_ = 0;
  size_t exclusive_request_count_ = 0;
  // Until this time, the log is shared with small requests.
  TimePoint sharing_end_time_ = TimePoint::min();
  Lsn last_early_lsn_ = 0;
  Lsn first_lsn_after_pause_ = 0;
};

}  // namespace minitx

// Applies the primary's batches to a follower's state, and slices those that are expensive.
#pragma once

#include <deque>
#include <optional>

#include "node/node_state.h"
#include "node/state/page_populator.h"

namespace minitx {

// A follower acknowledges what its log has, so the state may lag. While the page faults of a
// scattered update take their time here, the follower keeps appending and syncing later batches.
class BatchApplier {
 public:
  // `on_failure` gets the error of a malformed record. Nothing is applied afterwards.
  BatchApplier(NodeState& state, Scheduler& scheduler, absl::AnyInvocable<void(Status)> on_failure)
      : state_(state), scheduler_(scheduler), on_failure_(std::move(on_failure)) {}

  // Precondition: `batch` is verified, and continues the previous one.
  void add_batch(ByteView batch);
  Status add_record(Lsn lsn, ByteView payload);
  // These functions include the queued records.
  const FailureLog& get_failure_log() const {
    return failure_log_ ? *failure_log_ : state_.get_failure_log();
  }
  const std::vector<PrimaryTerm>& get_terms() const {
    return terms_ ? *terms_ : state_.get_terms();
  }
  // Runs `task` once the state has the records added so far: at once if is_idle(). The task must
  // not destroy the applier.
  void run_when_applied(Task task);
  // Returns whether the state has every record.
  bool is_idle() const { return records_.empty(); }
  void apply_all_records() { apply_records(TimePoint::max()); }

 private:
  struct Record {
    Lsn lsn;
    Bytes payload;
    PagePopulator populator;
  };

  // Updates failure_log_ or terms_. A malformed record fails later, when it is applied.
  void preview_record(ByteView payload);
  void apply_records(TimePoint end_time, size_t max_bytes = SIZE_MAX);
  void schedule_slice();

  NodeState& state_;
  Scheduler& scheduler_;
  absl::AnyInvocable<void(Status)> on_failure_;
  std::deque<Record> records_;
  size_t queued_bytes_ = 0;  // Since records_ was last empty.
  // Set only while a queued record extends those of the state.
  std::optional<FailureLog> failure_log_;
  std::optional<std::vector<PrimaryTerm>> terms_;
  // Each task waits for the record with its LSN.
  std::deque<std::pair<Lsn, Task>> tasks_;
  Timer slice_timer_{scheduler_};
};

}  // namespace minitx

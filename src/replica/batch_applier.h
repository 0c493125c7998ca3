// Applies the primary's batches to a follower's state, and slices those that are expensive.
#pragma once

#include <deque>

#include "node/node_state.h"
#include "node/state/page_populator.h"

namespace minitx {

// A follower acknowledges what its log has, so the state may lag. While the page faults of a
// scattered update take their time here, the follower keeps appending and syncing later batches.
// The state's failure log never lags.
class BatchApplier {
 public:
  // `on_failure` gets the error of a malformed record. Nothing is applied afterwards.
  BatchApplier(NodeState& state, Scheduler& scheduler, absl::AnyInvocable<void(Status)> on_failure)
      : state_(state), scheduler_(scheduler), on_failure_(std::move(on_failure)) {}

  // Precondition: `batch` is verified, and continues the previous one.
  void add_batch(ByteView batch);
  // Returns whether the state has every record.
  bool is_idle() const { return records_.empty(); }
  void apply_all_records() { apply_records(TimePoint::max()); }

 private:
  struct Record {
    Lsn lsn;
    Bytes payload;
    PagePopulator populator;
  };

  Status add_record(Lsn lsn, ByteView payload);
  void apply_records(TimePoint end_time, size_t max_bytes = SIZE_MAX);
  void schedule_slice();

  NodeState& state_;
  Scheduler& scheduler_;
  absl::AnyInvocable<void(Status)> on_failure_;
  std::deque<Record> records_;
  size_t queued_bytes_ = 0;  // Since records_ was last empty.
  Timer slice_timer_{scheduler_};
};

}  // namespace minitx

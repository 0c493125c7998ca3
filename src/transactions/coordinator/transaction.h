// The state of one minitransaction in a client.
#pragma once

#include <absl/container/inlined_vector.h>

#include "coordinator/transaction_plan.h"
#include "env/scheduler.h"
#include "minitx/session_options.h"
#include "protocol/vote_tally.h"

namespace minitx {

// See reservation_steps.h.
struct ReservationState {
  ReservationStep step = ReservationStep::kNone;  // Of the next or current attempt.
  NodeAddress queue;                              // Where the reservation is or was requested.
  // The transaction compares a range that has recently failed.
  bool is_retry = false;
  // It expects the bytes that the failure with its reservation showed.
  bool has_current_bytes = false;
  // It has used a reservation with new expected bytes, and has not requested another since.
  bool has_used_grant = false;
  // A step that kept the reservation has ended the transaction.
  bool is_granted = false;
  // The current step is that of request_compare_check.
  bool is_checking_compares = false;
  // From the last failure: where other transactions have queued for the failed range.
  std::optional<NodeAddress> recent_queue;
  // Its only compare item that has recently failed, if it does not modify that range.
  std::optional<NodeAddress> validated_address;
};

// The failed compares of a reservation step, while the allocate items of one node are checked.
struct StepFailure {
  NodeId node_id = 0;
  std::vector<FailedCompare> failed_compares;
  DependencyVector vector;
};

struct Transaction {
  enum class Stage : uint8_t {
    kIdle,
    kAwaitingLink,
    kAwaitingWindow,
    kAwaitingPoints,  // Those in `vector`, for which the last attempt waited at a participant.
    kBackoff,
    kVoting,
    kResolving,  // The client has sent revocations, and counts only sealed votes (S2).
    kAwaitingDurability,
  };
  // What is known of one participant in the current attempt.
  struct ShareState {
    bool has_read_data = false;
    bool has_expired = false;  // It answered Verdict::kUnknown.
    bool is_deferred = false;  // It awaits RunPrepare.
  };

  explicit Transaction(Scheduler& scheduler) : deadline_timer(scheduler), stage_timer(scheduler) {}

  AttemptId get_attempt_id() const { return tally.get_decision().attempt_id; }

  TransactionId id = 0;
  SessionId session_id = 0;
  Acknowledgment ack = Acknowledgment::kDurable;
  TransactionPlan plan;
  bool has_large_data = false;      // Too large for an ObjectPool.
  DependencyVector session_vector;  // At submission (S8).
  FailureEpoch notice_epoch = 0;    // Of the session's last rollback notice at submission.
  // The wall time that orders the transaction in all queues. Unique within the client, except that
  // the retry which uses a reservation takes it over.
  Duration start_time{};
  ReservationState reservation;
  // The transaction's own plan, while `plan` is that of a reservation step.
  std::unique_ptr<TransactionPlan> deferred_plan;
  std::unique_ptr<StepFailure> step_failure;
  ResultCallback callback;
  Timer deadline_timer;
  TimePoint deadline;
  TimePoint expiry_time;  // When `is_expiring` is set.
  // No further attempt starts.
  bool is_expiring = false;
  // The caller has been told that the outcome is unknown.
  bool is_overdue = false;

  Stage stage = Stage::kIdle;
  Timer stage_timer;
  NodeId awaited_node_id = 0;  // In kAwaitingLink and kAwaitingPoints.
  uint32_t attempt_count = 0;
  uint32_t abort_count = 0;  // The attempts that a participant aborted.
  Status last_error;         // Why the last attempt did not commit.

  // The current attempt.
  uint64_t sequence = 0;
  TimePoint send_time;
  bool is_in_window = false;  // The AttemptWindow counts it.
  ParticipantList participants;
  VoteTally tally;
  absl::InlinedVector<ShareState, 3> share_states;
  absl::InlinedVector<Bytes, 3> read_data;
  uint64_t skipped_reads = 0;  // See Reply::skipped_reads.

  // The outcome, and the points that it depends on.
  TransactionResult result;
  DependencyVector vector;
};

}  // namespace minitx

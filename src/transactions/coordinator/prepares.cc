#include "coordinator/prepares.h"

#include "coordinator/attempt_timing.h"
#include "coordinator/reservation_steps.h"

namespace minitx {
namespace {

// The arrival timeout, which doubles up to 2 s, outgrows any shorter transfer.
constexpr Duration kMinSlowArrivalTime = 500ms;

// Precondition: `transaction.send_time` is the current time.
uint32_t get_remaining_microseconds(const Transaction& transaction) {
  const int64_t count = (transaction.expiry_time - transaction.send_time) / 1us;
  return count > UINT32_MAX ? 0 : std::max<int64_t>(count, 1);
}

}  // namespace

void fill_shared_fields(const Transaction& transaction, Prepare& prepare) {
  prepare.sequence = transaction.sequence;
  prepare.start_time = transaction.start_time;
  prepare.is_update = transaction.plan.is_update();
  // Read locks and contended locks are not worth holding across a sync: the client can wait for it
  // afterwards.
  const ReservationStep step = transaction.reservation.step;
  prepare.await_persistence = transaction.ack == Acknowledgment::kDurable &&
                              !transaction.deferred_plan &&
                              ((prepare.is_update && step == ReservationStep::kNone) ||
                               transaction.participants.size() == 1);
  prepare.is_durable_without_wait =
      transaction.ack == Acknowledgment::kDurable && !prepare.await_persistence;
  prepare.arrival_timeout_us = get_arrival_timeout(transaction) / 1us;
  prepare.may_defer = should_defer_prepares(transaction);
  prepare.reservation_step = step;
  const TransactionPlan& own_plan =
      transaction.deferred_plan ? *transaction.deferred_plan : transaction.plan;
  prepare.has_read_only_retry =
      is_queued_step(step) && !modifies_compared_range(own_plan.get_transaction());
  prepare.reserves_only_queue_range =
      is_queued_step(step) && !prepare.has_read_only_retry &&
      transaction.reservation.validated_address == transaction.reservation.queue;
  prepare.has_read_only_retry |= prepare.reserves_only_queue_range;
  prepare.reservation_queue = transaction.reservation.queue;
  prepare.timeout_us = get_remaining_microseconds(transaction);
  prepare.participants = transaction.participants;
  prepare.vector = transaction.session_vector;
}

// In Stage::kVoting, the link of each participant without a vote is ready.
void run_deferred_prepares(Transaction& transaction, size_t sender_index, NodeLinks& links,
                           TimePoint now) {
  if (transaction.stage != Transaction::Stage::kVoting) return;
  for (size_t index = 0; index < transaction.participants.size(); ++index) {
    if (!transaction.share_states[index].is_deferred && !transaction.tally.has_vote(index)) return;
  }
  // The slowest participant votes first, since its RunPrepare may queue behind other prepares.
  // On fast links, that would only make contending updates lock in different orders.
  const bool runs_only_sender = transaction.share_states[sender_index].is_deferred &&
                                now - transaction.send_time >= kMinSlowArrivalTime;
  for (size_t index = 0; index < transaction.participants.size(); ++index) {
    if (runs_only_sender && index != sender_index) continue;
    if (!std::exchange(transaction.share_states[index].is_deferred, false) ||
        transaction.tally.has_vote(index)) {
      continue;
    }
    const NodeId node_id = transaction.participants[index].node_id;
    links.get_link(node_id).send(RunPrepare{transaction.sequence});
    links.expect_reply(node_id);
  }
}

}  // namespace minitx

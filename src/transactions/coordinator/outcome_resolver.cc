#include "coordinator/outcome_resolver.h"

#include <algorithm>

#include "coordinator/attempt_timing.h"

namespace minitx {
namespace {

using Stage = Transaction::Stage;

constexpr Duration kSilenceCheckInterval = 5ms;
constexpr Duration kMaxSilenceCheckInterval = 100ms;

}  // namespace

void OutcomeResolver::revoke_attempt(Transaction& transaction) {
  transaction.stage = Stage::kResolving;
  transaction.stage_timer.cancel();
  transaction.tally.reset(transaction.get_attempt_id(), transaction.participants.size());
  for (size_t index = 0; index < transaction.participants.size(); ++index) {
    tracker_.record_resolution(transaction.participants[index].node_id, transaction.sequence);
    send_revocation(transaction, index);
  }
}

void OutcomeResolver::send_revocation(const Transaction& transaction, size_t participant_index) {
  const ParticipantToken& participant = transaction.participants[participant_index];
  NodeLink& link = links_.get_link(participant.node_id);
  if (link.accepts_queries()) {
    link.send(Query{transaction.get_attempt_id(), participant.token, QueryMode::kRevoke, {}});
  }
  link.probe_primary();
}

void OutcomeResolver::handle_blocking(Transaction& transaction) {
  if (transaction.stage != Stage::kVoting || transaction.stage_timer.is_pending()) return;
  for (size_t index = 0; index < transaction.participants.size(); ++index) {
    if (transaction.ack == Acknowledgment::kDurable && !transaction.tally.has_vote(index)) {
      links_.get_link(transaction.participants[index].node_id)
          .send(ExpediteVote{transaction.sequence});
    }
  }
  schedule_silence_check(transaction, kSilenceCheckInterval);
}

void OutcomeResolver::schedule_silence_check(Transaction& transaction, Duration delay) {
  transaction.stage_timer.start_after(
      delay, [this, &transaction] { check_silent_participants(transaction); });
}

void OutcomeResolver::check_silent_participants(Transaction& transaction) {
  for (size_t index = 0; index < transaction.participants.size(); ++index) {
    if (!transaction.tally.has_vote(index) &&
        links_.get_link(transaction.participants[index].node_id)
            .is_unresponsive(kMinParticipantSilence)) {
      return on_silence_(transaction);
    }
  }
  probe_missing_participants(transaction);
  const Duration age = scheduler_.get_time() - transaction.send_time;
  schedule_silence_check(transaction,
                         std::clamp(age / 4, kSilenceCheckInterval, kMaxSilenceCheckInterval));
}

void OutcomeResolver::probe_missing_participants(const Transaction& transaction) {
  for (size_t index = 0; index < transaction.participants.size(); ++index) {
    if (!transaction.tally.has_vote(index)) {
      links_.get_link(transaction.participants[index].node_id).probe_primary();
    }
  }
}

}  // namespace minitx

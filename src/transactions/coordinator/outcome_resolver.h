// Ends the attempts that cannot wait for their missing votes (S2).
#pragma once

#include "coordinator/confirmation_tracker.h"

namespace minitx {

class OutcomeResolver {
 public:
  // A timer calls this for an attempt that blocks a request and has an unresponsive participant.
  using SilenceCallback = absl::AnyInvocable<void(Transaction&)>;

  OutcomeResolver(NodeLinks& links, ConfirmationTracker& tracker, Scheduler& scheduler,
                  SilenceCallback on_silence)
      : links_(links),
        tracker_(tracker),
        scheduler_(scheduler),
        on_silence_(std::move(on_silence)) {}

  // Discards the votes, and asks every participant to abort unless its vote is sealed.
  // Precondition: the transaction is an update in Stage::kVoting.
  void revoke_attempt(Transaction& transaction);
  // Call this again for each new connection to the participant.
  void send_revocation(const Transaction& transaction, size_t participant_index);
  // The attempt's locks block another request.
  void handle_blocking(Transaction& transaction);
  void probe_missing_participants(const Transaction& transaction);

 private:
  void schedule_silence_check(Transaction& transaction, Duration delay);
  void check_silent_participants(Transaction& transaction);

  NodeLinks& links_;
  ConfirmationTracker& tracker_;
  Scheduler& scheduler_;
  SilenceCallback on_silence_;
};

}  // namespace minitx

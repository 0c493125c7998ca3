// The primary's side of an Exclusion. It stops counting a replica before it reports the exclusion,
// and counts it again only after the managers have stored the end, and the replica has synced the
// marker of that end. Its disk is then a witness of the end whenever it has helped to persist a
// record.
#pragma once

#include <array>
#include <optional>
#include <span>

#include "control/control_messages.h"
#include "env/scheduler.h"

namespace minitx {

class ExclusionTracker {
 public:
  struct ReplicaPosition {
    bool is_responsive_voter = false;
    Lsn synced_lsn = 0;
  };
  using Positions = std::array<ReplicaPosition, Exclusion::kReplicaCount>;

  ExclusionTracker(const Promote& promotion, Duration delay, TimePoint now);

  // Returns whether get_report has changed. Only a manager can end an exclusion, so none starts
  // without `has_manager`.
  bool update_positions(const Positions& positions, Lsn persisted_lsn, bool has_manager,
                        TimePoint now);
  // Returns whether `stored` ends the exclusion. The log up to `last_lsn` has the marker of the
  // end, or has no data record of this ballot.
  bool handle_stored_exclusion(const Exclusion& stored, Lsn last_lsn);

  const Exclusion& get_report() const { return report_; }
  std::optional<size_t> get_uncounted_index() const { return uncounted_index_; }
  // Returns whether the uncounted replica is back, and waits for the managers to store that.
  bool awaits_stored_end() const { return is_ending_; }

 private:
  void set_report(uint8_t replica_index);

  const Duration delay_;
  Exclusion report_;
  std::optional<size_t> uncounted_index_;
  // report_ ends the exclusion of uncounted_index_, which the managers may still store.
  bool is_ending_ = false;
  // Set once they have stored the end. uncounted_index_ counts when it has synced this LSN.
  std::optional<Lsn> marker_lsn_;
  std::array<TimePoint, Exclusion::kReplicaCount> last_vote_times_;
};

}  // namespace minitx

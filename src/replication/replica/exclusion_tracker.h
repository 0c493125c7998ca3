// The primary's side of an Exclusion. It stops counting a replica before it reports the exclusion,
// and counts it again only after the managers have stored the end.
#pragma once

#include <array>
#include <optional>
#include <span>

#include "control/exclusion.h"
#include "env/scheduler.h"

namespace minitx {

class ExclusionTracker {
 public:
  struct ReplicaPosition {
    bool is_responsive_voter = false;
    Lsn synced_lsn = 0;
  };
  using Positions = std::array<ReplicaPosition, Exclusion::kReplicaCount>;

  // `stored` is what the managers had when they promoted the primary of `ballot`.
  ExclusionTracker(Ballot ballot, const Exclusion& stored, Duration delay, TimePoint now);

  // Returns whether get_report has changed.
  bool update_positions(const Positions& positions, Lsn persisted_lsn, TimePoint now);
  // Returns whether a replica counts again.
  bool handle_stored_exclusion(const Exclusion& stored);

  const Exclusion& get_report() const { return report_; }
  std::optional<size_t> get_uncounted_index() const { return uncounted_index_; }

 private:
  void set_report(uint8_t replica_index);

  const Duration delay_;
  Exclusion report_;
  std::optional<size_t> uncounted_index_;
  // report_ ends the exclusion of uncounted_index_, which the managers may still store.
  bool is_ending_ = false;
  std::array<TimePoint, Exclusion::kReplicaCount> last_vote_times_;
};

}  // namespace minitx

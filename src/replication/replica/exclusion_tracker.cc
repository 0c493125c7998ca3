#include "replica/exclusion_tracker.h"

#include <algorithm>

#include "base/safety_rules.h"

namespace minitx {

ExclusionTracker::ExclusionTracker(const Promote& promotion, Duration delay, TimePoint now)
    : delay_(delay), report_{promotion.ballot}, last_vote_times_{now, now, now} {
  const size_t age_count = std::min(promotion.report_ages.size(), last_vote_times_.size());
  for (size_t index = 0; index < age_count; ++index) {
    last_vote_times_[index] -= std::clamp(promotion.report_ages[index], {}, delay);
  }
  const Exclusion& stored = promotion.stored_exclusion;
  if (!stored.is_active()) return;
  set_report(stored.replica_index);
  uncounted_index_ = stored.replica_index;
}

void ExclusionTracker::set_report(uint8_t replica_index) {
  ++report_.sequence_number;
  report_.replica_index = replica_index;
}

bool ExclusionTracker::update_positions(const Positions& positions, Lsn persisted_lsn,
                                        bool has_manager, TimePoint now) {
  size_t complete_count = 0;
  for (size_t index = 0; index < positions.size(); ++index) {
    if (!positions[index].is_responsive_voter) continue;
    last_vote_times_[index] = now;
    complete_count += positions[index].synced_lsn >= persisted_lsn;
  }
  if (is_ending_) return false;
  if (marker_lsn_ && positions[*uncounted_index_].synced_lsn >= *marker_lsn_) {
    marker_lsn_.reset();
    uncounted_index_.reset();
  }
  if (uncounted_index_ && !marker_lsn_) {
    if (!positions[*uncounted_index_].is_responsive_voter) return false;
    is_ending_ = true;
    set_report(Exclusion::kNoReplica);
    if (!is_rule_enabled(SafetyRule::kStoredInclusion)) uncounted_index_.reset();
    return true;
  }
  const size_t index = std::ranges::min_element(last_vote_times_) - last_vote_times_.begin();
  if (positions[index].is_responsive_voter || now - last_vote_times_[index] < delay_ ||
      complete_count < positions.size() - 1 || get_lsn_ballot(persisted_lsn) != report_.ballot) {
    return false;
  }
  if (!has_manager || uncounted_index_.value_or(index) != index) return false;
  marker_lsn_.reset();
  uncounted_index_ = index;
  set_report(index);
  return true;
}

bool ExclusionTracker::handle_stored_exclusion(const Exclusion& stored, Lsn last_lsn) {
  if (!is_ending_ || stored != report_) return false;
  is_ending_ = false;
  if (uncounted_index_) marker_lsn_ = last_lsn;
  return true;
}

}  // namespace minitx

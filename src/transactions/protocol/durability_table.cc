#include "protocol/durability_table.h"

#include <algorithm>

#include "base/safety_rules.h"
#include "protocol/data_loss.h"

namespace minitx {

Lsn find_point_lsn(const DependencyVector& vector, NodeId node_id) {
  for (const Point& point : vector) {
    if (point.node_id == node_id) return point.lsn;
  }
  return 0;
}

TimePoint get_oldest_origin_time(const DependencyVector& vector) {
  TimePoint oldest_time = TimePoint::max();
  for (const Point& point : vector) oldest_time = std::min(oldest_time, point.origin_time);
  return oldest_time;
}

void reset_origin_times(DependencyVector& vector) {
  for (Point& point : vector) point.origin_time = kUnknownOriginTime;
}

void DurabilityTable::append_failure_entries(std::span<const FailureEntry> entries) {
  for (const FailureEntry& entry : entries) {
    const FailureEntry* previous_entry = failure_log_.find_latest_entry(entry.node_id);
    const Lsn previous_end_lsn = previous_entry == nullptr ? 0 : previous_entry->end_lsn;
    failure_log_.append_entry(entry);
    if (entry.node_id == kMarkerNodeId) continue;
    // The persisted LSN may be only the start of the previous ballot, which proves no loss.
    check_for_data_loss(entry.node_id, previous_end_lsn);
    check_for_data_loss(entry.node_id, get_persisted_lsn(entry.node_id));
    if (advance_persisted_lsn(entry.node_id, make_lsn(entry.ballot, 0))) continue;
    // A reverted manager may have used the ballot again. The end of each entry was persisted.
    for (const FailureEntry& other : failure_log_.get_entries_after(0)) {
      if (other.node_id == entry.node_id) check_for_data_loss(other.node_id, other.end_lsn);
    }
  }
  std::erase_if(data_losses_, [this](const auto& loss) {
    return !is_data_loss(failure_log_, loss.first, loss.second);
  });
}

void DurabilityTable::check_for_data_loss(NodeId node_id, Lsn persisted_lsn) {
  if (!is_data_loss(failure_log_, node_id, persisted_lsn)) return;
  Lsn& lost_lsn = data_losses_[node_id];
  lost_lsn = std::max(lost_lsn, persisted_lsn);
}

bool DurabilityTable::advance_persisted_lsn(NodeId node_id, Lsn lsn) {
  if (const Lsn known_lsn = get_persisted_lsn(node_id); lsn <= known_lsn) {
    if (get_lsn_ballot(lsn) != get_lsn_ballot(known_lsn)) check_for_data_loss(node_id, lsn);
    return false;
  }
  if (node_id >= persisted_lsns_.size()) persisted_lsns_.resize(node_id + 1);
  persisted_lsns_[node_id] = lsn;
  return true;
}

bool DurabilityTable::is_known_ballot(NodeId node_id, Lsn lsn) const {
  if (!is_rule_enabled(SafetyRule::kFailureLogFirst)) return node_id < kMaxNodeCount;
  return get_lsn_ballot(lsn) != 0 &&
         get_lsn_ballot(lsn) <= get_lsn_ballot(get_persisted_lsn(node_id));
}

bool DurabilityTable::is_well_formed(const DependencyVector& vector) const {
  for (size_t index = 0; index < vector.size(); ++index) {
    if (!is_known_ballot(vector[index].node_id, vector[index].lsn)) return false;
    if (index > 0 && vector[index - 1].node_id >= vector[index].node_id) return false;
  }
  return true;
}

bool DurabilityTable::is_loss_hidden_by(const Point& point, Lsn newer_lsn) const {
  return get_lsn_ballot(point.lsn) != get_lsn_ballot(newer_lsn) && is_point_lost(point) &&
         is_rule_enabled(SafetyRule::kLossCheckBeforeMerge);
}

bool DurabilityTable::is_persisted(const Point& point) const {
  const Lsn persisted_lsn = get_persisted_lsn(point.node_id);
  return point.lsn <= persisted_lsn && !is_loss_hidden_by(point, persisted_lsn);
}

bool DurabilityTable::is_lost(const DependencyVector& vector) const {
  return std::any_of(vector.begin(), vector.end(),
                     [this](const Point& point) { return is_point_lost(point); });
}

bool DurabilityTable::is_covered_by_data_loss(const Point& point) const {
  const auto loss = data_losses_.find(point.node_id);
  return loss != data_losses_.end() && point.lsn <= loss->second &&
         get_lsn_ballot(point.lsn) == get_lsn_ballot(loss->second);
}

bool DurabilityTable::is_lost_by_crash(const DependencyVector& vector) const {
  return std::ranges::any_of(vector, [this](const Point& point) {
    return is_point_lost(point) &&
           !(is_covered_by_data_loss(point) && is_rule_enabled(SafetyRule::kKeptDependents));
  });
}

void DurabilityTable::merge_point(const Point& point, DependencyVector& target) const {
  if (is_persisted(point)) return;
  auto* const existing =
      std::partition_point(target.begin(), target.end(),
                           [&](const Point& other) { return other.node_id < point.node_id; });
  if (existing == target.end() || existing->node_id != point.node_id) {
    target.insert(existing, point);
  } else if (point.lsn == existing->lsn) {
    // Both origin times are lower bounds; the later one is tighter.
    existing->origin_time = std::max(existing->origin_time, point.origin_time);
  } else if (point.lsn > existing->lsn ? !is_loss_hidden_by(*existing, point.lsn)
                                       : is_loss_hidden_by(point, existing->lsn)) {
    *existing = point;
  }
}

void DurabilityTable::merge_vector(const DependencyVector& source, DependencyVector& target) const {
  for (const Point& point : source) merge_point(point, target);
}

void DurabilityTable::prune_vector(DependencyVector& vector) const {
  vector.erase(std::remove_if(vector.begin(), vector.end(),
                              [this](const Point& point) { return is_persisted(point); }),
               vector.end());
}

}  // namespace minitx

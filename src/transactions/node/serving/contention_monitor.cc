#include "node/serving/contention_monitor.h"

#include <algorithm>
#include <map>

namespace minitx {
namespace {

// Bounds the search for the conflicting pair of accesses.
constexpr size_t kMaxComparedAccessCount = 16;
// kUnknownOriginTime, even after a clock offset, gives a greater age.
constexpr Duration kMaxKnownAge = 365 * 24h;

int64_t get_window_index(TimePoint time) { return time.time_since_epoch() / 1s; }

std::span<const Access> get_first_accesses(const LockOwner& owner) {
  return {owner.accesses.data(), std::min(owner.accesses.size(), kMaxComparedAccessCount)};
}

template <typename Entry, typename Rank>
void keep_worst_entries(std::vector<Entry>& entries, Rank Entry::*rank) {
  std::stable_sort(entries.begin(), entries.end(), [rank](const Entry& first, const Entry& second) {
    return first.*rank > second.*rank;
  });
  entries.resize(std::min(entries.size(), ContentionReport::kMaxEntryCount));
}

}  // namespace

void ConflictCounter::count_conflict(uint64_t offset, uint64_t length, TimePoint now) {
  const int64_t index = get_window_index(now);
  Window& window = windows_[index & 1];
  if (window.index != index) window = {index};
  Slot& slot = window.slots[hash_to_bits(offset, kSlotBits)];
  if (slot.range.offset == offset && slot.range.length == length) {
    ++slot.range.conflict_count;
    ++slot.majority;
  } else if (slot.majority == 0) {
    slot = {{offset, length, 1}, 1};
  } else {
    --slot.majority;
  }
}

void ConflictCounter::count_lock_wait(const LockOwner& waiter, const LockOwner& blocker,
                                      TimePoint now) {
  for (const Access& access : get_first_accesses(waiter)) {
    for (const Access& held_access : get_first_accesses(blocker)) {
      if (has_conflict(access, held_access))
        return count_conflict(access.offset, access.length, now);
    }
  }
}

std::vector<ContendedRange> ConflictCounter::get_ranges(TimePoint now) const {
  const int64_t index = get_window_index(now) - 1;
  const Window& window = windows_[index & 1];
  std::vector<ContendedRange> ranges;
  for (const Slot& slot : window.slots) {
    if (window.index == index && slot.range.conflict_count > 0) ranges.push_back(slot.range);
  }
  return ranges;
}

ContentionReport create_contention_report(const PrimaryContext& context,
                                          const RequestTable& requests,
                                          const ConflictCounter& conflicts) {
  const TimePoint now = context.scheduler.get_time();
  ContentionReport report{.ranges = conflicts.get_ranges(now)};
  std::map<NodeId, AwaitedNode> awaited_nodes;
  const auto count_dependent = [&](const DependencyVector& vector) {
    for (const Point& point : vector) {
      if (context.get_durability().is_persisted(point)) continue;
      AwaitedNode& node =
          awaited_nodes.try_emplace(point.node_id, AwaitedNode{point.node_id}).first->second;
      ++node.dependent_count;
      const Duration age = now - point.origin_time;
      if (age < kMaxKnownAge) node.point_age = std::max(node.point_age, age);
    }
  };
  for (const auto* commit : context.state.get_speculative_commits().get_commits()) {
    count_dependent(commit->remote_points);
  }
  for (const Request* waiter : requests.list_requests(Request::Stage::kAwaitingPoints)) {
    count_dependent(waiter->vector);
  }
  for (const Request* vote : requests.list_requests(Request::Stage::kVoted)) {
    if (vote->accesses.empty()) continue;
    const Access& access = vote->accesses.front();
    report.holders.push_back({vote->get_id().client_id, access.offset, access.length,
                              now - vote->hold_time, vote->blocked_owners.size()});
  }
  for (const auto& [node_id, node] : awaited_nodes) report.awaited_nodes.push_back(node);
  keep_worst_entries(report.ranges, &ContendedRange::conflict_count);
  keep_worst_entries(report.holders, &LockHolder::hold_duration);
  keep_worst_entries(report.awaited_nodes, &AwaitedNode::point_age);
  return report;
}

}  // namespace minitx

#include "node/serving/contention_monitor.h"

#include <algorithm>
#include <map>
#include <set>

namespace minitx {
namespace {

// Bounds the search for the conflicting pair of accesses.
constexpr size_t kMaxComparedAccessCount = 16;
// kUnknownOriginTime, even after a clock offset, gives a greater age.
constexpr Duration kMaxKnownAge = 365 * 24h;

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

void add_clients(const InboundConnections& connections, TimePoint now, ContentionReport& report) {
  // Sorted, so that the report does not depend on the order of a hash table.
  std::map<ClientId, const InboundConnection*> clients;
  for (const auto& [token, connection] : connections) {
    if (!connection->is_client()) continue;
    const InboundConnection*& latest = clients[connection->get_client_id()];
    if (latest == nullptr || latest->get_token() < token) latest = connection.get();
  }
  for (const auto& [client_id, connection] : clients) {
    const uint64_t rate = connection->request_rate.get_rate(now);
    if (rate > 0) report.busiest_clients.push_back({client_id, rate});
  }
  keep_worst_entries(report.busiest_clients, &ClientCount::count);

  std::set<ClientId> listed_ids;
  for (const ClientCount& client : report.busiest_clients) listed_ids.insert(client.client_id);
  for (const LockHolder& holder : report.holders) listed_ids.insert(holder.client_id);
  for (const ContendedRange& range : report.ranges) {
    for (const ClientCount& client : range.clients) listed_ids.insert(client.client_id);
  }
  for (const ClientId client_id : listed_ids) {
    if (!clients.contains(client_id)) continue;
    report.client_names.push_back({client_id, clients[client_id]->get_client_name()});
  }
}

}  // namespace

void ConflictCounter::Slot::count_client(ClientId client_id) {
  ClientSlot* weakest = clients.data();
  for (ClientSlot& slot : clients) {
    if (slot.client.count > 0 && slot.client.client_id == client_id) {
      ++slot.client.count;
      ++slot.majority;
      return;
    }
    if (slot.majority < weakest->majority) weakest = &slot;
  }
  if (weakest->majority == 0 || --weakest->majority == 0) *weakest = {{client_id, 1}, 1};
}

void ConflictCounter::count_conflict(uint64_t offset, uint64_t length, ClientId client_id,
                                     TimePoint now) {
  const int64_t index = get_window_index(now);
  Window& window = windows_[index & 1];
  if (window.index != index) window = {index};
  Slot& slot = window.slots[hash_to_bits(offset, kSlotBits)];
  if (slot.offset != offset || slot.length != length) {
    if (slot.majority > 0) {
      --slot.majority;
      return;
    }
    slot = {offset, length};
  }
  ++slot.conflict_count;
  ++slot.majority;
  slot.count_client(client_id);
}

void ConflictCounter::count_lock_wait(const Request& waiter, const LockOwner& blocker,
                                      TimePoint now) {
  for (const Access& access : get_first_accesses(waiter)) {
    for (const Access& held_access : get_first_accesses(blocker)) {
      if (has_conflict(access, held_access))
        return count_conflict(access.offset, access.length, waiter.get_id().client_id, now);
    }
  }
}

std::vector<ContendedRange> ConflictCounter::get_ranges(TimePoint now) const {
  const int64_t index = get_window_index(now) - 1;
  const Window& window = windows_[index & 1];
  std::vector<ContendedRange> ranges;
  for (const Slot& slot : window.slots) {
    if (window.index != index || slot.conflict_count == 0) continue;
    ContendedRange& range =
        ranges.emplace_back(ContendedRange{slot.offset, slot.length, slot.conflict_count});
    for (const ClientSlot& entry : slot.clients) {
      if (entry.client.count > 0) range.clients.push_back(entry.client);
    }
    keep_worst_entries(range.clients, &ClientCount::count);
  }
  return ranges;
}

ContentionReport create_contention_report(const PrimaryContext& context,
                                          const RequestTable& requests,
                                          const ConflictCounter& conflicts,
                                          const InboundConnections& connections) {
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
  for (const auto& [attempt_id, entry] : requests.get_index()) {
    const Request& request = *entry;
    if (request.stage == Request::Stage::kAwaitingPoints) count_dependent(request.vector);
    if (request.stage == Request::Stage::kVoted && !request.accesses.empty()) {
      const Access& access = request.accesses.front();
      report.holders.push_back({attempt_id.client_id, access.offset, access.length,
                                now - request.hold_time, request.blocked_owners.size()});
    }
  }
  for (const auto& [node_id, node] : awaited_nodes) report.awaited_nodes.push_back(node);
  keep_worst_entries(report.ranges, &ContendedRange::conflict_count);
  keep_worst_entries(report.holders, &LockHolder::hold_duration);
  keep_worst_entries(report.awaited_nodes, &AwaitedNode::point_age);
  add_clients(connections, now, report);
  return report;
}

}  // namespace minitx

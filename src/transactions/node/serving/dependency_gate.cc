#include "node/serving/dependency_gate.h"

#include <algorithm>

namespace minitx {
namespace {

// A request does not inherit a point older than this many recent sync latencies, within
// [kMinInheritanceLimit, kSpeculationLimit], or more points than kMaxInheritedPointCount.
constexpr int kInheritanceSyncCount = 3;
constexpr Duration kMinInheritanceLimit = 4ms;
constexpr size_t kMaxInheritedPointCount = 64;
// After this many waits for old points a request runs regardless, so that it cannot starve.
constexpr uint32_t kMaxPointWaitCount = 3;

}  // namespace

bool DependencyGate::collect_dependencies(Request& request, bool has_new_record) {
  const DurabilityTable& durability = context_.get_durability();
  DependencyVector& vector = request.vector;
  vector.clear();
  durability.merge_vector(request.prepare.vector, vector);
  if (is_rule_enabled(SafetyRule::kDependencyInheritance)) {
    context_.state.get_speculative_commits().inherit_points(request.accesses, vector);
    if (!has_new_record) writer_.inherit_local_point(request.accesses, vector);
  }
  const bool exports_new_point = has_new_record && request.is_distributed();
  // The client of a durable read waits for these points before anything can depend on the result.
  const bool passes_on_points = !(request.is_lock_free_read && request.prepare.await_persistence);
  if ((vector.empty() && !exports_new_point) || !passes_on_points ||
      request.point_wait_count >= kMaxPointWaitCount) {
    return true;
  }
  if (vector.size() > kMaxInheritedPointCount && request.point_wait_count == 0) return false;

  const TimePoint now = context_.scheduler.get_time();
  const Duration max_age = std::clamp(kInheritanceSyncCount * context_.log.get_sync_latency(),
                                      kMinInheritanceLimit, kSpeculationLimit);
  // Where all disks are slow, every point has this age, which is no sign of a stall.
  const TimePoint new_point_time = now - context_.budget.get_withholding_age();
  DependencyVector old_points;
  for (const Point& point : vector) {
    if (point.node_id == context_.node_id || point.origin_time >= new_point_time - max_age / 2)
      continue;
    // Otherwise the next requests could wait for a point that has long been persisted.
    links_.get_link(point.node_id).watch_lsn(point.lsn);
    // A request for one node passes its session's points to no other, so only S11 limits their age.
    const bool is_own_point = !request.is_distributed() &&
                              find_point_lsn(request.prepare.vector, point.node_id) == point.lsn;
    if (point.origin_time < new_point_time - (is_own_point ? kSpeculationLimit : max_age))
      old_points.push_back(point);
  }
  // A vote on a stalled log would hand an old point to the other participants.
  if (exports_new_point && context_.log.get_oldest_unpersisted_time() < now - max_age) {
    durability.merge_point({context_.node_id, context_.get_persisted_lsn() + 1}, old_points);
  }
  if (old_points.empty()) return true;
  vector = std::move(old_points);
  return false;
}

void DependencyGate::watch_session_points(const Request& request) {
  for (const Point& point : request.prepare.vector) {
    if (point.node_id == context_.node_id || context_.get_durability().is_persisted(point))
      continue;
    links_.get_link(point.node_id).watch_lsn(point.lsn);
  }
}

void DependencyGate::add_waiter(const Request& request) {
  links_.watch_points(request.vector, context_.node_id);
  waiters_.add_waiter(request.vector.front(), request.get_id());
}

void DependencyGate::remove_waiter(const Request& request) {
  if (!request.vector.empty()) waiters_.remove_waiter(request.vector.front(), request.get_id());
}

Request* DependencyGate::pop_waiter(NodeId node_id, const RequestTable& requests) {
  const Lsn persisted_lsn = context_.get_durability().get_persisted_lsn(node_id);
  while (const auto attempt_id = waiters_.pop_waiter(node_id, persisted_lsn)) {
    Request* request = requests.find_request(*attempt_id);
    if (!await_next_point(*request)) return request;
  }
  return nullptr;
}

bool DependencyGate::recheck_waiter(Request& request) {
  remove_waiter(request);
  return !await_next_point(request);
}

// Returns false if no point is left to wait for. Precondition: `request` is not in waiters_.
bool DependencyGate::await_next_point(Request& request) {
  context_.get_durability().prune_vector(request.vector);
  if (request.vector.empty() || context_.get_durability().is_lost(request.vector)) return false;
  waiters_.add_waiter(request.vector.front(), request.get_id());
  return true;
}

}  // namespace minitx

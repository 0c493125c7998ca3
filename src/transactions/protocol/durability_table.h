// Dependency vectors, and what one process knows about the fate of their points.
#pragma once

#include <absl/container/inlined_vector.h>

#include <map>
#include <vector>

#include "base/codec.h"
#include "base/lsn.h"
#include "env/scheduler.h"
#include "protocol/failure_log.h"

namespace minitx {

// No early acknowledgment may depend on a point older than this (S11).
inline constexpr Duration kSpeculationLimit = 100ms;
// The origin time of a point whose age is unknown. Far enough from the limits of TimePoint that
// clock offsets cannot overflow it.
inline constexpr TimePoint kUnknownOriginTime{Duration{-(int64_t{1} << 60)}};
// A node takes a client's word for a point at most this many records beyond the persisted LSN that
// it knows. If the point does not exist, its node fills the gap with empty records; otherwise every
// dependent would wait forever.
inline constexpr Lsn kMaxUnconfirmedRecordCount = Lsn{1} << 18;

// A prefix of one node's log.
struct Point {
  NodeId node_id = 0;
  Lsn lsn = 0;
  // On the local clock, and no later than the append of the oldest record of the node that was
  // unpersisted when the point was created.
  TimePoint origin_time = kUnknownOriginTime;
  MINITX_FIELDS(node_id, lsn, origin_time)
};

// The points that must persist for a result to be durable: at most one per node, by node id.
using DependencyVector = absl::InlinedVector<Point, 2>;

// Returns the LSN of the point of `node_id`, or 0.
Lsn find_point_lsn(const DependencyVector& vector, NodeId node_id);
// Returns TimePoint::max() if `vector` is empty.
TimePoint get_oldest_origin_time(const DependencyVector& vector);
// For a vector from a log, whose origin times are on the clock of another process.
void reset_origin_times(DependencyVector& vector);

// The failure log and the persisted LSN of each node. Merging and pruning never remove a lost
// point (S10), so a vector that was lost stays lost.
class DurabilityTable {
 public:
  // Decides which points count as lost: FailureLog::requires_undo on a node, otherwise is_lost.
  using LossPredicate = bool (FailureLog::*)(NodeId, Lsn) const;

  DurabilityTable() = default;
  explicit DurabilityTable(LossPredicate loss_predicate) : loss_predicate_(loss_predicate) {}

  const FailureLog& get_failure_log() const { return failure_log_; }
  // Precondition: `entries` is a result of FailureLog::find_missing_entries.
  void append_failure_entries(std::span<const FailureEntry> entries);

  Lsn get_persisted_lsn(NodeId node_id) const {
    return node_id < persisted_lsns_.size() ? persisted_lsns_[node_id] : 0;
  }
  const std::vector<Lsn>& get_persisted_lsns() const { return persisted_lsns_; }
  // Returns whether `lsn` is higher than the known one. Precondition: node_id < kMaxNodeCount.
  bool advance_persisted_lsn(NodeId node_id, Lsn lsn);
  // By node id: the highest LSN seen as persisted for which is_data_loss holds. Normally empty.
  const std::map<NodeId, Lsn>& get_data_losses() const { return data_losses_; }

  // Returns whether the failure log has the ballot of `lsn`, as it must for any LSN or token in a
  // well-formed message (S9).
  bool is_known_ballot(NodeId node_id, Lsn lsn) const;
  bool is_well_formed(const DependencyVector& vector) const;

  bool is_persisted(const Point& point) const;
  bool is_lost(const DependencyVector& vector) const;
  // Returns whether an element of get_data_losses covers `point`, which was therefore persisted.
  bool is_covered_by_data_loss(const Point& point) const;
  // Returns whether `vector` has a lost point that is not known to have been persisted.
  bool is_lost_by_crash(const DependencyVector& vector) const;

  // Both skip persisted points.
  void merge_point(const Point& point, DependencyVector& target) const;
  void merge_vector(const DependencyVector& source, DependencyVector& target) const;
  // Removes the persisted points. The vector is durable if none remains.
  void prune_vector(DependencyVector& vector) const;

 private:
  bool is_point_lost(const Point& point) const {
    return (failure_log_.*loss_predicate_)(point.node_id, point.lsn);
  }
  // Returns whether `point` is lost although its node has the later `newer_lsn`.
  bool is_loss_hidden_by(const Point& point, Lsn newer_lsn) const;
  void check_for_data_loss(NodeId node_id, Lsn persisted_lsn);

  LossPredicate loss_predicate_ = &FailureLog::is_lost;
  FailureLog failure_log_;
  std::vector<Lsn> persisted_lsns_;
  std::map<NodeId, Lsn> data_losses_;
};

}  // namespace minitx

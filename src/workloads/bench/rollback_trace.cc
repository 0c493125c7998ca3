#include "bench/rollback_trace.h"

#include <absl/algorithm/container.h>

#include <algorithm>
#include <bitset>
#include <cmath>
#include <map>
#include <set>

#include "base/errors.h"
#include "bench/histogram.h"

namespace minitx::bench {
namespace {

using namespace std::chrono_literals;

constexpr int64_t kPromisedDepthUs = kPromisedRollbackDepth / 1us;
constexpr int64_t kPeerIntervalUs = 10'000;

bool has_node(const TracedUpdate& update, NodeId node_id) {
  return absl::c_any_of(update.word_ids, [&](WordId id) { return get_node_id(id) == node_id; });
}

// The undone updates. An update depends on the crashed node if it would inherit a lost point from
// one of them: through its session, or through a word that both write.
class LostUpdates {
 public:
  explicit LostUpdates(const RollbackTrace& trace) {
    for (const TracedUpdate& update : trace.updates) {
      if (update.outcome != UpdateOutcome::kUndone) continue;
      ++update_count_;
      max_age_us_ = std::max(max_age_us_, trace.crash_us - update.end_us);
      session_indexes_.insert(update.session_index);
      word_ids_.insert(update.word_ids.begin(), update.word_ids.end());
    }
  }

  bool has_dependent(const TracedUpdate& update) const {
    return session_indexes_.contains(update.session_index) ||
           absl::c_any_of(update.word_ids, [&](WordId id) { return word_ids_.contains(id); });
  }

  void set_counters(Counters& counters) const {
    std::set<NodeId> node_ids;
    for (const WordId word_id : word_ids_) node_ids.insert(get_node_id(word_id));
    counters["undone_update_count"] = update_count_;
    counters["undone_node_count"] = node_ids.size();
    counters["max_undone_age_us"] = max_age_us_;
  }

 private:
  uint64_t update_count_ = 0;
  int64_t max_age_us_ = 0;
  std::set<uint32_t> session_indexes_;
  std::set<WordId> word_ids_;
};

// The mean, over the nodes and the intervals, of the distinct other nodes in a node's updates.
class PeerCounter {
 public:
  void add_update(const TracedUpdate& update, int64_t interval_index) {
    std::bitset<kMaxNodeCount> participants;
    for (const WordId id : update.word_ids) participants[get_node_id(id) % kMaxNodeCount] = true;
    nodes_ |= participants;
    for (const WordId id : update.word_ids)
      peers_[{interval_index, get_node_id(id)}] |= participants;
  }

  uint64_t compute_mean(size_t interval_count) const {
    uint64_t sum = 0;
    for (const auto& [key, participants] : peers_) sum += participants.count() - 1;
    return sum / std::max<size_t>(1, nodes_.count() * interval_count);
  }

 private:
  std::bitset<kMaxNodeCount> nodes_;
  std::map<std::pair<int64_t, NodeId>, std::bitset<kMaxNodeCount>> peers_;
};

// Describes the load before the crash, and returns its p99 in microseconds.
int64_t count_normal_updates(const RollbackTrace& trace, Counters& counters) {
  LatencyHistogram latencies;
  PeerCounter peers;
  uint64_t recent_count = 0;
  for (const TracedUpdate& update : trace.updates) {
    const int64_t age_us = trace.crash_us - update.end_us;
    if (age_us < 0 || update.outcome == UpdateOutcome::kFailed) continue;
    latencies.record_latency(update.end_us - update.start_us);
    if (age_us >= kPromisedDepthUs) continue;
    ++recent_count;
    peers.add_update(update, age_us / kPeerIntervalUs);
  }
  const int64_t p99_us = std::llround(latencies.get_quantile(0.99));
  counters["last_200_ms_update_count"] = recent_count;
  counters["peers_per_10_ms"] = peers.compute_mean(kPromisedDepthUs / kPeerIntervalUs);
  counters["normal_p50_us"] = std::llround(latencies.get_quantile(0.5));
  counters["normal_p99_us"] = p99_us;
  return p99_us;
}

void count_downtime_updates(const RollbackTrace& trace, const LostUpdates& lost_updates,
                            int64_t normal_p99_us, Counters& counters) {
  uint64_t& touching_count = counters["downtime_touching_count"] = 0;
  uint64_t& dependent_count = counters["downtime_dependent_count"] = 0;
  uint64_t& independent_count = counters["downtime_independent_count"] = 0;
  uint64_t& timely_count = counters["downtime_timely_count"] = 0;
  for (const TracedUpdate& update : trace.updates) {
    if (update.start_us < trace.crash_us || update.start_us >= trace.restart_us) continue;
    if (has_node(update, trace.crashed_node_id)) {
      ++touching_count;
    } else if (lost_updates.has_dependent(update)) {
      ++dependent_count;
    } else {
      ++independent_count;
      timely_count += update.outcome != UpdateOutcome::kFailed &&
                      update.end_us - update.start_us <= normal_p99_us;
    }
  }
}

Status check_node_counts(const RollbackTrace& trace) {
  if (trace.accounted_client_count != trace.total_client_count) return {};
  const auto [stored, surviving] = absl::c_mismatch(trace.stored_counts, trace.surviving_counts);
  if (stored == trace.stored_counts.end() || surviving == trace.surviving_counts.end()) return {};
  return make_error(StatusCode::kCorruption, "wrong counter: node_id={} count={} expected_count={}",
                    stored - trace.stored_counts.begin(), *stored, *surviving);
}

template <typename Combine>
void merge_counts(const std::vector<uint64_t>& part, std::vector<uint64_t>& total,
                  Combine combine) {
  total.resize(std::max(total.size(), part.size()));
  std::transform(part.begin(), part.end(), total.begin(), total.begin(), combine);
}

}  // namespace

void merge_rollback_trace(const RollbackTrace& part, RollbackTrace& total) {
  total.crash_us = std::max(total.crash_us, part.crash_us);
  total.restart_us = std::max(total.restart_us, part.restart_us);
  total.updates.insert(total.updates.end(), part.updates.begin(), part.updates.end());
  merge_counts(part.surviving_counts, total.surviving_counts, std::plus());
  // The host that finishes last reads the final counts.
  merge_counts(part.stored_counts, total.stored_counts,
               [](uint64_t first, uint64_t second) { return std::max(first, second); });
  total.accounted_client_count += part.accounted_client_count;
}

Status analyze_rollback_trace(const RollbackTrace& trace, Counters& counters) {
  if (trace.crash_us == 0) return {};
  const LostUpdates lost_updates(trace);
  lost_updates.set_counters(counters);
  count_downtime_updates(trace, lost_updates, count_normal_updates(trace, counters), counters);
  if (const int64_t age_us = static_cast<int64_t>(counters["max_undone_age_us"]);
      age_us > kPromisedDepthUs) {
    return make_error(StatusCode::kCorruption, "rollback too deep: age_us={} limit_us={}", age_us,
                      kPromisedDepthUs);
  }
  return check_node_counts(trace);
}

}  // namespace minitx::bench

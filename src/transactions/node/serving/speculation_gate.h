// Decides whether the node's new records can be persisted soon enough for an early acknowledgment.
#pragma once

#include "base/byte_window.h"
#include "base/safety_rules.h"
#include "node/replicated_log.h"
#include "protocol/durability_table.h"

namespace minitx {

// A record waits for the write in flight and then for its own, which only the event loop starts. It
// therefore misses the 200 ms of P4 if syncs are slow, if those two writes are too large for the
// disk, or if a large update occupies that loop.
class SpeculationGate {
 public:
  explicit SpeculationGate(ReplicatedLog& log) : log_(log) {}

  // Returns what to add to the age of a new point: zero, or enough to rule out an early result.
  Duration get_extra_point_age() const {
    const bool is_slow = large_update_count_ > 0 || get_backlog_bytes() > get_backlog_limit() ||
                         log_.get_persisted_lsn() < first_lsn_after_pause_ ||
                         log_.get_sync_latency() > kMaxEarlySyncLatency;
    return is_slow ? kSpeculationLimit + 1ms : 0ns;
  }
  // An early result may depend on the record `lsn`.
  void record_early_point(Lsn lsn) { last_early_lsn_ = std::max(last_early_lsn_, lsn); }
  // Returns the most unpersisted bytes that allow an early result.
  size_t get_backlog_limit() const {
    if (!is_rule_enabled(SafetyRule::kMeasuredBacklog)) return kMaxBacklogBytes;
    return std::min<size_t>(log_.get_backlog_limit(), kMaxBacklogBytes);
  }

  // A large update lasts from before its vote to its outcome, and runs only after is_draining.
  // A read-only request with very many items counts as one too.
  void begin_large_update() { ++large_update_count_; }
  void end_large_update() { --large_update_count_; }
  // Call this after each append to the log.
  void record_append(Lsn lsn, size_t byte_count) { unpersisted_bytes_.add_bytes(lsn, byte_count); }
  void handle_log_progress() { unpersisted_bytes_.release_bytes(log_.get_persisted_lsn()); }
  // A decision cannot wait, and those of all open votes can arrive together. Their commits
  // therefore count toward the backlog from the vote to the outcome.
  void reserve_commit_bytes(size_t byte_count) { reserved_bytes_ += byte_count; }
  void release_commit_bytes(size_t byte_count) { reserved_bytes_ -= byte_count; }
  size_t get_reserved_bytes() const { return reserved_bytes_; }
  // Returns false if an update must wait until the early results are persisted. Its record could
  // share a log frame with theirs, and delay them without a bound.
  bool admit_update() {
    if (!has_early_results() || get_backlog_bytes() <= get_backlog_limit() * 5 / 4) return true;
    // Otherwise the resumed updates would pause again, and the limit would cap the throughput.
    first_lsn_after_pause_ = log_.get_last_lsn() + 1;
    return false;
  }
  // Returns whether a large update waits until the early results are persisted.
  bool is_draining() const { return large_update_count_ > 0 && has_early_results(); }

 private:
  static constexpr size_t kMaxBacklogBytes = size_t{4} << 20;

  size_t get_backlog_bytes() const { return unpersisted_bytes_.get_byte_count() + reserved_bytes_; }
  bool has_early_results() const { return log_.get_persisted_lsn() < last_early_lsn_; }

  ReplicatedLog& log_;
  ByteWindow unpersisted_bytes_;
  size_t reserved_bytes_ = 0;
  size_t large_update_count_ = 0;
  Lsn last_early_lsn_ = 0;
  Lsn first_lsn_after_pause_ = 0;
};

}  // namespace minitx

// Decides whether the node's new records can be persisted soon enough for an early acknowledgment.
#pragma once

#include "base/byte_window.h"
#include "node/replicated_log.h"
#include "protocol/durability_table.h"

namespace minitx {

// A record waits for the write in flight and then for its own, which only the event loop starts. It
// therefore misses the 200 ms of P4 if syncs are slow, or if a large update occupies that loop.
class SpeculationGate {
 public:
  explicit SpeculationGate(ReplicatedLog& log) : log_(log) {}

  // Returns what to add to the age of a new point: zero, or enough to rule out an early result.
  Duration get_extra_point_age() const {
    const bool is_slow = has_large_update() || log_.get_sync_latency() > kMaxEarlySyncLatency;
    return is_slow ? kSpeculationLimit + 1ms : 0ns;
  }

  // A large update lasts from before its vote to its outcome, and runs only after is_draining.
  // A read-only request with very many items counts as one too.
  void begin_large_update() {
    if (!has_large_update()) {
      last_early_lsn_ = log_.get_last_lsn();
      log_.expedite_records();
    }
    ++large_update_count_;
  }
  void end_large_update() {
    record_backlog();
    --large_update_count_;
  }
  // Call this after each append to the log.
  void record_append(Lsn lsn, size_t byte_count) {
    unpersisted_bytes_.release_bytes(log_.get_persisted_lsn());
    unpersisted_bytes_.add_bytes(lsn, byte_count);
    check_backlog();
  }
  // A decision cannot wait, and those of all open votes can arrive together. Their commits
  // therefore count toward the backlog from the vote to the outcome.
  void reserve_commit_bytes(size_t byte_count) {
    check_backlog(byte_count);
    reserved_bytes_ += byte_count;
  }
  void release_commit_bytes(size_t byte_count) { reserved_bytes_ -= byte_count; }
  size_t get_reserved_bytes() const { return reserved_bytes_; }
  // Updates wait until the records from before a growing backlog are persisted. Further records
  // could share a log frame with those, and delay them without a bound.
  bool are_updates_paused() const { return log_.get_persisted_lsn() < resumption_lsn_; }
  // Returns whether a record from before the large updates is unpersisted.
  bool is_draining() const { return log_.get_persisted_lsn() < last_early_lsn_; }

 private:
  static constexpr size_t kMinBacklogBytes = size_t{4} << 20;
  static constexpr size_t kMinPauseBytes = size_t{5} << 20;

  // A pause awaits only a sync, so votes in doubt stop no update.
  void check_backlog(size_t added_bytes = 0) {
    const size_t byte_count = unpersisted_bytes_.get_byte_count() + reserved_bytes_ + added_bytes;
    if (byte_count <= kMinBacklogBytes) return;
    record_backlog();
    const Lsn early_lsn = std::max(backlog_start_lsn_, last_early_lsn_);
    if (byte_count > kMinPauseBytes && resumption_lsn_ != early_lsn) {
      resumption_lsn_ = early_lsn;
      log_.expedite_records();
    }
  }
  // The present records are too large for any later one to be persisted soon.
  void record_backlog() {
    if (!has_large_update()) backlog_start_lsn_ = log_.get_last_lsn();
    last_large_lsn_ = log_.get_last_lsn();
  }
  bool has_large_update() const {
    return large_update_count_ > 0 || reserved_bytes_ > kMinBacklogBytes ||
           log_.get_persisted_lsn() < last_large_lsn_;
  }

  ReplicatedLog& log_;
  ByteWindow unpersisted_bytes_;
  size_t reserved_bytes_ = 0;
  size_t large_update_count_ = 0;
  Lsn last_early_lsn_ = 0;
  Lsn last_large_lsn_ = 0;
  Lsn backlog_start_lsn_ = 0;
  Lsn resumption_lsn_ = 0;
};

}  // namespace minitx

// The redo log as the participant of a primary sees it.
#pragma once

#include <absl/functional/function_ref.h>

#include "base/lsn.h"
#include "env/quorum_check.h"
#include "env/scheduler.h"
#include "minitx/status.h"

namespace minitx {

enum class Urgency : uint8_t {
  // Replicated and synced as soon as possible, in one batch with the other records of this pass.
  kImmediate,
  // Nobody waits for it: it goes with the next immediate record, or after some milliseconds.
  kLazy,
};

// No early result is given while records take longer than this to persist. A record may need three
// syncs within the 200 ms of P4: that of the write in flight, a new segment's metadata, and its
// own.
inline constexpr Duration kMaxEarlySyncLatency = 60ms;

using ReadTicket = uint64_t;

// Participant::handle_log_progress is called, outside these methods, whenever an LSN advances, a
// read is confirmed, or get_write_status may have changed.
class ReplicatedLog {
 public:
  virtual ~ReplicatedLog() = default;

  virtual Ballot get_ballot() const = 0;
  // Appends a record whose `size` bytes `fill` writes, and returns get_last_lsn(), which grows by
  // one. Never fails, whatever get_write_status returns.
  virtual Lsn append_record(size_t size, Urgency urgency, absl::FunctionRef<void(char*)> fill) = 0;
  // Makes every appended record immediate.
  virtual void expedite_records() = 0;
  // A message waits for get_replicated_lsn() to reach `lsn`. Without this call, that may happen
  // only with the sync.
  virtual void request_replication(Lsn /*lsn*/) {}
  // The same for get_submitted_lsn().
  virtual void request_submission(Lsn /*lsn*/) {}
  // A large request is arriving. Its vote and its commit are single steps without heartbeats, for
  // which the followers then allow time.
  virtual void announce_request(size_t /*message_bytes*/) {}
  // Returns whether an announcement leaves only at the end of this pass. Log progress follows it.
  virtual bool has_unsent_announcement() const { return false; }

  virtual Lsn get_last_lsn() const = 0;
  // In memory on a majority. At least get_submitted_lsn(). With one replica, get_last_lsn().
  virtual Lsn get_replicated_lsn() const = 0;
  // A majority has synced it, or has submitted it to the kernel, which syncs it even if the process
  // is stopped or killed. At least get_persisted_lsn().
  virtual Lsn get_submitted_lsn() const { return get_replicated_lsn(); }
  // Synced on a majority.
  virtual Lsn get_persisted_lsn() const = 0;
  // Returns whether a follower's disk may have the record `first_lsn` and lack `last_lsn`.
  virtual bool may_follower_end_between(Lsn /*first_lsn*/, Lsn /*last_lsn*/) const { return false; }
  // Returns the running digest of the log at a recent record, or 0.
  virtual uint32_t find_digest(Lsn /*lsn*/) const { return 0; }
  // Returns when the oldest unpersisted immediate record was appended; now if there is none.
  virtual TimePoint get_oldest_unpersisted_time() const = 0;
  // Returns the smoothed time from the append of an immediate record to its persistence.
  virtual Duration get_sync_latency() const = 0;
  // Returns how many bytes the log has shown that it can persist in time for an early result.
  virtual uint64_t get_backlog_limit() const = 0;

  // Call after a read, before its reply. Tickets never decrease, and are not 0.
  virtual ReadTicket register_read() = 0;
  // Returns whether no other primary can have been elected before that read (S13): a majority
  // has answered a later message.
  virtual bool is_read_confirmed(ReadTicket ticket) = 0;
  // The present voters, whose ballot tags a client may check instead.
  virtual uint64_t get_voter_set_id() const { return 0; }
  virtual Quorum get_voters() const { return {}; }
  // Appends the log's digests after the latest unpersisted batches.
  virtual void append_batch_digests(std::vector<uint32_t>& /*digests*/) const {}
  // Returns whether the primary and its connected followers are a majority.
  virtual bool has_quorum() const = 0;
  // kUnavailable: too many bytes are unpersisted, so updates should wait. kResourceExhausted: the
  // disk is full, so updates should fail with this status.
  virtual Status get_write_status() const = 0;
  // Returns whether the voters with healthy disks are a majority without the primary.
  virtual bool has_healthy_follower_majority() const { return false; }
};

}  // namespace minitx

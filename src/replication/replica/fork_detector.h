// Compares a replica's log with the positions that the managers and the other replicas know.
// docs/replication.md describes the checks.
#pragma once

#include <span>
#include <vector>

#include "control/control_messages.h"
#include "replica/log_digests.h"

namespace minitx {

class ForkDetector {
 public:
  explicit ForkDetector(ReplicaId replica_id) : replica_id_(replica_id) {}

  // The owner keeps these in step with its log.
  LogDigests& get_digests() { return digests_; }
  const LogDigests& get_digests() const { return digests_; }
  // Returns the state for a checkpoint. No later report has a position before `persisted_lsn`.
  Bytes serialize_state(Lsn persisted_lsn) const;
  // Replaces the digests by those of a checkpoint, whose `state` may be empty. Before the first
  // report, it also restores the pinned positions. Fails with kCorruption.
  Status restore_state(ByteView state);
  // This process has appended the last record as a primary, so no other log has more of its term.
  void record_authorship() { is_author_ = true; }
  // The log has been replaced or shortened, or a primary has found it to be a prefix of its own.
  void clear_conflict();

  // Returns false, and records a conflict, if the log excludes `position`.
  bool check_position(const LogPosition& position);
  // The same for a persisted record of a term of this log. `digest` is 0 if it is unknown.
  void check_witnessed_lsn(Lsn lsn, LogDigest digest);
  // Checks CurrentBallot::persisted_positions.
  void check_persisted_positions(std::span<const PersistedPosition> positions, bool is_voter);
  // See Report::conflict_lsn.
  Lsn get_conflict_lsn() const { return conflict_lsn_; }
  // Completes a report that is about to be sent, and whose status is set.
  void add_positions(Report& report);

 private:
  // The digests end with the log that a checkpoint recycles. A replica therefore pins the positions
  // that it reports under its id, and can tell later that it never reported a given one.
  struct Pins {
    static constexpr Lsn kUnknownLsn = ~Lsn{0};
    // `positions` has each position after this LSN that was reported under the replica's id.
    Lsn start_lsn = kUnknownLsn;
    std::vector<LogPosition> positions;
    MINITX_FIELDS(start_lsn, positions)
  };
  struct StoredState;

  void record_conflict(Lsn lsn);

  const ReplicaId replica_id_;
  LogDigests digests_;
  Pins pins_;
  // pins_ is from a checkpoint, and lacks what the earlier process reported after that. It is valid
  // only with the digests of that checkpoint's log, until the managers have answered.
  bool are_pins_partial_ = false;
  bool has_reported_ = false;
  bool is_author_ = false;
  Lsn conflict_lsn_ = 0;
  std::vector<LogPosition> checked_positions_;  // See Report.
};

}  // namespace minitx

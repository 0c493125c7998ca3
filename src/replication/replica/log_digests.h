// The running digest of a log after each of its recent records.
#pragma once

#include <deque>
#include <vector>

#include "control/log_position.h"

namespace minitx {

// Returns the digest after the record with `payload`. It is never 0.
LogDigest extend_digest(LogDigest previous_digest, ByteView payload);

// A digest covers one ballot. The term id at its start depends on the digest before it, which
// chains the ballots. Memory: 4 bytes per record.
class LogDigests {
 public:
  // The stored form of the digests of consecutive records.
  struct StoredRun {
    Lsn first_lsn = 0;
    LogDigest term_digest = 0;
    std::vector<LogDigest> digests;
    MINITX_FIELDS(first_lsn, term_digest, digests)
  };

  explicit LogDigests(const std::vector<StoredRun>& runs = {});

  // The record gets no digest if its predecessor in the ballot has none, as after a checkpoint of a
  // release up to 0.4.0.
  void add_record(Lsn lsn, ByteView payload);
  // Precondition: `batch` is verified.
  void add_batch(ByteView batch);
  // Spares the last `min_kept_count` digests.
  void remove_before(Lsn lsn, size_t min_kept_count);
  void remove_after(Lsn lsn);
  // Returns the digests from `first_lsn` on.
  std::vector<StoredRun> copy_runs(Lsn first_lsn) const;

  // The result's digests are 0 if the record at `lsn` has none, or is not in the log.
  LogPosition find_position(Lsn lsn) const;
  LogPosition get_last_position() const;
  // Returns whether the log has other records of the same term up to `position`. Logs with
  // different terms are left to have_diverged.
  bool contradicts(const LogPosition& position) const;

 private:
  struct Run {
    Lsn first_lsn;
    LogDigest term_digest;
    std::deque<LogDigest> digests;  // Never empty.

    Lsn get_last_lsn() const { return first_lsn + digests.size() - 1; }
  };

  // One per ballot, in ascending order.
  std::deque<Run> runs_;
};

}  // namespace minitx

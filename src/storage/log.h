// The redo log of one replica, with group commit. Record payloads are opaque.
#pragma once

#include <memory>
#include <vector>

#include "storage/log_batch.h"
#include "storage/storage_handler.h"

namespace minitx {

class Log {
 public:
  // Appends a record of `size` bytes, at most kMaxMessageBytes, which `fill` writes. Never fails.
  // Precondition: `lsn` is get_last_lsn() + 1 or has a later ballot.
  void append_record(Lsn lsn, size_t size, absl::FunctionRef<void(char*)> fill);
  // Appends one batch from another replica; apply it with visit_records. Appends nothing and fails
  // with kCorruption if it is malformed, or kFailedPrecondition if it does not follow
  // get_last_lsn(). StorageHandler::handle_sealed_batch is not called for it.
  Status append_batch(ByteView batch);
  // Passes the records that are not yet in a batch to StorageHandler::handle_sealed_batch.
  void seal_batch();
  // Seals, and syncs every appended record: now, or when the write in flight has finished.
  void flush();

  Lsn get_last_lsn() const;
  // The last record of the last batch.
  Lsn get_sealed_lsn() const;
  Lsn get_synced_lsn() const;
  // The records after this LSN can be read. At most the LSN of the checkpoint.
  Lsn get_start_lsn() const;
  // The last LSN of each ballot that has a record, ascending, also before get_start_lsn().
  const std::vector<Lsn>& get_ballot_ends() const;

  // Keeps the records after `lsn` for a lagging follower, within max_retained_log_bytes. Initially
  // the largest LSN, which keeps nothing.
  void set_retained_lsn(Lsn lsn);
};

// Returns the last LSN that two logs of one node share, given their Log::get_ballot_ends(), or 0.
Lsn find_common_lsn(const std::vector<Lsn>& left_ends, const std::vector<Lsn>& right_ends);

}  // namespace minitx

#include "backup/replica_initializer.h"

#include "node/state/records.h"

namespace minitx {

ReplicaInitializer::ReplicaInitializer(Scheduler& scheduler, Disk& disk, ReplicaMetadata metadata,
                                       std::vector<AttemptId> aborted_attempts,
                                       StorageCallback on_done)
    : metadata_(std::move(metadata)),
      aborted_attempts_(std::move(aborted_attempts)),
      on_done_(std::move(on_done)),
      // The log is not replayed, so the scan need not keep it.
      storage_({.max_scan_cache_bytes = kDiskBlockBytes}, disk, scheduler, *this) {
  storage_.open([this](const Status& status) {
    if (!status.ok()) return report_result(status);
    append_aborts();
  });
}

void ReplicaInitializer::append_aborts() {
  Log& log = storage_.get_log();
  for (const AttemptId& attempt_id : aborted_attempts_) {
    const Bytes payload = encode(AbortRecord::kType, AbortRecord{attempt_id});
    log.append_record(log.get_last_lsn() + 1, payload.size(),
                      [&](char* output) { payload.copy(output, payload.size()); });
  }
  log.flush();
  is_awaiting_sync_ = true;
  handle_storage_progress();
}

void ReplicaInitializer::handle_storage_progress() {
  const Status status = storage_.get_write_status();
  if (status.code() == StatusCode::kResourceExhausted) return report_result(status);
  if (is_awaiting_sync_ &&
      storage_.get_log().get_synced_lsn() == storage_.get_log().get_last_lsn()) {
    is_awaiting_sync_ = false;
    storage_.save_metadata(metadata_, [this] { report_result({}); });
  }
}

void ReplicaInitializer::report_result(const Status& status) {
  if (on_done_) std::exchange(on_done_, nullptr)(status);
}

}  // namespace minitx

// Read-only access to the checkpoint and the log of a stopped replica. Every function blocks.
#pragma once

#include "node/node_state.h"
#include "storage/storage.h"

namespace minitx {

// Returns whether `status` describes the contents of a directory, and not a failure to read them.
inline bool is_missing_copy(const Status& status) {
  return status.code() == StatusCode::kNotFound || status.code() == StatusCode::kCorruption;
}

// Fails with kFailedPrecondition unless the fingerprints of the source on `disk` are equal.
Status compare_fingerprints(const Disk& disk, uint64_t fingerprint, uint64_t expected_fingerprint);

class StoredCopy {
 public:
  // Fails with kNotFound if `disk` is empty, foreign or incomplete, and with kCorruption if its
  // metadata or manifest is damaged. `disk` must outlive the copy.
  static StatusOr<StoredCopy> open(Disk& disk, ClusterId cluster_id, NodeId node_id);

  const Manifest& get_manifest() const { return manifest_; }
  // The log ends before this damage, if there is any.
  const Status& get_log_damage() const { return log_damage_; }
  const std::vector<Lsn>& get_ballot_ends() const { return scan_.ballot_ends; }
  Lsn get_last_lsn() const { return get_ballot_ends().empty() ? 0 : get_ballot_ends().back(); }
  // See Storage::get_stored_persisted_lsn.
  Lsn get_persisted_lsn() const { return persisted_lsn_; }
  // The result is never 0, and changes with the records of the log.
  uint64_t compute_fingerprint() const;
  Status check_fingerprint(uint64_t expected_fingerprint) const;

  Status restore_snapshot(NodeState& state, ByteView* log_state = nullptr) const;
  // Visits the records after the checkpoint, up to `last_lsn`.
  Status replay_records(Lsn last_lsn, RecordVisitor visitor) const;

  // Returns nullptr if the file is missing.
  File* get_extent_file() const { return extent_file_.get(); }
  // Overwrites `chunk` with its valid extents, and returns kCorruption if it has others. `contents`
  // is the result of read_extents for the chunk, or empty to read the extents here.
  Status apply_extents(uint32_t chunk_index, ByteView contents, std::span<char> chunk) const;

 private:
  StoredCopy(Disk& disk, Manifest manifest, LogScan scan)
      : disk_(&disk), manifest_(std::move(manifest)), scan_(std::move(scan)) {}

  Status read_journal();
  Status hash_history();
  Status read_extent(const Extent& extent, AlignedBuffer& buffer) const;

  Disk* disk_;
  Manifest manifest_;
  LogScan scan_;
  Bytes journaled_tail_;  // See read_journaled_tail.
  Status log_damage_;
  Lsn persisted_lsn_ = 0;
  // Distinguishes two histories with equal LSNs.
  uint64_t history_hash_ = 0;
  std::unique_ptr<File> extent_file_;
};

}  // namespace minitx

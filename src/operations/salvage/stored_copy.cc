#include "salvage/stored_copy.h"

#include <xxhash.h>

#include "base/errors.h"
#include "storage/checksum.h"

namespace minitx {
namespace {

constexpr uint64_t kSpanBytes = uint64_t{1} << 20;

Status check_metadata(Disk& disk, ClusterId cluster_id, NodeId node_id) {
  const StatusOr<ReplicaMetadata> metadata = read_metadata(disk);
  if (!metadata.ok()) return convert_read_error(metadata.status());
  if (metadata->cluster_id != cluster_id || metadata->node_id != node_id) {
    return make_error(StatusCode::kNotFound,
                      "directory={} is foreign: cluster_id={:016x} node_id={}",
                      disk.get_directory(), metadata->cluster_id, metadata->node_id);
  }
  if (metadata->replica_state.empty()) return {};
  return make_error(StatusCode::kNotFound, "directory={} has not finished its first catch-up",
                    disk.get_directory());
}

}  // namespace

StatusOr<StoredCopy> StoredCopy::open(Disk& disk, ClusterId cluster_id, NodeId node_id) {
  MINITX_RETURN_IF_ERROR(check_metadata(disk, cluster_id, node_id));
  MirroredValue stored;
  StatusOr<Manifest> manifest = read_manifest(disk, stored);
  if (!manifest.ok()) return convert_read_error(manifest.status());
  Lsn persisted_lsn = 0;
  MINITX_ASSIGN_OR_RETURN(const NewestSegment segment, read_newest_segment(disk, &persisted_lsn));
  if (segment.log_id != manifest->anchor.log_id) persisted_lsn = 0;
  Status damage;
  MINITX_ASSIGN_OR_RETURN(LogScan scan,
                          scan_log_prefix(disk, manifest->anchor, segment, kSpanBytes, damage));
  persisted_lsn = std::max(persisted_lsn, scan.persisted_lsn);
  StoredCopy copy(disk, *std::move(manifest), std::move(scan));
  copy.log_damage_ = damage;
  MINITX_RETURN_IF_ERROR(copy.read_journal());
  copy.persisted_lsn_ = std::max(persisted_lsn, copy.manifest_.persisted_lsn);
  MINITX_RETURN_IF_ERROR(copy.hash_history());
  if (disk.has_file(kExtentFileName)) {
    MINITX_ASSIGN_OR_RETURN(copy.extent_file_, open_extent_file(disk));
  }
  return copy;
}

Status StoredCopy::read_journal() {
  StatusOr<Bytes> tail = read_journaled_tail(*disk_, manifest_.anchor.log_id, scan_.index);
  if (tail.status().code() == StatusCode::kCorruption) {
    if (log_damage_.ok()) log_damage_ = tail.status();
    return {};
  }
  MINITX_ASSIGN_OR_RETURN(journaled_tail_, std::move(tail));
  return visit_batches(journaled_tail_, [this](ByteView batch) {
    extend_ballot_ends(scan_.ballot_ends, get_batch_header(batch).get_last_lsn());
    return Status();
  });
}

// The snapshot has the terms and the digest of the records before the checkpoint.
Status StoredCopy::hash_history() {
  history_hash_ = compute_checksum(manifest_.snapshot);
  return replay_records(get_last_lsn(), [this](Lsn, ByteView payload) {
    history_hash_ = XXH3_64bits_withSeed(payload.data(), payload.size(), history_hash_);
    return Status();
  });
}

uint64_t StoredCopy::compute_fingerprint() const {
  return compute_checksum(encode(manifest_.anchor.log_id, get_ballot_ends(), history_hash_)) | 1;
}

Status StoredCopy::check_fingerprint(uint64_t expected_fingerprint) const {
  return compare_fingerprints(*disk_, compute_fingerprint(), expected_fingerprint);
}

Status compare_fingerprints(const Disk& disk, uint64_t fingerprint, uint64_t expected_fingerprint) {
  if (fingerprint == expected_fingerprint) return {};
  return make_error(StatusCode::kFailedPrecondition,
                    "directory={} has changed since its summary; repeat the salvage from its first "
                    "step",
                    disk.get_directory());
}

Status StoredCopy::restore_snapshot(NodeState& state, ByteView* log_state) const {
  if (manifest_.anchor.checkpoint_lsn == 0) return {};
  return state.restore_snapshot(manifest_.snapshot, log_state);
}

Status StoredCopy::replay_records(Lsn last_lsn, RecordVisitor visitor) const {
  const LogAnchor& anchor = manifest_.anchor;
  const auto visit_record = [&](Lsn lsn, ByteView payload) {
    return lsn <= last_lsn ? visitor(lsn, payload) : Status();
  };
  MINITX_RETURN_IF_ERROR(
      replay_log_index(*disk_, anchor.log_id, scan_.index, anchor.checkpoint_lsn, visit_record));
  return visit_batches(journaled_tail_,
                       [&](ByteView batch) { return visit_records(batch, visit_record); });
}

Status StoredCopy::read_extent(const Extent& extent, AlignedBuffer& buffer) const {
  if (extent_file_ == nullptr) {
    return make_damage_error(*disk_, kExtentFileName, 0, "the file is missing");
  }
  return convert_read_error(
      extent_file_->read_blocking(extent.file_offset, buffer.reset(extent.get_padded_size())));
}

Status StoredCopy::apply_extents(uint32_t chunk_index, ByteView contents,
                                 std::span<char> chunk) const {
  Status first_damage;
  AlignedBuffer buffer;
  size_t contents_offset = 0;
  for (const Extent& extent : manifest_.find_extents(chunk_index)) {
    Status status = contents.empty() ? read_extent(extent, buffer) : Status();
    const ByteView runs = contents.empty() ? buffer.get_view() : contents.substr(contents_offset);
    contents_offset += extent.get_padded_size();
    if (status.ok()) status = verify_extents(*disk_, {&extent, 1}, runs, chunk.size());
    if (status.ok()) {
      visit_valid_runs(runs.substr(0, extent.size), [&](uint32_t offset, ByteView data) {
        data.copy(chunk.data() + offset, data.size());
      });
    } else if (first_damage.ok()) {
      first_damage = status;
    }
  }
  return first_damage;
}

}  // namespace minitx

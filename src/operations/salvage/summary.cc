#include "salvage/summary.h"

#include "backup/discarding_image.h"
#include "base/errors.h"
#include "manager/cluster_state.h"
#include "manager/file_state_store.h"
#include "manager/state_copy.h"
#include "replica/directory_release.h"
#include "replica/fork_detector.h"
#include "salvage/attempt_tracker.h"
#include "salvage/stored_copy.h"
#include "storage/checksum.h"
#include "storage/restore_source.h"
#include "storage/run_writer.h"

namespace minitx {
namespace {

// The headers and the padding of an export take less than this fraction of its data.
constexpr uint64_t kExportOverheadDivisor = 32;

uint64_t estimate_export_bytes(const Manifest& manifest, const DiscardingImage& image) {
  uint64_t data_bytes = image.get_written_bytes() + image.get_write_count() * 2 * kLineBytes;
  for (const ChunkRecord& chunk : manifest.chunks) {
    data_bytes += std::min(sum_padded_sizes(chunk.extents), manifest.chunk_bytes);
  }
  data_bytes = std::min(data_bytes, image.get_size());
  const uint64_t new_chunk_count =
      std::min(image.get_write_count(), image.get_size() / manifest.chunk_bytes);
  return data_bytes + data_bytes / kExportOverheadDivisor + new_chunk_count * kDiskBlockBytes;
}

StatusOr<std::vector<NodeRange>> find_damaged_ranges(const StoredCopy& copy, NodeId node_id) {
  const Manifest& manifest = copy.get_manifest();
  std::vector<NodeRange> ranges;
  Bytes buffer(manifest.chunk_bytes, '\0');
  for (const ChunkRecord& chunk : manifest.chunks) {
    const Status status = copy.apply_extents(chunk.chunk_index, {}, buffer);
    if (status.ok()) continue;
    if (status.code() != StatusCode::kCorruption) return status;
    const uint64_t offset = chunk.chunk_index * manifest.chunk_bytes;
    if (ranges.empty() || ranges.back().offset + ranges.back().length != offset) {
      ranges.push_back({node_id, offset});
    }
    ranges.back().length += std::min(manifest.chunk_bytes, manifest.image_bytes - offset);
  }
  return ranges;
}

// Adds what a running replica would tell the manager when it is polled as a witness.
void add_witnessed_lsns(const NodeState& state, StoreEvidence& evidence) {
  const DurabilityTable& durability = state.get_durability();
  for (NodeId node_id = 0; node_id < durability.get_persisted_lsns().size(); ++node_id) {
    evidence.known_lsns.push_back(
        {node_id, state.get_known_persisted_lsn(node_id), state.find_durable_vote_lsn(node_id)});
  }
  for (const auto& [node_id, lsn] : durability.get_data_losses()) {
    evidence.known_lsns.push_back({node_id, lsn});
  }
}

StatusOr<SourceSummary> summarize_replica(const ClusterProcess& process, Disk& disk,
                                          const SummaryOptions& options) {
  const NodeId node_id = *process.node_id;
  MINITX_ASSIGN_OR_RETURN(const StoredCopy copy,
                          StoredCopy::open(disk, process.cluster_id, node_id));
  const Manifest& manifest = copy.get_manifest();
  DiscardingImage image;
  NodeState state(node_id, image);
  ByteView digest_state;
  MINITX_RETURN_IF_ERROR(copy.restore_snapshot(state, &digest_state));
  ForkDetector detector(compute_replica_id(process.address));
  MINITX_RETURN_IF_ERROR(detector.restore_state(digest_state));
  AttemptTracker tracker(node_id, state, copy.get_persisted_lsn(),
                         options.max_closed_attempt_count);
  MINITX_RETURN_IF_ERROR(copy.replay_records(copy.get_last_lsn(), [&](Lsn lsn, ByteView payload) {
    detector.get_digests().add_record(lsn, payload);
    return tracker.apply_record(lsn, payload);
  }));

  SourceSummary summary = summarize_missing_source(process, copy.get_log_damage().message());
  if (summary.problem.empty() && copy.get_last_lsn() == 0) {
    summary.problem = fmt::format("directory={} has no record", disk.get_directory());
  }
  summary.copy = {
      .fingerprint = copy.compute_fingerprint(),
      .ballot_ends = copy.get_ballot_ends(),
      .consistent_lsn = manifest.consistent_lsn,
      .terms = state.get_terms(),
      .digest_state = detector.serialize_state(0),
      .image_bytes = image.get_size(),
      .export_bytes = estimate_export_bytes(manifest, image),
      .attempts = tracker.take_attempts(),
      .unlisted_lsn = std::max(tracker.get_dropped_lsn(), manifest.anchor.checkpoint_lsn),
      .local_commits = tracker.take_local_commits(),
      .checkpoint_lsn = manifest.anchor.checkpoint_lsn};
  if (options.verifies_checkpoint) {
    MINITX_ASSIGN_OR_RETURN(summary.copy.damaged_ranges, find_damaged_ranges(copy, node_id));
  }
  StoreEvidence& evidence = summary.evidence;
  evidence.failure_entries = copy_entries_after(state.get_failure_log(), 0);
  evidence.known_lsns.push_back({node_id, copy.get_persisted_lsn()});
  add_witnessed_lsns(state, evidence);
  MINITX_ASSIGN_OR_RETURN(MembershipRecord record,
                          read_membership_record(disk, process.cluster_id));
  summary.copy.has_other_address =
      !check_directory_address(record, process.address, disk.get_directory()).ok();
  evidence.memberships.push_back(std::move(record.membership));
  summary.directory_generation = record.generations.own;
  for (uint32_t index = 0; index < record.generations.highest.size(); ++index) {
    summary.known_generations.push_back({node_id, index, record.generations.highest[index]});
  }
  MINITX_ASSIGN_OR_RETURN(summary.backup_id, read_backup_id(disk, process.cluster_id));
  return summary;
}

StatusOr<SourceSummary> summarize_manager(const ClusterProcess& process, Disk& disk) {
  StatusOr<StateValues> values = read_state_values(disk);
  if (!values.ok()) return convert_read_error(values.status());
  return summarize_manager_state(process, *std::move(values));
}

}  // namespace

SourceSummary summarize_missing_source(const ClusterProcess& process, std::string problem) {
  return {process.cluster_id, process.address, process.is_manager(), process.node_id.value_or(0),
          std::move(problem)};
}

StatusOr<SourceSummary> summarize_manager_state(const ClusterProcess& process, StateValues values) {
  std::erase_if(values, [](const auto& item) { return item.second.empty(); });
  const bool has_state = !values.empty();
  SourceSummary summary = summarize_missing_source(process, "");
  StoreEvidence& evidence = summary.evidence;
  MINITX_RETURN_IF_ERROR(extract_displaced_evidence(values, evidence));
  const StatusOr<ClusterState> state = decode_state(process.cluster_id, values);
  if (!state.ok()) {
    return make_error(state.status().code(), "{}: {}", process.get_name(),
                      state.status().message());
  }
  std::ranges::copy(state->failure_log.get_entries_after(0),
                    std::back_inserter(evidence.failure_entries.entries));
  evidence.memberships.push_back(state->membership);
  summary.reverted_hosts = state->reverted_hosts;
  for (NodeId node_id = 0; node_id < state->ballots.size(); ++node_id) {
    const BallotRecord& record = state->ballots[node_id];
    evidence.known_lsns.push_back({node_id, record.persisted_lsn});
    for (uint32_t index = 0; index < record.copies.watermark_lsns.size(); ++index) {
      evidence.watermarks.push_back({node_id, index, record.copies.watermark_lsns[index]});
    }
    for (uint32_t index = 0; index < record.generations.size(); ++index) {
      summary.known_generations.push_back({node_id, index, record.generations[index].directory});
    }
    for (const PersistedPosition& position : record.copies.persisted_positions) {
      evidence.positions.push_back({node_id, position});
    }
    summary.finished_ballots.push_back(
        record.own_ballot == record.ballot ? record.copies.finished_ballot : 0);
  }
  // A restart alone changes other values, which the plan does not use.
  if (has_state) {
    summary.copy.fingerprint = compute_checksum(encode(evidence, summary.finished_ballots)) | 1;
  }
  return summary;
}

StatusOr<SourceSummary> summarize_source(const ClusterProcess& process, Disk& disk,
                                         const SummaryOptions& options) {
  StatusOr<SourceSummary> summary = process.is_manager()
                                        ? summarize_manager(process, disk)
                                        : summarize_replica(process, disk, options);
  if (!is_missing_copy(summary.status())) return summary;
  return summarize_missing_source(process, summary.status().message());
}

}  // namespace minitx

#include "replica/local_copy.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/errors.h"
#include "base/safety_rules.h"

namespace minitx {
namespace {

// ReplicaMetadata::replica_state of a copy that has not caught up since it was erased.
constexpr char kIncompleteState[] = "incomplete";
constexpr char kForeignPrefix[] = "foreign-";
// On equal disks, one flush can take twice as long as another, because it waits for the running
// sync.
constexpr int kSlowSyncFactor = 4;
// A client or a peer can expose a fork until this many further records have been appended.
constexpr size_t kMinDigestCount = size_t{1} << 18;

// Renames the files of `disk`, so that an erasure spares them.
Status rename_foreign_files(Disk& disk, std::string prefix) {
  const StatusOr<std::vector<std::string>> names = disk.list_files();
  if (!names.ok()) return names.status();
  while (std::ranges::any_of(*names, [&](const auto& name) { return name.starts_with(prefix); })) {
    prefix += "later-";
  }
  for (const std::string& name : *names) {
    if (name.starts_with(kForeignPrefix)) continue;
    MINITX_RETURN_IF_ERROR(disk.rename_file(name, prefix + name));
  }
  return {};
}

// Returns the last record up to `lsn` that does not start a ballot, or 0.
Lsn find_last_data_lsn(std::vector<Lsn> ballot_ends, Lsn lsn) {
  truncate_ballot_ends(ballot_ends, lsn);
  std::erase_if(ballot_ends, [](Lsn end_lsn) { return get_lsn_index(end_lsn) == 0; });
  return ballot_ends.empty() ? 0 : ballot_ends.back();
}

}  // namespace

LocalCopy::LocalCopy(ClusterId cluster_id, NodeId node_id, ReplicaId replica_id,
                     const ReplicaOptions& options, Scheduler& scheduler, Disk& disk,
                     Observer& observer)
    : cluster_id_(cluster_id),
      node_id_(node_id),
      options_(options),
      scheduler_(scheduler),
      disk_(disk),
      observer_(observer),
      storage_(options.storage, disk, scheduler, *this),
      fork_detector_(replica_id),
      operation_timer_(scheduler),
      checkpoint_timer_(scheduler),
      background_io_timer_(scheduler) {}

void LocalCopy::open(const Status& address_status) {
  begin_operation();
  const StatusOr<ReplicaMetadata> metadata = read_metadata(disk_);
  Status status = metadata.status();
  if (metadata.ok() && (metadata->cluster_id != cluster_id_ || metadata->node_id != node_id_)) {
    foreign_file_prefix_ =
        fmt::format("{}{:016x}-{}-", kForeignPrefix, metadata->cluster_id, metadata->node_id);
    status = make_error(StatusCode::kNotFound,
                        "the data directory is foreign: directory={} cluster_id={:016x} "
                        "node_id={} expected_cluster_id={:016x} expected_node_id={}",
                        disk_.get_directory(), metadata->cluster_id, metadata->node_id, cluster_id_,
                        node_id_);
  } else if (!address_status.ok()) {
    foreign_file_prefix_ = fmt::format("{}address-", kForeignPrefix);
    status = address_status;
  } else if (metadata.ok() && !metadata->replica_state.empty()) {
    // An interrupted erasure may have left another node's log under this metadata.
    status = make_error(StatusCode::kNotFound, "the copy is incomplete: directory={}",
                        disk_.get_directory());
  } else if (status.code() == StatusCode::kCorruption) {
    foreign_file_prefix_ = fmt::format("{}unknown-", kForeignPrefix);
  }
  if (!status.ok()) return operation_timer_.defer([this, status] { finish_operation(status); });
  ballot_ = metadata->promised_ballot;
  storage_.open([this](Status result) { finish_operation(std::move(result)); });
}

void LocalCopy::truncate_log(Lsn last_lsn) {
  spdlog::info("the log has diverged and is truncated: node_id={} last_lsn={:#x} common_lsn={:#x}",
               node_id_, get_log().get_last_lsn(), last_lsn);
  begin_operation();
  is_truncating_ = true;
  storage_.truncate_log(last_lsn, [this](Status status) {
    if (status.code() == StatusCode::kFailedPrecondition) {
      status = {StatusCode::kCorruption, status.message()};
    }
    finish_operation(std::move(status));
  });
}

void LocalCopy::erase() {
  spdlog::info("the data directory is erased for a copy from the primary: directory={}",
               disk_.get_directory());
  begin_operation();
  persisted_lsn_ = stored_persisted_lsn_ = 0;
  damage_ = {};
  if (!foreign_file_prefix_.empty()) {
    const Status status = rename_foreign_files(disk_, std::exchange(foreign_file_prefix_, {}));
    if (!status.ok()) return observer_.handle_fatal_error(status);
  }
  storage_.format({cluster_id_, node_id_, ballot_, kIncompleteState},
                  [this](Status status) { finish_operation(std::move(status)); });
}

void LocalCopy::begin_import(Lsn primary_lsn, bool is_forked) {
  log_before_import_ = is_loaded() ? std::pair(get_log().get_log_id(), get_log().get_synced_lsn())
                                   : std::pair<uint64_t, Lsn>();
  begin_operation();
  is_importing_ = true;
  is_replacing_damage_ = is_damaged();
  persisted_lsn_before_import_ = persisted_lsn_;
  storage_.begin_import(
      [this](const Status& status) {
        if (status.ok()) return finish_operation(status);
        spdlog::warn("the copy from the primary has failed: node_id={}: {}", node_id_,
                     status.message());
        abort_import();
      },
      is_damaged() || is_forked ? primary_lsn : 0);
}

void LocalCopy::abort_import() {
  begin_operation();
  // The log of damaged data was not truncated, so it may end with records that the primary lacks.
  persisted_lsn_ = persisted_lsn_before_import_;
  storage_.open([this](Status status) {
    // Damage to the last frame looks like a torn write, but a voter must forget nothing.
    const auto [log_id, synced_lsn] = log_before_import_;
    if (status.ok() && get_log().get_log_id() == log_id && get_log().get_last_lsn() < synced_lsn) {
      status =
          make_error(StatusCode::kCorruption,
                     "the log lacks synced records: directory={} last_lsn={:#x} synced_lsn={:#x}",
                     disk_.get_directory(), get_log().get_last_lsn(), synced_lsn);
    }
    finish_operation(status.ok() && !is_log_valid_ ? damage_ : status);
  });
}

void LocalCopy::import_piece(ByteView piece, Task on_written) {
  storage_.import_piece(piece, std::move(on_written));
}

void LocalCopy::begin_operation() {
  is_busy_ = true;
  is_importing_ = is_truncating_ = is_replacing_damage_ = false;
  missing_reason_ = {};
  applier_.reset();
  state_.reset();
  pending_sync_.reset();
  flushed_lsn_ = 0;
  operation_timer_.cancel();
  checkpoint_timer_.cancel();
  is_background_io_stalled_ = false;
  background_io_timer_.cancel();
}

void LocalCopy::finish_operation(Status status) {
  const bool is_truncated = is_truncating_;
  is_busy_ = is_importing_ = is_truncating_ = false;
  fork_detector_.clear_conflict();
  if (status.ok()) status = reload(is_truncated);
  if (status.ok()) {
    clear_replaced_damage();
  } else {
    is_log_valid_ = false;
    applier_.reset();
    state_.reset();
    missing_reason_ = status;
    if (status.code() != StatusCode::kNotFound && status.code() != StatusCode::kCorruption) {
      return observer_.handle_fatal_error(std::move(status));
    }
    spdlog::warn("no usable copy: node_id={}: {}", node_id_, status.message());
    // Without its manifest, no data can be interpreted.
    MirroredValue stored;
    damage_ = {};
    if (status.code() == StatusCode::kCorruption && foreign_file_prefix_.empty() &&
        is_rule_enabled(SafetyRule::kKeptDamagedCopy)) {
      if (const StatusOr<Manifest> manifest = read_manifest(disk_, stored); manifest.ok()) {
        damage_ = status;
        stored_persisted_lsn_ =
            find_last_data_lsn(manifest->anchor.ballot_ends, manifest->persisted_lsn);
      }
    }
  }
  observer_.handle_copy_change();
}

void LocalCopy::clear_replaced_damage() {
  if (!is_replacing_damage_ || is_import_staged()) return;
  is_replacing_damage_ = false;
  damage_ = {};
}

Status LocalCopy::reload(bool is_truncated) {
  state_ = std::make_unique<NodeState>(node_id_, storage_.get_image());
  applier_.emplace(*state_, scheduler_,
                   [this](Status status) { observer_.handle_fatal_error(std::move(status)); });
  LogDigests& digests = fork_detector_.get_digests();
  LogDigests old_digests = std::exchange(digests, LogDigests());
  MINITX_RETURN_IF_ERROR(storage_.reload(
      [&](ByteView snapshot) {
        ByteView log_state;
        MINITX_RETURN_IF_ERROR(state_->restore_snapshot(snapshot, &log_state));
        return fork_detector_.restore_state(log_state);
      },
      [&](Lsn lsn, ByteView payload) {
        digests.add_record(lsn, payload);
        return state_->apply_record(lsn, payload);
      }));
  const Lsn last_lsn = get_log().get_last_lsn();
  // The old digests also cover the log that is retained before the checkpoint.
  if (is_truncated) {
    digests = std::move(old_digests);
    digests.remove_after(last_lsn);
  }
  persisted_lsn_ = std::min(persisted_lsn_, last_lsn);
  storage_.set_persisted_lsn(persisted_lsn_);
  stored_persisted_lsn_ =
      find_last_data_lsn(get_log().get_ballot_ends(), storage_.get_stored_persisted_lsn());
  raise_ballot(get_lsn_ballot(last_lsn));
  get_log().prepare_submission();
  watch_background_io();
  if (is_log_full()) checkpoint_timer_.defer([this] { start_due_checkpoint(); });
  return {};
}

void LocalCopy::set_image_on_disk(bool is_on_disk) {
  storage_.set_image_on_disk(is_on_disk);
  if (is_loaded() && !background_io_timer_.is_pending()) watch_background_io();
}

bool LocalCopy::is_loading_image() const {
  return is_loaded() && !storage_.is_image_on_disk() &&
         storage_.get_statistics().unloaded_bytes > 0;
}

void LocalCopy::watch_background_io() {
  const StorageStatistics before = storage_.get_statistics();
  if (!is_loading_image() && before.loading_chunk_count == 0 && !storage_.is_checkpoint_running()) {
    return;
  }
  background_io_timer_.start_after(options_.disk_stall_timeout, [this, before] {
    const StorageStatistics after = storage_.get_statistics();
    // A wait for the other replicas to sync the log is no stall of this disk.
    const bool blocks_updates = storage_.is_checkpoint_running() &&
                                !storage_.get_write_status().ok() &&
                                persisted_lsn_ == get_log().get_last_lsn();
    const bool blocks_requests =
        (before.loading_chunk_count > 0 && after.loading_chunk_count > 0) || blocks_updates;
    is_background_io_stalled_ = blocks_requests &&
                                after.checkpoint_read_bytes == before.checkpoint_read_bytes &&
                                after.checkpoint_written_bytes == before.checkpoint_written_bytes &&
                                after.checkpoint_count == before.checkpoint_count;
    watch_background_io();
  });
}

bool LocalCopy::is_intact() const {
  return is_loaded() && (!is_damaged() || is_log_valid_) &&
         storage_.get_metadata().replica_state.empty();
}

void LocalCopy::mark_intact(Task on_durable) {
  storage_.save_metadata({cluster_id_, node_id_, ballot_}, std::move(on_durable));
}

Ballot LocalCopy::raise_ballot(Ballot ballot) {
  ballot_ = std::max(ballot_, ballot);
  if (is_loaded() && storage_.get_metadata().promised_ballot < ballot_) {
    ReplicaMetadata metadata = storage_.get_metadata();
    metadata.promised_ballot = ballot_;
    unsynced_ballot_ = ballot_;
    storage_.save_metadata(metadata, [this, ballot = ballot_] {
      if (unsynced_ballot_ != ballot) return;
      unsynced_ballot_ = 0;
      observer_.handle_promise_sync();
    });
  }
  return ballot_;
}

bool LocalCopy::is_disk_blocked() const {
  return is_background_io_stalled_ || has_lost_chunk() || storage_.has_failed_repair() ||
         storage_.get_write_status().code() == StatusCode::kResourceExhausted;
}

bool LocalCopy::is_disk_healthy() const {
  if (is_disk_blocked()) return false;
  return !pending_sync_ ||
         scheduler_.get_time() - pending_sync_->start_time < options_.disk_stall_timeout;
}

bool LocalCopy::is_disk_worse_than(Lsn synced_lsn, Duration sync_latency) const {
  if (is_disk_blocked()) return true;
  return pending_sync_ && !is_disk_healthy() && synced_lsn >= pending_sync_->lsn &&
         (scheduler_.get_time() - pending_sync_->start_time) / kSlowSyncFactor > sync_latency;
}

bool LocalCopy::is_log_full() const {
  return is_loaded() && !is_import_staged() && storage_.is_replay_too_long() &&
         (storage_.is_checkpoint_running() || storage_.is_checkpoint_due());
}

Status LocalCopy::append_batch(ByteView batch, LogDigest previous_digest) {
  // A connection can outlast a revert of the primary.
  const LogPosition end = get_digests().find_position(get_log().get_last_lsn());
  if (are_different_digests(end.digest, previous_digest)) {
    return make_error(StatusCode::kFailedPrecondition,
                      "the batch continues other records: last_lsn={:#x}", end.lsn);
  }
  MINITX_RETURN_IF_ERROR(get_log().append_batch(batch));
  fork_detector_.get_digests().add_batch(batch);
  applier_->add_batch(batch);
  return {};
}

void LocalCopy::handle_sealed_batch(ByteView batch) {
  fork_detector_.get_digests().add_batch(batch);
  fork_detector_.record_authorship();
  observer_.handle_sealed_batch(batch);
}

NodeState& LocalCopy::get_state() {
  applier_->apply_all_records();
  return *state_;
}

void LocalCopy::flush_log() {
  Log& log = get_log();
  log.flush();
  flushed_lsn_ = log.get_last_lsn();
  if (!pending_sync_ && log.get_synced_lsn() < flushed_lsn_) {
    pending_sync_ = {flushed_lsn_, scheduler_.get_time()};
  }
}

void LocalCopy::raise_persisted_lsn(Lsn lsn) {
  if (lsn <= persisted_lsn_) return;
  persisted_lsn_ = lsn;
  storage_.set_persisted_lsn(lsn);
}

void LocalCopy::handle_storage_progress() {
  if (!is_loaded()) return;
  clear_replaced_damage();
  const Lsn synced_lsn = get_log().get_synced_lsn();
  if (pending_sync_ && pending_sync_->lsn <= synced_lsn) {
    const TimePoint now = scheduler_.get_time();
    latest_sync_latency_ = now - pending_sync_->start_time;
    sync_latency_.add_sample(latest_sync_latency_);
    sync_histogram_.add_sample(latest_sync_latency_);
    pending_sync_.reset();
    if (synced_lsn < flushed_lsn_) pending_sync_ = {flushed_lsn_, now};
  }
  if (storage_.is_checkpoint_due()) checkpoint_timer_.defer([this] { start_due_checkpoint(); });
  observer_.handle_storage_progress();
}

void LocalCopy::start_due_checkpoint() {
  if (!storage_.is_checkpoint_due() || !is_consistent()) return;
  // No further storage progress may follow, since the primary sends nothing to a full log.
  if (!applier_->is_idle()) {
    return checkpoint_timer_.start_after(kNextPassDelay, [this] { start_due_checkpoint(); });
  }
  get_log().seal_batch();
  fork_detector_.get_digests().remove_before(std::min(get_log().get_start_lsn(), persisted_lsn_),
                                             kMinDigestCount);
  storage_.begin_checkpoint(
      state_->serialize_snapshot(fork_detector_.serialize_state(persisted_lsn_)));
  if (!background_io_timer_.is_pending()) watch_background_io();
}

void LocalCopy::handle_read_failure(const Status& failure) {
  const StatusCode code = failure.code();
  if (code != StatusCode::kNotFound && code != StatusCode::kResourceExhausted &&
      code != StatusCode::kCorruption) {
    handle_storage_failure(failure);
  }
}

void LocalCopy::handle_journal_failure(const Status& failure) {
  if (failure.code() != StatusCode::kCorruption) return observer_.handle_fatal_error(failure);
  damage_ = failure;
  is_log_valid_ = false;
  drop_damaged_copy();
}

void LocalCopy::handle_storage_failure(const Status& failure) {
  if (failure.code() != StatusCode::kCorruption) return observer_.handle_fatal_error(failure);
  if (!is_loaded()) return;
  if (has_lost_chunk()) return;
  clear_replaced_damage();
  damage_ = failure;
  is_log_valid_ = !is_import_staged();
  if (!is_log_valid_) return drop_damaged_copy();
  spdlog::warn("a chunk is lost: node_id={}: {}", node_id_, failure.message());
  operation_timer_.defer([this] { observer_.handle_storage_progress(); });
}

void LocalCopy::drop_damaged_copy() {
  operation_timer_.defer([this, failure = damage_] {
    observer_.handle_copy_loss();
    begin_operation();
    finish_operation(failure);
  });
}

}  // namespace minitx

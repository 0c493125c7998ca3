#include "backup/node_copier.h"

#include "base/errors.h"
#include "config/units.h"
#include "node/state/records.h"
#include "replica/fork_detector.h"

namespace minitx {
namespace {

constexpr size_t kMaxUnwrittenPieceCount = 4;
// A copy restarts when its primary has lost the checkpoint or the log that the copy continues.
constexpr int kMaxRestartCount = 20;
// Intervals between requests at the end of the log, without and with a cut.
constexpr Duration kFollowInterval = 200ms;
constexpr Duration kCutPollInterval = 5ms;
constexpr Duration kRetryDelay = 20ms;
constexpr Duration kReplyTimeout = 5s;
constexpr Duration kKeepPinsInterval = 10s;
// While the log lacks a needed record, the other replicas are tried this often.
constexpr Duration kPrimarySearchInterval = 1s;

// Returns the failure entries in a log record, if it has any.
std::optional<FailureEntries> decode_failure_entries(ByteView record) {
  Decoder decoder(record);
  RecordType type{};
  FailuresRecord failures;
  if (!decoder.read(type) || type != FailuresRecord::kType || !decoder.read(failures)) {
    return std::nullopt;
  }
  return failures.failures;
}

}  // namespace

NodeCopier::NodeCopier(CopyContext& context, NodeId node_id, NodeConfig node,
                       std::unique_ptr<Disk> disk)
    : context_(context),
      node_id_(node_id),
      node_(std::move(node)),
      disk_(std::move(disk)),
      storage_(context.options.storage, *disk_, context.scheduler, *this),
      channel_([this](ByteView message) { return handle_message(message); },
               [this] {
                 retry_request({StatusCode::kUnavailable, "the connection failed"});
               }),
      timer_(context.scheduler) {
  channel_.set_progress_callback([this] {
    if (!has_request_) return;
    request_time_ = context_.scheduler.get_time();
    start_reply_timer();
  });
  schedule_pin_refresh();
  restart_copy();
}

void NodeCopier::schedule_pin_refresh() {
  pin_timer_.start_after(kKeepPinsInterval, [this] {
    channel_.send(KeepPins{});
    schedule_pin_refresh();
  });
}

void NodeCopier::restart_copy() {
  phase_ = Phase::kCopyingCheckpoint;
  is_importing_ = false;
  checkpoint_bytes_ = received_checkpoint_bytes_ = unwritten_piece_count_ = 0;
  // A newer checkpoint may lie after the cut.
  cut_epoch_ = 0;
  has_reached_cut_ = is_cut_usable_ = false;
  wait_start_time_.reset();
  votes_ = {};
  digests_ = LogDigests();
  catch_up_lsn_.reset();
  is_history_unverified_ = false;
  last_data_lsn_ = 0;
  storage_.format({context_.cluster_id, node_id_}, [this](const Status& format_status) {
    if (!format_status.ok()) return handle_storage_failure(format_status);
    storage_.begin_import([this](const Status& import_status) {
      const Status status = import_status.ok() ? finish_import() : import_status;
      if (!status.ok()) return handle_storage_failure(status);
      if (phase_ == Phase::kCopyingCheckpoint) phase_ = Phase::kCatchingUp;
      schedule_request();
    });
    is_importing_ = true;
    schedule_request();
  });
}

Status NodeCopier::finish_import() {
  received_lsn_ = get_last_lsn();
  if (storage_.get_checkpoint_lsn() == 0) return {};
  ByteView log_state;
  MINITX_RETURN_IF_ERROR(votes_.restore_snapshot(node_id_, storage_.get_snapshot(), &log_state));
  ForkDetector detector(/*replica_id=*/0);
  MINITX_RETURN_IF_ERROR(detector.restore_state(log_state));
  digests_ = std::move(detector.get_digests());
  return {};
}

void NodeCopier::set_cut(FailureEpoch epoch, NodeConfig node) {
  if (phase_ == Phase::kFailed) return;
  node_ = std::move(node);
  cut_epoch_ = epoch;
  has_reached_cut_ = is_cut_usable_ = false;
  received_lsn_ = get_last_lsn();
  digests_.remove_after(received_lsn_);
  request_time_.reset();
  wait_start_time_.reset();
  phase_ = Phase::kCatchingUp;
  timer_.cancel();
  schedule_request();
}

double NodeCopier::get_copied_fraction() const {
  return checkpoint_bytes_ == 0 ? 0 : 1.0 * received_checkpoint_bytes_ / checkpoint_bytes_;
}

void NodeCopier::schedule_request(Duration delay) {
  if (has_request_ || timer_.is_pending()) return;
  // A retry has waited for the rate limit before its first attempt, and its timeout is running.
  const TimePoint earliest_time = request_time_.value_or(context_.next_request_time);
  timer_.start_at(std::max(context_.scheduler.get_time() + delay, earliest_time),
                  [this] { send_request(); });
}

bool NodeCopier::needs_log() const {
  return !has_reached_cut_ || (is_cut_usable_ && votes_.get_undecided_vote_count() > 0);
}

void NodeCopier::send_request() {
  if (phase_ == Phase::kFollowing && context_.is_following_paused) {
    return schedule_request(kFollowInterval);
  }
  const bool needs_piece = is_importing_ && get_copied_fraction() < 1 &&
                           unwritten_piece_count_ < kMaxUnwrittenPieceCount;
  const bool accepts_log = needs_log() && storage_.get_write_status().ok();
  if (phase_ == Phase::kFailed || !(is_log_open() ? accepts_log : needs_piece)) return;
  if (!channel_.is_open()) {
    is_history_unverified_ = is_log_open();
    replica_index_ %= node_.replicas.size();
    channel_.connect(context_.network, node_.replicas[replica_index_].address);
    channel_.send(Hello{.cluster_id = context_.cluster_id,
                        .purpose = ConnectionPurpose::kAdministration,
                        .node_id = node_id_});
  }
  if (is_log_open()) {
    channel_.send(ReadPersistedLog{received_lsn_});
  } else {
    channel_.send(ReadCheckpointPiece{received_checkpoint_bytes_});
  }
  has_request_ = true;
  if (!request_time_) request_time_ = context_.scheduler.get_time();
  start_reply_timer();
}

void NodeCopier::start_reply_timer() {
  timer_.start_after(kReplyTimeout, [this] {
    retry_request({StatusCode::kTimeout, "the replica does not answer"});
  });
}

void NodeCopier::retry_request(const Status& reason) {
  if (phase_ == Phase::kFailed) return;
  channel_.close();
  has_request_ = false;
  timer_.cancel();
  error_ =
      make_error(reason.code(), "address={}: {}",
                 node_.replicas[replica_index_ % node_.replicas.size()].address, reason.message());
  if (reason.code() == StatusCode::kNotFound) {
    if (restart_count_++ < kMaxRestartCount) return restart_copy();
    return handle_storage_failure(make_error(StatusCode::kUnavailable,
                                             "the copy has restarted restart_count={} times, as it "
                                             "does if it is much slower than the node's writes: {}",
                                             kMaxRestartCount, error_.message()));
  }
  ++replica_index_;
  schedule_request(kRetryDelay);
}

bool NodeCopier::handle_message(ByteView message) {
  if (!std::exchange(has_request_, false) || phase_ == Phase::kFailed) return false;
  timer_.cancel();
  const TimePoint now = context_.scheduler.get_time();
  if (get_message_type(message) != Refusal::kType) request_time_.reset();
  context_.received_bytes += message.size();
  if (context_.options.max_bytes_per_second > 0) {
    context_.next_request_time =
        std::max(context_.next_request_time, now) +
        Duration(1s) * message.size() / context_.options.max_bytes_per_second;
  }
  const auto handler = [this](const auto& reply) { handle_reply(reply); };
  return is_log_open() ? dispatch_message<PersistedLogReply, Refusal>(message, handler)
                       : dispatch_message<CheckpointPieceReply, Refusal>(message, handler);
}

void NodeCopier::handle_reply(const Refusal& refusal) {
  retry_request({refusal.code, refusal.message});
}

void NodeCopier::handle_reply(const CheckpointPieceReply& reply) {
  // The primary may drop the digest during a long copy.
  if (received_checkpoint_bytes_ == 0) consistent_position_ = reply.consistent_position;
  checkpoint_bytes_ = reply.total_bytes;
  received_checkpoint_bytes_ += reply.piece.size();
  ++unwritten_piece_count_;
  storage_.import_piece(reply.piece, [this] {
    --unwritten_piece_count_;
    schedule_request();
  });
  schedule_request();
}

Status NodeCopier::check_history(const LogPosition& primary_position) {
  const LogPosition position = digests_.find_position(received_lsn_);
  const bool was_unverified = std::exchange(is_history_unverified_, false);
  const bool is_comparable = position.digest != 0 && primary_position.digest != 0;
  if (is_comparable ? position == primary_position : !was_unverified || received_lsn_ == 0) {
    return {};
  }
  return make_error(StatusCode::kNotFound,
                    "the log may not continue the copy: lsn={:#x} digest={:08x} "
                    "expected_digest={:08x}",
                    received_lsn_, primary_position.digest, position.digest);
}

void NodeCopier::handle_reply(const PersistedLogReply& reply) {
  if (const Status status = check_history(reply.previous_position); !status.ok()) {
    return retry_request(status);
  }
  for (const ByteView batch : reply.batches) {
    const Status status = append_until_cut(batch);
    if (status.code() == StatusCode::kNotFound) return retry_request(status);
    if (!status.ok()) return handle_storage_failure(status);
  }
  storage_.get_log().flush();
  digests_.remove_before(get_last_lsn(), /*min_kept_count=*/0);
  if (!needs_log()) return handle_storage_progress();
  // A cut must not precede the changes that the fuzzy checkpoint already contains.
  const Lsn required_lsn = std::max(reply.persisted_lsn, storage_.get_consistent_lsn());
  const bool is_at_end = received_lsn_ >= required_lsn;
  // A copy that is slower than the writes never reaches the current end of the log.
  catch_up_lsn_ = std::min(catch_up_lsn_.value_or(required_lsn), required_lsn);
  if (received_lsn_ >= *catch_up_lsn_ && cut_epoch_ == 0) phase_ = Phase::kFollowing;
  if (!is_at_end && !reply.batches.empty()) return schedule_request();
  if (phase_ == Phase::kFollowing) return schedule_request(kFollowInterval);
  if (const Status status = check_wait_timeout(); !status.ok()) {
    return handle_storage_failure(status);
  }
  // A deposed primary keeps answering from its old log.
  const TimePoint now = context_.scheduler.get_time();
  if (now >= std::max(*wait_start_time_, search_time_) + kPrimarySearchInterval &&
      node_.replicas.size() > 1) {
    search_time_ = now;
    return retry_request({StatusCode::kUnavailable, "the replica's persisted log is incomplete"});
  }
  schedule_request(kCutPollInterval);
}

Status NodeCopier::check_wait_timeout() {
  const TimePoint now = context_.scheduler.get_time();
  if (!wait_start_time_) wait_start_time_ = now;
  if (now - *wait_start_time_ < context_.options.timeout) return {};
  const std::string timeout = format_duration(context_.options.timeout);
  if (has_reached_cut_) {
    return make_error(StatusCode::kTimeout,
                      "open_vote_count={} votes have no persisted outcome after timeout={}; "
                      "another participant may be unreachable, or a disk full or stalled",
                      votes_.get_undecided_vote_count(), timeout);
  }
  return make_error(StatusCode::kTimeout,
                    "its persisted log ends before the cut after timeout={}: persisted_lsn={:#x}; "
                    "its disks may be full or stalled, or it cannot reach the manager",
                    timeout, received_lsn_);
}

Status NodeCopier::append_until_cut(ByteView batch) {
  MINITX_ASSIGN_OR_RETURN(const BatchHeader header, verify_batch(batch));
  if (header.previous_lsn != received_lsn_) {
    return make_error(StatusCode::kCorruption, "a batch has previous_lsn={:#x}, expected {:#x}",
                      header.previous_lsn, received_lsn_);
  }
  // The checkpoint has parts of the records up to this one, which a forced recovery can lose.
  const Lsn consistent_lsn = storage_.get_consistent_lsn();
  if (header.previous_lsn < consistent_lsn && consistent_lsn < header.first_lsn) {
    return make_error(StatusCode::kNotFound,
                      "the log lacks the checkpoint's last record: consistent_lsn={:#x}",
                      consistent_lsn);
  }
  digests_.add_batch(batch);
  if (are_different_digests(digests_.find_position(consistent_lsn).digest,
                            consistent_position_.digest)) {
    return make_error(StatusCode::kNotFound,
                      "the log differs from the checkpoint's last record: consistent_lsn={:#x}",
                      consistent_lsn);
  }
  received_lsn_ = header.get_last_lsn();
  Lsn last_lsn = header.previous_lsn;
  std::ignore = visit_records(batch, [&](Lsn lsn, ByteView record) {
    const auto failures = cut_epoch_ == 0 ? std::nullopt : decode_failure_entries(record);
    if (get_lsn_index(lsn) != 0) last_data_lsn_ = lsn;
    // The node has validated the entries.
    if (failures) std::ignore = context_.later_failures.merge_entries(0, failures->entries);
    if (has_reached_cut_) {
      votes_.add_record_after_cut(record);
    } else if (failures && failures->start_epoch + failures->entries.size() >= cut_epoch_) {
      has_reached_cut_ = true;
      // After a revert of the managers, another entry can have the marker's epoch.
      is_cut_usable_ = failures->start_epoch + 1 == cut_epoch_ &&
                       failures->entries.front().node_id == kMarkerNodeId;
      if (is_cut_usable_) marker_digest_ = failures->entries.front().digest;
      wait_start_time_.reset();
      votes_.start_cut();
    } else {
      last_lsn = lsn;
      votes_.add_copied_record(record);
    }
    return Status();
  });
  const Bytes slice = slice_batch(batch, header.previous_lsn, last_lsn);
  return slice.empty() ? Status() : storage_.get_log().append_batch(slice);
}

void NodeCopier::handle_storage_progress() {
  const Status status = storage_.get_write_status();
  if (status.code() == StatusCode::kResourceExhausted) return handle_storage_failure(status);
  if (!is_log_open() || phase_ == Phase::kFailed) return;
  if (needs_log()) return schedule_request();
  const Log& log = storage_.get_log();
  if (log.get_synced_lsn() == get_last_lsn() && !log.is_storing_newest_segment()) {
    phase_ = Phase::kAtCut;
  }
}

void NodeCopier::handle_storage_failure(const Status& failure) {
  phase_ = Phase::kFailed;
  error_ = failure;
}

}  // namespace minitx

#include "replica/backup_source.h"

#include "base/errors.h"

namespace minitx {
namespace {

// A pinned checkpoint keeps later ones from reusing its disk space, so a silent tool loses its pin.
constexpr Duration kIdleTimeout = 60s;
// One log frame can exceed kMaxMessageBytes. Only a reply with one batch is larger than this.
constexpr size_t kMaxReplyBytes = size_t{4} << 20;

}  // namespace

bool BackupSource::is_request(ByteView message) {
  const MessageType type = get_message_type(message);
  return type == ReadCheckpointPiece::kType || type == ReadPersistedLog::kType ||
         type == KeepPins::kType;
}

bool BackupSource::handle_request(ByteView message) {
  idle_timer_.start_after(kIdleTimeout, [this] { release_data(); });
  if (decode_message<KeepPins>(message)) return true;
  if (std::exchange(has_request_, true)) return false;
  return dispatch_message<ReadCheckpointPiece, ReadPersistedLog>(
      message, [this](const auto& request) { start_request(request); });
}

void BackupSource::start_request(const ReadCheckpointPiece& request) {
  if (request.offset == 0) {
    release_data();
    if (copy_.get_storage().is_repairing() ||
        copy_.get_persisted_lsn() < copy_.get_storage().get_consistent_lsn()) {
      return refuse_request({StatusCode::kUnavailable, "the replica is repairing a damaged file"});
    }
    export_ = copy_.get_storage().export_checkpoint();
    sent_lsn_ = export_->get_lsn();
    reader_ = std::make_unique<LogReader>(copy_.get_log(), sent_lsn_);
  } else if (export_ == nullptr || export_->get_exported_bytes() != request.offset) {
    return refuse_request(
        make_error(StatusCode::kNotFound, "no checkpoint is pinned at offset={}", request.offset));
  }
  export_->read_piece([this](StatusOr<Bytes> piece) {
    if (!piece.ok()) return handle_read_failure(piece.status());
    has_request_ = false;
    channel_.send(
        CheckpointPieceReply{export_->get_total_bytes(), *piece,
                             copy_.get_digests().find_position(export_->get_consistent_lsn())});
    if (export_->is_finished()) export_.reset();
  });
}

void BackupSource::start_request(const ReadPersistedLog& request) {
  if (reader_ == nullptr || request.after_lsn != sent_lsn_) {
    Log& log = copy_.get_log();
    if (find_common_lsn({request.after_lsn}, log.get_ballot_ends()) != request.after_lsn) {
      return refuse_request(make_error(
          StatusCode::kNotFound, "the log has no record with after_lsn={:#x}", request.after_lsn));
    }
    release_data();
    sent_lsn_ = request.after_lsn;
    reader_ = std::make_unique<LogReader>(log, sent_lsn_);
  }
  if (!unsent_batches_.empty()) return send_persisted_batches();
  reader_->read_batches([this](StatusOr<std::vector<Bytes>> batches) {
    if (!batches.ok()) return handle_read_failure(batches.status());
    std::ranges::move(*batches, std::back_inserter(unsent_batches_));
    send_persisted_batches();
  });
}

void BackupSource::send_persisted_batches() {
  PersistedLogReply reply{.persisted_lsn = copy_.get_persisted_lsn(),
                          .previous_position = copy_.get_digests().find_position(sent_lsn_)};
  size_t reply_bytes = 0;
  for (const Bytes& batch : unsent_batches_) {
    reply_bytes += batch.size();
    if (reply_bytes > kMaxReplyBytes && !reply.batches.empty()) break;
    const Lsn last_lsn = get_batch_header(batch).get_last_lsn();
    if (last_lsn > reply.persisted_lsn) break;
    reply.batches.emplace_back(batch);
    sent_lsn_ = last_lsn;
  }
  has_request_ = false;
  channel_.send(reply);
  unsent_batches_.erase(unsent_batches_.begin(), unsent_batches_.begin() + reply.batches.size());
}

void BackupSource::handle_read_failure(const Status& failure) {
  copy_.handle_read_failure(failure);
  // kNotFound makes the tool start again, with the repaired checkpoint.
  const bool is_damage = failure.code() == StatusCode::kCorruption;
  refuse_request({is_damage ? StatusCode::kNotFound : failure.code(), failure.message()});
}

void BackupSource::refuse_request(const Status& reason) {
  send_refusal(channel_.get_connection(), reason);
  release_data();
}

void BackupSource::release_data() {
  export_.reset();
  reader_.reset();
  unsent_batches_.clear();
}

}  // namespace minitx

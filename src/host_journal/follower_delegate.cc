#include "host_journal/follower_delegate.h"

#include <algorithm>
#include <utility>

#include "control/message_channel.h"
#include "transport/frame_reader.h"

namespace minitx {

FollowerDelegate::~FollowerDelegate() {
  if (writer_ == nullptr) return;
  writer_->remove_member(*this);
  handle_file_end();
}

bool FollowerDelegate::handle_data(ByteView payload) {
  const TimePoint now = journals_.get_scheduler().get_time();
  if (held_bytes_ == 0) hold_start_time_ = now;
  held_bytes_ += payload.size();
  bool may_hold = held_bytes_ <= journals_.get_options().max_held_bytes &&
                  now - hold_start_time_ <= journals_.get_options().max_hold_time;
  while (!payload.empty()) {
    const std::optional<ByteView> message = take_message(payload);
    may_hold = message && grant_ && handle_primary_message(*message) && may_hold;
  }
  if (!may_hold) held_bytes_ = 0;
  return may_hold;
}

std::optional<ByteView> FollowerDelegate::take_message(ByteView& payload) {
  const auto take_bytes = [&](size_t max_size) {
    const ByteView bytes = payload.substr(0, max_size);
    payload.remove_prefix(bytes.size());
    return bytes;
  };
  const bool is_message_start = missing_bytes_ == 0;
  if (is_message_start) {
    partial_prefix_ += take_bytes(kFrameHeaderBytes - partial_prefix_.size());
    if (partial_prefix_.size() < kFrameHeaderBytes) return std::nullopt;
    missing_bytes_ = load_message_length(partial_prefix_.data());
    partial_prefix_.clear();
  }
  const ByteView bytes = take_bytes(missing_bytes_);
  missing_bytes_ -= bytes.size();
  return is_message_start && missing_bytes_ == 0 ? std::optional(bytes) : std::nullopt;
}

bool FollowerDelegate::handle_primary_message(ByteView message) {
  const std::optional<Append> append = decode_message<Append>(message);
  if (!append || append->lease_duration != Duration::zero()) return false;
  // The primary times the answer to a new count. A batch carries one until the first receipt.
  const bool is_timed =
      std::exchange(received_count_, append->received_count) != append->received_count;
  if (append->kind == AppendKind::kReadRound) {
    grant_->is_receipt_due = true;
    writer_->schedule_progress();
  } else if (append->kind != AppendKind::kBatch || !append_batch(append->data)) {
    return false;
  }
  grant_->receipt.read_round = std::max(grant_->receipt.read_round, append->read_round);
  if (is_timed) return false;
  // Only the follower can acknowledge a batch that is not synced.
  return !append->awaits_receipt || writer_->get_sync_latency() <= append->round_trip_time;
}

bool FollowerDelegate::append_batch(ByteView batch) {
  const StatusOr<BatchHeader> header = verify_batch(batch);
  // The follower's own log must show which ballot the journal continues.
  if (!header.ok() || header->size != batch.size() ||
      get_lsn_ballot(header->previous_lsn) != get_lsn_ballot(header->first_lsn)) {
    return false;
  }
  Grant& grant = *grant_;
  const bool is_consecutive = header->previous_lsn == grant.last_lsn;
  const Lsn start_lsn = is_consecutive ? grant.start_lsn : header->previous_lsn;
  const Position position = writer_->append_entry({grant.log_id, start_lsn}, batch);
  if (position == JournalWriter::kNoPosition) return false;
  grant.start_lsn = start_lsn;
  grant.last_lsn = header->get_last_lsn();
  grant.entries.push_back({position, start_lsn, grant.last_lsn});
  return true;
}

void FollowerDelegate::handle_progress(Position synced_position) {
  if (!grant_) return;
  Grant& grant = *grant_;
  for (; grant.acknowledged_count < grant.entries.size(); ++grant.acknowledged_count) {
    const Entry& entry = grant.entries[grant.acknowledged_count];
    if (entry.position >= synced_position) break;
    grant.receipt.start_lsn = entry.start_lsn;
    grant.receipt.synced_lsn = entry.last_lsn;
    grant.is_receipt_due = true;
  }
  if (!std::exchange(grant.is_receipt_due, false)) return;
  port_.send_to_opener(encode(JournalReceipt::kType, grant.receipt));
}

bool FollowerDelegate::handle_server_message(ByteView message) {
  if (decode_message<JournalRevocation>(message)) return false;
  dispatch_message<JournalRelease, JournalGrant, JournalRequest>(
      message, [this](const auto& decoded) { handle_message(decoded); });
  return true;
}

void FollowerDelegate::handle_message(const JournalRequest& request) {
  if (writer_ != nullptr) return;
  node_id_ = request.node_id;
  writer_ = journals_.find_writer(host_, node_id_, request.data_directory);
  if (writer_ != nullptr) writer_->add_member(*this);
}

void FollowerDelegate::handle_message(const JournalGrant& grant) {
  if (writer_ == nullptr || grant_) return;
  if (writer_->is_ready() && grant.file_name == writer_->get_file_name()) {
    grant_ = Grant{.log_id = grant.log_id};
    return;
  }
  // The grant has crossed the end of its file. The follower has ignored any offer since then.
  send_to_follower(JournalEnd{});
  if (writer_->is_ready()) handle_file_start();
}

void FollowerDelegate::handle_message(const JournalRelease& release) {
  while (grant_ && !grant_->entries.empty() &&
         grant_->entries.front().last_lsn <= release.synced_lsn) {
    grant_->entries.pop_front();
    grant_->acknowledged_count -= grant_->acknowledged_count > 0;
  }
}

JournalWriter::Position FollowerDelegate::get_needed_position() const {
  return grant_ && !grant_->entries.empty() ? grant_->entries.front().position
                                            : JournalWriter::kNoPosition;
}

void FollowerDelegate::handle_file_start() { send_to_follower(JournalOffer{writer_->get_path()}); }

void FollowerDelegate::handle_file_end() {
  if (!grant_) return;
  send_to_follower(JournalEnd{grant_->receipt.synced_lsn});
  grant_.reset();
  held_bytes_ = 0;
  port_.forward_held_data();
}

}  // namespace minitx

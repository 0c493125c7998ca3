#include "host_journal/follower_delegate.h"

#include <algorithm>
#include <utility>

#include "node/state/records.h"
#include "protocol/message_channel.h"
#include "replica/log_digests.h"

namespace minitx {
namespace {

// Returns the digest after `batch`, or nullopt if only the follower may acknowledge it: the
// follower's reports to the managers must reflect each term and failure entry that counts as its.
std::optional<LogDigest> compute_last_digest(ByteView batch, LogDigest digest) {
  bool has_control_record = false;
  std::ignore = visit_records(batch, [&](Lsn lsn, ByteView payload) {
    has_control_record |=
        get_lsn_index(lsn) == 0 || payload.starts_with(static_cast<char>(RecordType::kFailures));
    if (digest != 0) digest = extend_digest(digest, payload);
    return Status();
  });
  return has_control_record ? std::nullopt : std::optional(digest);
}

}  // namespace

void FollowerDelegate::handle_data(ByteView data) {
  const JournalOptions& options = journals_.get_options();
  bool may_hold = grant_ && held_data_.size() + data.size() <= options.max_held_bytes;
  bool has_message = false;
  scanner_.scan_messages(data, [&](ByteView message) {
    has_message = true;
    may_hold = handle_primary_message(message) && may_hold;
  });
  if (!may_hold || !has_message) {
    if (!held_data_.empty() || (grant_ && reported_position_ != writer_->get_synced_position())) {
      forward_held_data();
    }
    return port_.forward_to_server(data);
  }
  if (held_data_.empty()) {
    hold_timer_.start_after(options.max_hold_time, [this] { forward_held_data(); });
  }
  held_data_ += data;
}

void FollowerDelegate::forward_held_data() {
  hold_timer_.cancel();
  port_.forward_to_server(held_data_);
  held_data_.clear();
  reported_position_ = writer_->get_synced_position();
  send_to_follower(JournalProgress{reported_position_, flush_id_});
}

bool FollowerDelegate::handle_primary_message(ByteView message) {
  const std::optional<Append> append = decode_message<Append>(message);
  // The follower closes the connection of a reverted primary, but may be slower than a receipt.
  if ((append && !revert_detector_.check_append(*append)) || !grant_) return false;
  if (append && append->kind == AppendKind::kHeartbeat) return false;
  if (append && append->kind == AppendKind::kReadRound) {
    grant_->receipt.read_round = append->read_round;
    grant_->receipt.round_lsn = append->sent_lsn;
    grant_->is_receipt_due = true;
    writer_->schedule_progress();
    return true;
  }
  if (!append || append->kind != AppendKind::kBatch || !append_batch(*append)) {
    grant_->run.reset();
    return false;
  }
  // Only the follower can acknowledge a batch that is not synced.
  return grant_->run->is_verified && ((!append->awaits_receipt && !append->awaits_submission) ||
                                      writer_->get_sync_latency() <= append->round_trip_time);
}

bool FollowerDelegate::append_batch(const Append& append) {
  const StatusOr<BatchHeader> header = verify_batch(append.data);
  if (!header.ok() || header->size != append.data.size()) return false;
  std::deque<Entry>& entries = grant_->entries;
  // A primary with reverted memory repeats LSNs.
  if (!entries.empty() && header->previous_lsn < entries.back().last_lsn) return false;
  const std::optional<LogDigest> digest = compute_last_digest(append.data, append.previous_digest);
  if (!digest) return false;
  std::optional<Run>& run = grant_->run;
  if (!run || run->last_lsn != header->previous_lsn || run->digest != append.previous_digest) {
    run = Run{.first_lsn = header->first_lsn};
  }
  const Position position = writer_->append_entry({grant_->id, run->is_verified}, append.data);
  if (position == JournalWriter::kNoPosition) return false;
  run->last_lsn = header->get_last_lsn();
  run->digest = *digest;
  entries.push_back({position, run->last_lsn, run->digest, run->is_verified});
  port_.publish_log_end({run->last_lsn, run->digest});
  return true;
}

void FollowerDelegate::handle_progress(Position end_position) {
  if (!grant_) return;
  Grant& grant = *grant_;
  for (; grant.synced_entry_count < grant.entries.size(); ++grant.synced_entry_count) {
    const Entry& entry = grant.entries[grant.synced_entry_count];
    if (entry.position >= end_position) break;
    if (!entry.awaits_receipt) continue;
    grant.receipt.synced_lsn = entry.last_lsn;
    grant.is_receipt_due = true;
  }
  if (!std::exchange(grant.is_receipt_due, false)) return;
  // In this order, a follower that has changed its tag knows each receipt that counts.
  port_.publish_receipt({grant.id, grant.receipt.synced_lsn});
  grant.receipt.ballot_tag = port_.get_server_tag();
  port_.send_to_opener(encode(JournalReceipt::kType, grant.receipt));
}

void FollowerDelegate::handle_server_message(ByteView message) {
  dispatch_message<JournalRelease, JournalFlush, JournalRequest, JournalGrant, JournalRevocation>(
      message, [this](const auto& decoded) { handle_message(decoded); });
}

void FollowerDelegate::handle_message(const JournalRequest& request) {
  if (port_.get_server_tag() == 0) return journals_.report_missing_tag();
  if (writer_ == nullptr) {
    writer_ = journals_.select_writer(host_, request);
    if (writer_ == nullptr) return;
    node_id_ = request.node_id;
    writer_->add_member(*this);
  }
  requested_grant_id_ = request.grant_id;
  awaits_offer_ = true;
  if (writer_->is_ready()) handle_file_start();
}

void FollowerDelegate::handle_file_start() {
  if (!std::exchange(awaits_offer_, false)) return;
  awaits_grant_ = true;
  send_to_follower(writer_->create_offer());
}

void FollowerDelegate::handle_message(const JournalGrant& grant) {
  if (grant_) return;
  // The grant may have crossed the end of its file.
  if (writer_ == nullptr || !writer_->is_ready() || grant.file_id != writer_->get_file_id()) {
    return send_to_follower(JournalEnd{});
  }
  awaits_grant_ = false;
  grant_ = Grant{.id = grant.grant_id};
}

void FollowerDelegate::handle_message(const JournalRelease& release) {
  if (!grant_) return;
  Grant& grant = *grant_;
  while (!grant.entries.empty() && grant.entries.front().last_lsn <= release.synced_lsn) {
    const Entry& entry = grant.entries.front();
    if (grant.run && entry.last_lsn >= grant.run->first_lsn &&
        entry.last_lsn == release.synced_lsn && entry.digest == release.digest) {
      grant.run->is_verified = true;
    }
    grant.entries.pop_front();
    grant.synced_entry_count -= grant.synced_entry_count > 0;
  }
}

void FollowerDelegate::handle_message(const JournalFlush& flush) {
  flush_id_ = flush.flush_id;
  if (grant_) forward_held_data();
}

void FollowerDelegate::handle_message(const JournalRevocation&) {
  if (writer_ == nullptr) return;
  handle_file_end();
  std::exchange(writer_, nullptr)->remove_member(*this);
}

JournalWriter::Position FollowerDelegate::get_required_position() const {
  return grant_ && !grant_->entries.empty() ? grant_->entries.front().position
                                            : JournalWriter::kNoPosition;
}

void FollowerDelegate::handle_file_end() {
  if (std::exchange(awaits_grant_, false)) {
    writer_->retain_entries(requested_grant_id_, node_id_, JournalWriter::kNoPosition);
  }
  if (!grant_) return;
  writer_->retain_entries(grant_->id, node_id_, get_required_position());
  forward_held_data();
  send_to_follower(JournalEnd{});
  grant_.reset();
}

}  // namespace minitx

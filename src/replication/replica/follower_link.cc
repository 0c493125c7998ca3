#include "replica/follower_link.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <limits>

#include "base/safety_rules.h"
#include "protocol/backoff.h"

namespace minitx {
namespace {

constexpr int kMaxReconnectFactor = 8;
constexpr Duration kRouteChangeInterval = 40ms;
constexpr int kIdleHeartbeatsPerFollowerTimeout = 4;
// A request takes at most this long per MiB, even if every copy of it fills new pages. The ordinary
// timeout covers the first kUnannouncedMebibyteCount. See journal/scheduler.md.
constexpr Duration kMaxTimePerMebibyte = 20ms;
constexpr size_t kUnannouncedMebibyteCount = 4;
// From the arrival of a request to its commit.
constexpr Duration kAnnouncementLifetime = 5s;

}  // namespace

FollowerLink::FollowerLink(Context& context, std::string address)
    : context_(context),
      address_(std::move(address)),
      channel_(
          [this](ByteView message) {
            ++session_.received_count;
            session_.silent_heartbeat_count = 0;
            return dispatch_message<AppendReply, Follow, Depose>(
                message, [this](const auto& decoded) { return handle_message(decoded); });
          },
          [this] { reconnect(); }),
      retained_lsn_(context.copy.get_log().get_start_lsn()),
      timer_(context.scheduler) {
  channel_.set_delegate_callback([this](ByteView message) {
    if (const auto receipt = decode_message<JournalReceipt>(message)) handle_receipt(*receipt);
  });
  connect();
}

void FollowerLink::connect() {
  session_.is_relayed_locally = context_.network.should_relay_locally(address_);
  if (session_.is_relayed_locally) {
    channel_.connect_through_proxy(context_.network, address_);
  } else {
    channel_.connect(context_.network, address_);
  }
  channel_.get_connection().exempt_from_memory_limit();
  Hello hello = context_.hello;
  hello.sender_id = compute_primary_id(static_cast<Ballot>(hello.sender_id), address_);
  channel_.send(hello);
  channel_.send(Lead{context_.primary_address, context_.copy.get_log().get_ballot_ends(),
                     context_.copy.get_terms()});
}

void FollowerLink::reconnect() {
  if (session_.phase != Phase::kConnecting) spdlog::warn("follower lost: address={}", address_);
  channel_.close();
  session_ = {};
  progress_ = {};
  const Duration interval = context_.options.reconnect_interval;
  timer_.start_after(
      draw_backoff(context_.scheduler, interval, retry_count_++, interval * kMaxReconnectFactor),
      [this] { connect(); });
}

bool FollowerLink::should_change_route() const {
  return progress_.is_voter && has_sent_whole_log() &&
         session_.is_relayed_locally != context_.network.should_relay_locally(address_) &&
         context_.scheduler.get_time() >= context_.next_route_change_time &&
         context_.observer.has_majority_without(*this, 0);
}

bool FollowerLink::is_idle() const {
  return session_.silent_heartbeat_count == 0 && progress_.is_voter && progress_.is_disk_healthy &&
         context_.copy.is_disk_healthy() && progress_.read_round == context_.read_round &&
         progress_.synced_lsn == context_.copy.get_log().get_sealed_lsn() &&
         session_.sent_persisted_lsn == context_.copy.get_persisted_lsn() &&
         session_.sent_retained_lsn == context_.observer.get_retained_lsn();
}

void FollowerLink::send_heartbeat() {
  if (!channel_.is_open()) return;
  if (should_change_route()) {
    context_.next_route_change_time = context_.scheduler.get_time() + kRouteChangeInterval;
    channel_.close();
    session_ = {};
    progress_ = {};
    return connect();
  }
  if (session_.is_primary_monitored && is_idle() &&
      ++session_.skipped_heartbeat_count * context_.options.heartbeat_interval <
          context_.options.follower_timeout / kIdleHeartbeatsPerFollowerTimeout) {
    return;
  }
  // Counting heartbeats, not time, ignores a pause of this process.
  if (++session_.silent_heartbeat_count * context_.options.heartbeat_interval >
      context_.options.follower_timeout) {
    return reconnect();
  }
  // Heartbeats also keep the connection while the follower truncates or erases its log.
  send_append(AppendKind::kHeartbeat, {});
}

void FollowerLink::send_read_round() {
  // The heartbeats carry the round to a follower that is behind or silent.
  if (progress_.is_voter && is_responsive()) send_append(AppendKind::kReadRound, {});
}

void FollowerLink::release_exiting_follower(Lsn replicated_lsn) {
  const Lsn persisted_lsn = context_.copy.get_persisted_lsn();
  if (!session_.is_exiting ||
      (persisted_lsn < session_.sent_lsn &&
       (progress_.received_lsn < session_.sent_lsn || persisted_lsn < replicated_lsn))) {
    return;
  }
  timer_.defer([this] {
    reconnect();
    context_.observer.handle_follower_progress();
  });
}

void FollowerLink::request_submission(Lsn lsn) {
  if (progress_.is_voter && is_responsive() && context_.observer.is_submission_awaited() &&
      std::max(progress_.submitted_lsn, session_.awaited_lsn) < std::min(lsn, session_.sent_lsn)) {
    send_append(AppendKind::kHeartbeat, {});
  }
}

void FollowerLink::announce_request(size_t message_bytes) {
  const size_t mebibyte_count = message_bytes >> 20;
  if (mebibyte_count <= kUnannouncedMebibyteCount) return;
  const Duration timeout = kMaxTimePerMebibyte * (mebibyte_count - kUnannouncedMebibyteCount);
  const Duration old_timeout = get_extra_timeout();
  if (timeout < old_timeout) return;
  extra_timeout_ = timeout;
  extra_timeout_end_time_ = context_.scheduler.get_time() + kAnnouncementLifetime;
  if (timeout == old_timeout) return;
  // The clock advances within a pass, so only a deferred task can start a timer for the next one.
  // The reply to that timer's heartbeat resumes the waiting requests.
  announcement_timer_.defer([this] {
    announcement_timer_.start_after(kNextPassDelay,
                                    [this] { send_append(AppendKind::kHeartbeat, {}); });
  });
  send_append(AppendKind::kHeartbeat, {});
}

Duration FollowerLink::get_extra_timeout() const {
  return context_.scheduler.get_time() < extra_timeout_end_time_ ? extra_timeout_
                                                                 : Duration::zero();
}

bool FollowerLink::handle_message(const Depose& depose) {
  context_.observer.handle_higher_ballot(depose.ballot);
  return false;
}

bool FollowerLink::can_continue_log(const LogPosition& position) const {
  LocalCopy& copy = context_.copy;
  return position.lsn >= copy.get_log().get_start_lsn() &&
         (position.lsn >= copy.get_storage().get_checkpoint_lsn() || position.digest == 0 ||
          copy.get_digests().find_position(position.lsn).digest != 0);
}

bool FollowerLink::handle_message(const Follow& follow) {
  if (session_.phase > Phase::kAwaitingFollow ||
      !context_.observer.accept_generation(address_, follow.generation)) {
    return false;
  }
  const LogPosition& last = follow.last_position;
  session_.is_forked =
      context_.copy.get_digests().contradicts(last) &&
      is_author(context_.copy.get_failure_log(), context_.hello.node_id, address_, last.lsn);
  ForkDetector& detector = context_.copy.get_fork_detector();
  if (!detector.check_position(follow.persisted_position) ||
      (!session_.is_forked && !detector.check_position(last))) {
    context_.observer.handle_log_conflict();
    return false;
  }
  if (last.lsn > context_.copy.get_log().get_sealed_lsn()) return false;
  retry_count_ = 0;
  session_.incarnation = follow.incarnation;
  session_.is_log_full = follow.is_log_full;
  session_.has_connected_as_voter = follow.is_voter && !session_.is_forked;
  // Follow is the only answer to the last piece of a copy.
  session_.window = {};
  session_.sent_piece_count = 0;
  if (!follow.needs_copy && !session_.is_forked && can_continue_log(last)) {
    begin_log(last.lsn);
  } else {
    begin_copy();
  }
  return true;
}

void FollowerLink::begin_copy() {
  if (context_.copy.get_storage().is_repairing() || context_.copy.has_lost_chunk()) {
    // Without this follower, no majority may exist that persists the log.
    context_.copy.get_storage().expedite_repair();
    session_.phase = Phase::kAwaitingRepair;
    return timer_.start_after(context_.options.reconnect_interval, [this] { begin_copy(); });
  }
  session_.phase = Phase::kCopying;
  session_.follows_copy = true;
  session_.checkpoint = context_.copy.get_storage().export_checkpoint();
  // Keeps the log after the checkpoint until begin_log.
  session_.reader =
      std::make_unique<LogReader>(context_.copy.get_log(), session_.checkpoint->get_lsn());
  spdlog::info("copying the checkpoint to a follower: address={} total_bytes={}", address_,
               session_.checkpoint->get_total_bytes());
  channel_.send(BeginCopy{session_.checkpoint->get_total_bytes(), session_.is_forked});
  read_next();
}

void FollowerLink::update_discard_check(bool lacks_space) {
  std::unique_ptr<DiscardCheck>& check = session_.discard_check;
  if (!lacks_space || !context_.observer.has_majority_without(*this, 0)) return check.reset();
  if (!check)
    check = std::make_unique<DiscardCheck>(context_.options, context_.scheduler, context_.copy);
  if (check->is_checkpoint_verified() &&
      context_.observer.has_majority_without(*this, check->get_lsn())) {
    channel_.send(DiscardOldData{});
    check.reset();
  }
}

void FollowerLink::begin_log(Lsn last_lsn) {
  Log& log = context_.copy.get_log();
  session_.rejoin_lsn = log.get_sealed_lsn();
  session_.sent_lsn = last_lsn;
  session_.reader.reset();
  session_.phase = last_lsn == log.get_sealed_lsn() ? Phase::kStreaming : Phase::kReading;
  // With the current read round, the first acknowledgment confirms the waiting reads.
  send_append(AppendKind::kHeartbeat, {});
  channel_.send(BeginLog{session_.rejoin_lsn});
  read_next();
}

bool FollowerLink::handle_message(const AppendReply& acknowledgment) {
  const TimePoint now = context_.scheduler.get_time();
  if (acknowledgment.append_send_time > now || acknowledgment.received_lsn > session_.sent_lsn ||
      std::max(acknowledgment.submitted_lsn, acknowledgment.synced_lsn) >
          acknowledgment.received_lsn) {
    return false;
  }
  // Also of a follower that is catching up: it can finish that from the next primary.
  progress_.is_disk_healthy = acknowledgment.is_disk_healthy;
  session_.is_log_full = acknowledgment.is_log_full;
  session_.is_primary_monitored = acknowledgment.is_primary_monitored;
  session_.incarnation = acknowledgment.incarnation;
  session_.is_exiting = acknowledgment.is_exiting;
  update_reader_retention();
  update_discard_check(acknowledgment.lacks_space_for_copy);
  if (session_.phase < Phase::kReading) {
    session_.window.release_bytes(acknowledgment.written_piece_count);
    read_next();
    return true;
  }
  session_.window.release_bytes(acknowledgment.synced_lsn);
  retained_lsn_ = acknowledgment.synced_lsn;
  max_synced_lsn_ = std::max(max_synced_lsn_, acknowledgment.synced_lsn);
  read_next();
  if (!acknowledgment.is_voter) return true;

  progress_ = {acknowledgment.received_lsn,
               std::max(acknowledgment.submitted_lsn, acknowledgment.synced_lsn),
               acknowledgment.synced_lsn,
               acknowledgment.read_round,
               true,
               acknowledgment.is_disk_healthy,
               acknowledgment.latest_sync_latency};
  if (acknowledgment.append_send_time > now - context_.options.primary_timeout) {
    const Duration elapsed = now - acknowledgment.append_send_time;
    round_trip_time_.add_sample(elapsed - std::clamp(acknowledgment.hold_time, {}, elapsed));
  }
  if (session_.receipt) apply_receipt();
  context_.observer.handle_follower_progress();
  return true;
}

// A receipt is no answer of the follower: it neither opens the window nor keeps the connection.
void FollowerLink::handle_receipt(const JournalReceipt& receipt) {
  if (std::max(receipt.synced_lsn, receipt.round_lsn) > session_.sent_lsn) return reconnect();
  // The follower has died, or has lost this primary since its last answer. A seal also changes the
  // tag, so a test that disables the seal must disable this check too.
  if (receipt.ballot_tag !=
          make_ballot_tag(session_.incarnation, static_cast<Ballot>(context_.hello.sender_id)) &&
      is_rule_enabled(SafetyRule::kJournalReceiptTag) &&
      is_rule_enabled(SafetyRule::kJournalSeal)) {
    return;
  }
  session_.receipt = receipt;
  if (!progress_.is_voter) return;
  apply_receipt();
  context_.observer.handle_follower_progress();
}

void FollowerLink::apply_receipt() {
  progress_.synced_lsn = std::max(progress_.synced_lsn, session_.receipt->synced_lsn);
  max_synced_lsn_ = std::max(max_synced_lsn_, progress_.synced_lsn);
  progress_.received_lsn = std::max(progress_.received_lsn, progress_.synced_lsn);
  progress_.submitted_lsn = std::max(progress_.submitted_lsn, progress_.synced_lsn);
  progress_.read_round = std::max(progress_.read_round, session_.receipt->read_round);
}

void FollowerLink::handle_sealed_batch(ByteView batch) {
  if (session_.phase == Phase::kStreaming) {
    session_.follows_copy = false;
    if (!is_window_full()) return send_batch(batch);
    // The next acknowledgment resumes from the log.
    session_.phase = Phase::kReading;
  }
}

Lsn FollowerLink::get_retained_lsn() const {
  const bool needs_copy = retained_lsn_ < context_.copy.get_log().get_start_lsn();
  return needs_copy ? std::numeric_limits<Lsn>::max() : retained_lsn_;
}

// Only a copy in progress justifies more log than get_retained_lsn keeps.
void FollowerLink::update_reader_retention() {
  if (session_.reader) {
    session_.reader->set_retaining(session_.follows_copy && progress_.is_disk_healthy);
  }
}

bool FollowerLink::is_window_full() const {
  if (session_.is_exiting) return true;
  // A follower first completes its checkpoint, unless that needs more records to be persisted.
  if (session_.is_log_full && is_sending_log() &&
      (session_.sent_lsn <= context_.copy.get_persisted_lsn() ||
       (progress_.is_voter && session_.sent_lsn >= session_.rejoin_lsn))) {
    return true;
  }
  return session_.window.get_byte_count() >= context_.options.follower_window_bytes;
}

bool FollowerLink::is_read_stalled() const {
  return session_.read_start_time && context_.scheduler.get_time() - *session_.read_start_time >=
                                         context_.options.disk_stall_timeout;
}

void FollowerLink::read_next() {
  if (session_.phase != Phase::kCopying && session_.phase != Phase::kReading) return;
  if (session_.read_start_time || is_window_full()) return;
  if (context_.scheduler.get_time() < session_.next_read_time) {
    return timer_.start_at(session_.next_read_time, [this] { read_next(); });
  }
  session_.read_start_time = context_.scheduler.get_time();
  if (session_.phase == Phase::kCopying) {
    return session_.checkpoint->read_piece(
        [this](const StatusOr<Bytes>& piece) { handle_piece(piece); });
  }
  if (!session_.reader) {
    session_.reader = std::make_unique<LogReader>(context_.copy.get_log(), session_.sent_lsn);
    update_reader_retention();
  }
  session_.reader->read_batches(
      [this](const StatusOr<std::vector<Bytes>>& batches) { handle_batches(batches); });
}

void FollowerLink::handle_piece(const StatusOr<Bytes>& piece) {
  if (!piece.ok()) return handle_read_failure(piece.status());
  session_.read_start_time.reset();
  send_append(AppendKind::kCheckpointPiece, *piece);
  session_.window.add_bytes(++session_.sent_piece_count, piece->size());
  limit_rate(piece->size());
  if (!session_.checkpoint->is_finished()) return read_next();
  session_.checkpoint.reset();
  session_.phase = Phase::kAwaitingFollow;
}

void FollowerLink::handle_batches(const StatusOr<std::vector<Bytes>>& batches) {
  if (!batches.ok()) return handle_read_failure(batches.status());
  session_.read_start_time.reset();
  for (const Bytes& batch : *batches) {
    // A limit on the newer log could keep the follower behind for good.
    if (!progress_.is_voter && session_.sent_lsn < session_.rejoin_lsn) limit_rate(batch.size());
    send_batch(batch);
  }
  if (session_.sent_lsn < context_.copy.get_log().get_sealed_lsn()) return read_next();
  session_.reader.reset();
  session_.phase = Phase::kStreaming;
}

void FollowerLink::handle_read_failure(const Status& failure) {
  context_.copy.handle_read_failure(failure);
  reconnect();
}

void FollowerLink::limit_rate(size_t byte_count) {
  const auto duration = std::chrono::duration<double>(static_cast<double>(byte_count) /
                                                      context_.options.catch_up_bytes_per_second);
  // The read itself counts toward the interval.
  session_.next_read_time =
      std::max(session_.next_read_time + std::chrono::duration_cast<Duration>(duration),
               context_.scheduler.get_time());
}

void FollowerLink::send_batch(ByteView batch) {
  const LogDigest previous_digest =
      context_.copy.get_digests().find_position(session_.sent_lsn).digest;
  session_.sent_lsn = get_batch_header(batch).get_last_lsn();
  max_sent_lsn_ = std::max(max_sent_lsn_, session_.sent_lsn);
  session_.window.add_bytes(session_.sent_lsn, batch.size());
  send_append(AppendKind::kBatch, batch, previous_digest);
}

void FollowerLink::send_append(AppendKind kind, ByteView data, LogDigest previous_digest) {
  // The follower times the Append with a new count, so that must be one that no proxy holds.
  if (!session_.receipt || kind == AppendKind::kHeartbeat) {
    session_.sent_received_count = session_.received_count;
    session_.skipped_heartbeat_count = 0;
  }
  Append append{.awaits_receipt = context_.observer.is_receipt_awaited(),
                .awaits_submission = context_.observer.is_submission_awaited(),
                .send_time = context_.scheduler.get_time(),
                .extra_timeout = get_extra_timeout(),
                .received_count = session_.sent_received_count,
                .read_round = context_.read_round,
                .round_trip_time = round_trip_time_.get_value(),
                .persisted_lsn = context_.copy.get_persisted_lsn(),
                .retained_lsn = context_.observer.get_retained_lsn(),
                .requests_hand_over = context_.requests_hand_over,
                .previous_digest = previous_digest,
                .sent_lsn = kind == AppendKind::kReadRound ? session_.sent_lsn : 0};
  if (append.awaits_submission && kind != AppendKind::kReadRound)
    session_.awaited_lsn = session_.sent_lsn;
  session_.sent_persisted_lsn = append.persisted_lsn;
  session_.sent_retained_lsn = append.retained_lsn;
  do {
    append.data = data.substr(0, context_.options.max_fragment_bytes);
    data.remove_prefix(append.data.size());
    append.kind = data.empty() ? kind : AppendKind::kFragment;
    append.sequence_number = ++session_.append_count;
    channel_.send(append);
    kind = AppendKind::kLastFragment;
    ++context_.sent_append_count;
  } while (!data.empty());
}

}  // namespace minitx

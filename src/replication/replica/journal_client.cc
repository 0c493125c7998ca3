#include "replica/journal_client.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "base/errors.h"
#include "base/safety_rules.h"
#include "protocol/backoff.h"

namespace minitx {
namespace {

// A link fails once if the proxy has just replaced the file, and always on another file system.
constexpr Duration kMinLinkRetryDelay = 200ms;
constexpr Duration kMaxLinkRetryDelay = 600s;
constexpr Duration kRecoveryRetryDelay = 100ms;

template <typename Message>
void send_to_proxy(MessageChannel& channel, const Message& message) {
  channel.get_connection().send_to_delegate(encode(Message::kType, message));
}

}  // namespace

JournalClient::JournalClient(Scheduler& scheduler, Network& network, LocalCopy& copy,
                             MessageChannel& channel, Task on_revoked)
    : scheduler_(scheduler),
      network_(network),
      copy_(copy),
      channel_(channel),
      on_revoked_(std::move(on_revoked)),
      revoked_channel_([this](ByteView message) { return append_late_batch(message); },
                       [this] { recover_batches(); }) {
  for (MessageChannel* source : {&channel_, &revoked_channel_}) {
    source->set_delegate_callback([this](ByteView message) {
      dispatch_message<JournalProgress, JournalOffer, JournalEnd>(
          message, [this](const auto& decoded) { handle_message(decoded); });
    });
  }
}

bool JournalClient::report_progress() {
  if (state_ == State::kIdle && get_link().may_attach() &&
      scheduler_.get_time() >= next_request_time_) {
    state_ = State::kRequested;
    grant_id_ = scheduler_.generate_random();
    const Storage& storage = copy_.get_storage();
    send_to_proxy(channel_, JournalRequest{storage.get_metadata().node_id, storage.get_directory(),
                                           grant_id_});
  }
  const Lsn synced_lsn = copy_.get_log().get_synced_lsn();
  if (!is_granted() || std::exchange(released_lsn_, synced_lsn) == synced_lsn) return true;
  if (get_link().is_removed()) return false;
  send_to_proxy(channel_,
                JournalRelease{synced_lsn, copy_.get_digests().find_position(synced_lsn).digest});
  return true;
}

void JournalClient::handle_message(const JournalOffer& offer) {
  if (state_ != State::kRequested || offer.file_id == 0) return;
  state_ = State::kLinking;
  get_link().attach(offer.path,
                    {offer.file_id, offer.ring_bytes, offer.synced_position, grant_id_,
                     copy_.get_log().get_log_id()},
                    [this](const Status& status) { send_grant(status); });
}

void JournalClient::send_grant(const Status& link_status) {
  // No other link starts while this one is in progress, so any other state means a new session.
  if (state_ != State::kLinking) {
    return link_status.ok() ? get_link().release(0, [this] { send_retirement(); })
                            : send_retirement();
  }
  if (!link_status.ok()) {
    spdlog::log(link_failure_count_ == 0 ? spdlog::level::info : spdlog::level::debug,
                "the follower syncs each batch itself: {}", link_status.message());
    state_ = State::kIdle;
    next_request_time_ =
        scheduler_.get_time() +
        draw_backoff(scheduler_, kMinLinkRetryDelay, link_failure_count_++, kMaxLinkRetryDelay);
    send_to_proxy(channel_, JournalRevocation{});
    return send_retirement();
  }
  state_ = State::kGranted;
  link_failure_count_ = 0;
  const JournalReference& reference = get_link().get_reference();
  send_to_proxy(channel_, JournalGrant{reference.file_id, reference.grant_id});
}

void JournalClient::run_when_complete(Task task) {
  if (state_ < State::kGranted || !is_rule_enabled(SafetyRule::kJournalWitness)) return task();
  waiting_tasks_.emplace_back(++flush_id_, std::move(task));
  if (is_granted()) send_to_proxy(channel_, JournalFlush{flush_id_});
}

void JournalClient::run_waiting_tasks(uint64_t flush_id) {
  while (!waiting_tasks_.empty() && waiting_tasks_.front().first <= flush_id) {
    Task task = std::move(waiting_tasks_.front().second);
    waiting_tasks_.pop_front();
    task();
  }
}

void JournalClient::handle_message(const JournalProgress& progress) {
  if (state_ < State::kGranted) return;
  get_link().set_synced_position(progress.synced_position);
  run_waiting_tasks(progress.flush_id);
}

void JournalClient::handle_message(const JournalEnd&) {
  if (state_ < State::kGranted) return;
  revoked_channel_.close();
  release_link();
  finish_grant();
}

void JournalClient::end_session() {
  if (is_granted() && !is_rule_enabled(SafetyRule::kJournalRevocation)) {
    handle_message(JournalEnd{});
  }
  if (!is_granted()) {
    const bool may_have_offer = state_ == State::kRequested;
    if (!is_revoking()) state_ = State::kIdle;
    channel_.close();
    if (may_have_offer) send_retirement();
    return;
  }
  state_ = State::kRevoking;
  if (!channel_.is_open()) return recover_batches();
  revoked_channel_.adopt(channel_.release());
  send_to_proxy(revoked_channel_, JournalRevocation{});
}

bool JournalClient::append_late_batch(ByteView message) {
  const std::optional<Append> append = decode_message<Append>(message);
  // A batch that fails here does not continue the log, so it has had no receipt.
  if (append && append->kind == AppendKind::kBatch && copy_.is_loaded()) {
    std::ignore = copy_.append_batch(append->data, append->previous_digest);
  }
  return true;
}

// The stream has closed without a JournalEnd, so the proxy may be paused with the grant.
void JournalClient::recover_batches() {
  get_link().recover([this](Status status) {
    // A file system that copies on write needs space even for the truncation that seals the file.
    if (status.code() == StatusCode::kResourceExhausted) {
      return recovery_timer_.start_after(kRecoveryRetryDelay, [this] { recover_batches(); });
    }
    if (status.ok() && copy_.is_loaded()) status = append_recovered_batches();
    status.ok() ? release_link() : copy_.handle_journal_failure(status);
    finish_grant();
  });
}

Status JournalClient::append_recovered_batches() {
  MINITX_ASSIGN_OR_RETURN(const Bytes batches,
                          get_link().take_batches(copy_.get_log().get_last_lsn()));
  MINITX_RETURN_IF_ERROR(visit_batches(batches, [this](ByteView batch) {
    return copy_.append_batch(batch, /*previous_digest=*/0);
  }));
  // Damage to the last frames looks like a torn write, but a voter must forget nothing.
  const Lsn acknowledged_lsn = network_.find_acknowledged_lsn(grant_id_);
  if (copy_.get_log().get_last_lsn() >= acknowledged_lsn ||
      !is_rule_enabled(SafetyRule::kJournalDamage)) {
    return {};
  }
  return make_error(StatusCode::kCorruption,
                    "the host journal lacks acknowledged records: directory={} last_lsn={:#x} "
                    "acknowledged_lsn={:#x}",
                    copy_.get_storage().get_directory(), copy_.get_log().get_last_lsn(),
                    acknowledged_lsn);
}

// The link of a copy that is not loaded stays until its log is opened again or replaced.
void JournalClient::release_link() {
  if (!copy_.is_loaded()) return;
  copy_.flush_log();
  get_link().release(copy_.get_log().get_last_lsn(), [this] { send_retirement(); });
}

void JournalClient::send_retirement() {
  network_.send_to_delegate_factories(
      encode(JournalRetirement::kType, JournalRetirement{grant_id_}));
}

void JournalClient::finish_grant() {
  const bool was_revoking = std::exchange(state_, State::kIdle) == State::kRevoking;
  run_waiting_tasks(flush_id_);
  if (was_revoking) on_revoked_();
}

}  // namespace minitx

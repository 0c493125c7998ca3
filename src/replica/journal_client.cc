#include "replica/journal_client.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "base/safety_rules.h"
#include "replica/replication_messages.h"

namespace minitx {

JournalClient::JournalClient(Scheduler& scheduler, LocalCopy& copy, MessageChannel& channel,
                             Task on_revoked)
    : copy_(copy),
      channel_(channel),
      on_revoked_(std::move(on_revoked)),
      revoked_channel_(
          [this](ByteView message) {
            append_late_batch(message);
            return true;
          },
          [this] { finish_revocation(); }),
      timer_(scheduler) {
  revoked_channel_.set_proxy_callback([this](ByteView message) { handle_proxy_message(message); });
}

void JournalClient::report_progress() {
  if (!std::exchange(has_requested_, true)) {
    send_to_proxy(channel_.get_connection(),
                  JournalRequest{copy_.get_node_id(), copy_.get_directory()});
  }
  const Lsn synced_lsn = copy_.get_log().get_synced_lsn();
  if (is_granted_ && std::exchange(released_lsn_, synced_lsn) != synced_lsn) {
    send_to_proxy(channel_.get_connection(), JournalRelease{synced_lsn});
  }
}

void JournalClient::handle_proxy_message(ByteView message) {
  dispatch_message<JournalOffer, JournalEnd>(
      message, [this](const auto& decoded) { handle_message(decoded); });
}

void JournalClient::handle_message(const JournalOffer& offer) {
  if (!has_requested_ || is_granted_) return;
  copy_.release_journal_links(end_lsn_);
  copy_.add_journal_link(offer.path, [this](StatusOr<std::string> name) {
    if (!name.ok()) {
      spdlog::info("the follower syncs each batch itself: {}", name.status().message());
      return copy_.release_journal_links(end_lsn_);
    }
    is_granted_ = true;
    send_to_proxy(channel_.get_connection(),
                  JournalGrant{*std::move(name), copy_.get_log().get_log_id()});
  });
}

void JournalClient::handle_message(const JournalEnd& end) {
  if (!std::exchange(is_granted_, false)) return;
  end_lsn_ = std::max(end_lsn_, end.last_lsn);
  copy_.release_journal_links(end_lsn_);
}

void JournalClient::end_session() {
  if (!std::exchange(has_requested_, false)) return channel_.close();
  if (!is_granted_) copy_.release_journal_links(end_lsn_);
  const bool is_complete =
      !is_granted_ && (!copy_.is_loaded() || copy_.get_log().get_last_lsn() >= end_lsn_);
  if (is_complete || !is_rule_enabled(SafetyRule::kJournalRevocation)) {
    is_granted_ = false;
    end_lsn_ = 0;
    return channel_.close();
  }
  is_revoking_ = true;
  if (!channel_.is_open()) return timer_.defer([this] { finish_revocation(); });
  revoked_channel_.adopt(channel_.release());
  send_to_proxy(revoked_channel_.get_connection(), JournalRevocation{});
}

void JournalClient::append_late_batch(ByteView message) {
  const auto append = decode_message<Append>(message);
  // A batch that fails here does not continue the log, so no receipt for it has counted.
  if (append && append->kind == AppendKind::kBatch && copy_.is_loaded()) {
    std::ignore = copy_.append_batch(append->data);
  }
}

void JournalClient::finish_revocation() {
  if (copy_.is_loaded()) {
    // The proxy has failed, or the stream has lost its last bytes.
    if (is_granted_ || copy_.get_log().get_last_lsn() < end_lsn_) {
      if (const Status status = copy_.recover_journals(); !status.ok()) {
        copy_.handle_read_failure(status);
        return timer_.start_after(copy_.get_retry_delay(), [this] { finish_revocation(); });
      }
    }
    copy_.flush_log();
  }
  copy_.release_journal_links();
  is_granted_ = is_revoking_ = false;
  end_lsn_ = 0;
  on_revoked_();
}

}  // namespace minitx

#include "coordinator/ballot_checker.h"

#include <algorithm>
#include <utility>

namespace minitx {
namespace {

// Once replies have waited this long without any confirmation, the primary confirms those reads.
constexpr Duration kHoldTimeout = 50ms;
constexpr Duration kRetryDelay = 1s;

}  // namespace

void BallotChecker::set_voters(VoterSet voters) {
  voters_ = std::move(voters);
  is_confirmed_ = false;
  checked_set_id_ = 0;
  retry_time_ = TimePoint::min();
}

uint64_t BallotChecker::start_check(uint64_t sequence, Connection& connection) {
  if (std::exchange(skips_next_check_, false)) return 0;
  if (!is_confirmed_) {
    if (voters_.id != 0 && pending_reads_.empty() && scheduler_.get_time() >= retry_time_) {
      open_check(connection);
    }
    return 0;
  }
  pending_reads_.push_back({sequence, nullptr});
  check_->request_confirmation(sequence);
  return checked_set_id_;
}

void BallotChecker::open_check(Connection& connection) {
  retry_time_ = scheduler_.get_time() + kRetryDelay;
  checked_set_id_ = voters_.id;
  check_ = connection.open_quorum_check(voters_.quorum, *this);
}

bool BallotChecker::hold_reply(Reply& reply) {
  const uint64_t sequence = reply.attempt_id.sequence;
  const auto read = std::ranges::lower_bound(pending_reads_, sequence, {}, &PendingRead::sequence);
  if (read == pending_reads_.end() || read->sequence != sequence)
    return reject_outdated_reply(reply);
  held_reply_count_ += read->reply == nullptr;
  read->reply = std::make_unique<Reply>(std::move(reply));
  if (!hold_timer_.is_pending()) {
    hold_timer_.start_after(kHoldTimeout, [this] { handle_check_failure(); });
  }
  return true;
}

// The cause is nearly always a batch that has overtaken the reply, so the check stays open.
bool BallotChecker::reject_outdated_reply(const Reply& reply) {
  if (!reply.needs_client_check || log_end_.lsn <= reply.persisted_lsn ||
      std::ranges::count(reply.batch_digests, log_end_.digest) != 0) {
    return false;
  }
  skips_next_check_ = true;
  observer_.handle_unconfirmed_read(reply.attempt_id.sequence);
  return true;
}

void BallotChecker::handle_confirmation(uint64_t sequence, LogEnd log_end) {
  log_end_ = log_end;
  is_confirmed_ = checked_set_id_ != 0;
  while (!pending_reads_.empty() && pending_reads_.front().sequence <= sequence) {
    const std::unique_ptr<Reply> reply = std::move(pending_reads_.front().reply);
    pending_reads_.pop_front();
    if (reply == nullptr) continue;
    if (--held_reply_count_ == 0) {
      hold_timer_.cancel();
    } else {
      hold_timer_.start_after(kHoldTimeout, [this] { handle_check_failure(); });
    }
    if (!reject_outdated_reply(*reply)) observer_.handle_confirmed_reply(node_id_, *reply);
  }
}

void BallotChecker::handle_check_failure() {
  check_.reset();
  is_confirmed_ = false;
  retry_time_ = scheduler_.get_time() + kRetryDelay;
  hold_timer_.cancel();
  held_reply_count_ = 0;
  for (const PendingRead& read : std::exchange(pending_reads_, {})) {
    observer_.handle_unconfirmed_read(read.sequence);
  }
}

}  // namespace minitx

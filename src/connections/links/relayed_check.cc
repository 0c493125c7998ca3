#include "links/relayed_check.h"

#include <algorithm>
#include <utility>

#include "base/safety_rules.h"

namespace minitx {
namespace {

// Far above the reads of one round trip, so only a silent host or a flood of requests reaches it.
constexpr size_t kMaxWaiterCount = size_t{1} << 16;

std::optional<LogEnd> find_log_end(const std::vector<TagAnswer>& answers, BallotTag tag) {
  const auto answer = std::ranges::find(answers, tag, &TagAnswer::tag);
  return answer == answers.end() ? std::nullopt : std::optional(answer->log_end);
}

}  // namespace

void RelayedCheck::add_voter(BallotTag tag, std::shared_ptr<TagQuery> query) {
  const auto position = query ? voters_.end() : voters_.begin();
  voters_.insert(position, {tag, 0, std::move(query)});
}

void RelayedCheck::start_check(const std::shared_ptr<RelayedCheck>& check) {
  check->self_ = check;
  check->query_voters({});
}

bool RelayedCheck::handle_data(ByteView payload) {
  const std::optional<uint64_t> sequence = decode<uint64_t>(payload);
  if (sequence) query_voters({*sequence, get_link()->get_data_frame_count(companion_id_)});
  return sequence.has_value();
}

void RelayedCheck::query_voters(const Request& request) {
  // record_answer may end the stream.
  const std::shared_ptr<RelayedCheck> self = self_;
  for (size_t index = 0; index < voters_.size() && request.sequence >= end_sequence_; ++index) {
    const VoterState& voter = voters_[index];
    if (voter.end_sequence > 0 && !is_rule_enabled(SafetyRule::kFreshBallotTags)) {
      record_answer(index, request, LogEnd());
    } else if (voter.tag == 0 || voter.query == nullptr) {
      record_answer(index, request,
                    voter.tag == 0 ? std::nullopt : local_tags_.find_log_end(voter.tag));
    } else if (!voter.query->add_waiter(voter.tag, self, index, request)) {
      record_answer(index, request, std::nullopt);
    }
  }
}

void RelayedCheck::record_answer(size_t voter_index, const Request& request,
                                 std::optional<LogEnd> log_end) {
  Link* link = get_link();
  if (link == nullptr) return;
  const auto has_quorum = [this](auto predicate) {
    return std::ranges::count_if(voters_, predicate) >= required_count_;
  };
  if (!log_end) {
    voters_[voter_index].tag = 0;
    if (has_quorum([](const VoterState& voter) { return voter.tag != 0; })) return;
    link->close_stream(*this, {StatusCode::kUnavailable, "too few voters have their ballot tag"});
    return self_.reset();
  }
  log_end_ = select_later_end(log_end_, *log_end);
  voters_[voter_index].end_sequence = request.sequence + 1;
  if (request.sequence < end_sequence_ ||
      !has_quorum([&](const VoterState& voter) { return voter.end_sequence > request.sequence; })) {
    return;
  }
  end_sequence_ = request.sequence + 1;
  if (request.data_frame_count &&
      request.data_frame_count == link->get_data_frame_count(companion_id_)) {
    link->send_confirmation_with_next_frame(*this, {request.sequence, log_end_});
  } else {
    link->send_confirmation(*this, {request.sequence, log_end_});
  }
}

bool TagQuery::add_waiter(BallotTag tag, const std::shared_ptr<RelayedCheck>& check,
                          size_t voter_index, const RelayedCheck::Request& request) {
  if (link_ == nullptr || waiters_.size() >= kMaxWaiterCount) return false;
  if (std::ranges::find(unsent_tags_, tag) == unsent_tags_.end()) {
    if (unsent_tags_.size() == kMaxRequestedTagCount) send_request();
    if (!request_timer_.is_pending()) request_timer_.defer([this] { send_request(); });
    unsent_tags_.push_back(tag);
  }
  waiters_.push_back({request_count_, tag, check, voter_index, request});
  return true;
}

void TagQuery::send_request() {
  ++request_count_;
  link_->send_tag_request(unsent_tags_);
  unsent_tags_.clear();
}

bool TagQuery::handle_reply(ByteView payload) {
  if (reply_count_ == request_count_ || !decode_into(payload, answers_)) return false;
  for (; !waiters_.empty() && waiters_.front().request_index == reply_count_;
       waiters_.pop_front()) {
    const Waiter& waiter = waiters_.front();
    waiter.check->record_answer(waiter.voter_index, waiter.request,
                                find_log_end(answers_, waiter.tag));
  }
  ++reply_count_;
  return true;
}

void TagQuery::detach_link() {
  link_ = nullptr;
  request_timer_.cancel();
  for (const Waiter& waiter : std::exchange(waiters_, {})) {
    waiter.check->record_answer(waiter.voter_index, waiter.request, std::nullopt);
  }
}

}  // namespace minitx

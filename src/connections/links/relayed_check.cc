#include "links/relayed_check.h"

#include <algorithm>
#include <utility>

#include "base/safety_rules.h"

namespace minitx {
namespace {

// Far above the reads of one round trip, so only a silent host or a flood of requests reaches it.
constexpr size_t kMaxWaiterCount = size_t{1} << 16;

bool contains_tag(const std::vector<BallotTag>& tags, BallotTag tag) {
  return std::ranges::find(tags, tag) != tags.end();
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
      record_answer(index, request, true);
    } else if (voter.tag == 0 || voter.query == nullptr) {
      record_answer(index, request, voter.tag != 0 && local_tags_.contains_tag(voter.tag));
    } else if (!voter.query->add_waiter(voter.tag, self, index, request)) {
      record_answer(index, request, false);
    }
  }
}

void RelayedCheck::record_answer(size_t voter_index, const Request& request, bool has_tag) {
  Link* link = get_link();
  if (link == nullptr) return;
  const auto has_quorum = [this](auto predicate) {
    return std::ranges::count_if(voters_, predicate) >= required_count_;
  };
  if (!has_tag) {
    voters_[voter_index].tag = 0;
    if (has_quorum([](const VoterState& voter) { return voter.tag != 0; })) return;
    link->close_stream(*this, {StatusCode::kUnavailable, "too few voters have their ballot tag"});
    return self_.reset();
  }
  voters_[voter_index].end_sequence = request.sequence + 1;
  if (request.sequence < end_sequence_ ||
      !has_quorum([&](const VoterState& voter) { return voter.end_sequence > request.sequence; })) {
    return;
  }
  end_sequence_ = request.sequence + 1;
  if (request.data_frame_count &&
      request.data_frame_count == link->get_data_frame_count(companion_id_)) {
    link->send_sequence_with_next_frame(*this, request.sequence);
  } else {
    link->send_sequence(*this, request.sequence);
  }
}

bool TagQuery::add_waiter(BallotTag tag, const std::shared_ptr<RelayedCheck>& check,
                          size_t voter_index, const RelayedCheck::Request& request) {
  if (link_ == nullptr || waiters_.size() >= kMaxWaiterCount) return false;
  if (!contains_tag(unsent_tags_, tag)) {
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
  if (reply_count_ == request_count_ || !decode_into(payload, reply_tags_)) return false;
  for (; !waiters_.empty() && waiters_.front().request_index == reply_count_;
       waiters_.pop_front()) {
    const Waiter& waiter = waiters_.front();
    waiter.check->record_answer(waiter.voter_index, waiter.request,
                                contains_tag(reply_tags_, waiter.tag));
  }
  ++reply_count_;
  return true;
}

void TagQuery::detach_link() {
  link_ = nullptr;
  request_timer_.cancel();
  for (const Waiter& waiter : std::exchange(waiters_, {})) {
    waiter.check->record_answer(waiter.voter_index, waiter.request, false);
  }
}

}  // namespace minitx

#include "coordinator/ballot_checker.h"

#include <algorithm>

namespace minitx {
namespace {

// A read whose reply has waited this long for the followers is repeated without them.
constexpr Duration kHoldTimeout = 20ms;
// After a follower has failed or fallen silent, the next one is tried after this time.
constexpr Duration kRetryDelay = 1s;

}  // namespace

BallotChecker::BallotChecker(ClusterId cluster_id, NodeId node_id, Scheduler& scheduler,
                             Network& network, Observer& observer)
    : cluster_id_(cluster_id),
      node_id_(node_id),
      scheduler_(scheduler),
      network_(network),
      observer_(observer),
      follower_cursor_(static_cast<uint32_t>(scheduler.generate_random())),
      request_timer_(scheduler),
      hold_timer_(scheduler) {}

void BallotChecker::start_check(uint64_t sequence, const NodeConfig& node,
                                const FailureEntry& entry, std::vector<uint64_t>& incarnations) {
  if (is_suspended_ || entry.ballot != ballot_) {
    // The pending reads of an earlier ballot still need the present connections.
    if (pending_reads_.empty() &&
        (entry.ballot != ballot_ || scheduler_.get_time() >= retry_time_)) {
      connect_followers(node, entry);
    } else if (!pending_reads_.empty() && !hold_timer_.is_pending()) {
      hold_timer_.defer([this] { suspend_checks(); });
    }
    return;
  }
  for (const FollowerConnection& follower : followers_) {
    incarnations.push_back(follower.incarnation);
  }
  // Only a request that is sent after the read began can confirm it.
  pending_reads_.push_back({sequence, request_count_ + 1, std::nullopt});
  if (!request_timer_.is_pending()) request_timer_.defer([this] { send_requests(); });
}

void BallotChecker::connect_followers(const NodeConfig& node, const FailureEntry& entry) {
  followers_.clear();
  ballot_ = entry.ballot;
  request_count_ = 0;
  is_suspended_ = true;
  retry_time_ = scheduler_.get_time() + kRetryDelay;
  while (followers_.size() < node.replicas.size() / 2) {
    const std::string& address = node.replicas[++follower_cursor_ % node.replicas.size()].address;
    if (address == entry.primary_address) continue;
    FollowerConnection& follower = followers_.emplace_back(*this);
    follower.connection = network_.connect(address, follower);
    send_message(*follower.connection, Hello{.cluster_id = cluster_id_,
                                             .purpose = ConnectionPurpose::kBallotCheck,
                                             .node_id = node_id_});
  }
  // The first replies tell the incarnations.
  send_requests();
}

void BallotChecker::send_requests() {
  request_timer_.cancel();
  ++request_count_;
  for (const FollowerConnection& follower : followers_) {
    send_message(*follower.connection, BallotRequest{});
  }
}

bool BallotChecker::hold_reply(Reply& reply) {
  const uint64_t sequence = reply.attempt_id.sequence;
  const auto read = std::ranges::lower_bound(pending_reads_, sequence, {}, &PendingRead::sequence);
  if (read == pending_reads_.end() || read->sequence != sequence) return false;
  read->reply = std::move(reply);
  if (!hold_timer_.is_pending())
    hold_timer_.start_after(kHoldTimeout, [this] { suspend_checks(); });
  return true;
}

void BallotChecker::FollowerConnection::handle_message(ByteView message) {
  const std::optional<BallotReply> reply = decode_message<BallotReply>(message);
  if (!reply || reply->ballot != checker.ballot_ || reply_count == checker.request_count_) {
    return checker.handle_follower_failure();
  }
  incarnation = reply->incarnation;
  ++reply_count;
  checker.release_confirmed_reads();
}

void BallotChecker::release_confirmed_reads() {
  const uint64_t reply_count =
      std::ranges::min_element(followers_, {}, &FollowerConnection::reply_count)->reply_count;
  if (reply_count == request_count_) is_suspended_ = false;
  // The observer can replace the followers, so it is called only after all reads are classified.
  absl::InlinedVector<Reply, 1> replies;
  while (!pending_reads_.empty() && pending_reads_.front().required_reply_count <= reply_count) {
    if (std::optional<Reply>& reply = pending_reads_.front().reply) {
      replies.push_back(*std::move(reply));
    }
    pending_reads_.pop_front();
  }
  if (std::ranges::none_of(pending_reads_,
                           [](const auto& read) { return read.reply.has_value(); })) {
    hold_timer_.cancel();
  } else if (!replies.empty()) {
    hold_timer_.start_after(kHoldTimeout, [this] { suspend_checks(); });
  }
  for (Reply& reply : replies) observer_.handle_confirmed_reply(node_id_, reply);
}

void BallotChecker::suspend_checks() {
  is_suspended_ = true;
  retry_time_ = scheduler_.get_time() + kRetryDelay;
  hold_timer_.cancel();
  for (const PendingRead& read : std::exchange(pending_reads_, {})) {
    observer_.handle_unconfirmed_read(read.sequence);
  }
}

void BallotChecker::handle_follower_failure() {
  followers_.clear();
  suspend_checks();
}

}  // namespace minitx

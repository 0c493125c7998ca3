#include "coordinator/manager_subscription.h"

#include <algorithm>

#include "base/errors.h"
#include "protocol/backoff.h"

namespace minitx {
namespace {

constexpr Duration kInitialBackoff = 20ms;
constexpr Duration kMaxBackoff = 1s;
constexpr Duration kInitialAnswerTimeout = 1s;
constexpr Duration kMaxAnswerTimeout = 8s;
// Bounds the manager's load while an overloaded cluster makes every client suspect its primaries.
constexpr Duration kMinAnnouncementInterval = 1s;

bool is_valid_membership(const Membership& membership) {
  return std::none_of(membership.nodes.begin(), membership.nodes.end(),
                      [](const NodeConfig& node) { return node.replicas.empty(); });
}

}  // namespace

ManagerSubscription::ManagerSubscription(const ClusterConfig& config, const FailureLog& failure_log,
                                         Scheduler& scheduler, Network& network, Observer& observer)
    : cluster_id_(config.cluster_id),
      managers_(config.managers),
      failure_log_(failure_log),
      scheduler_(scheduler),
      network_(network),
      observer_(observer),
      timer_(scheduler) {
  if (!managers_.empty()) open_connection();
}

void ManagerSubscription::open_connection() {
  connection_ = network_.connect(managers_[manager_index_].address, *this);
  send_message(*connection_,
               Hello{.cluster_id = cluster_id_,
                     .purpose = ConnectionPurpose::kSubscriber,
                     .failure_epoch = failure_log_.get_epoch(),
                     .chain_hash = failure_log_.get_chain_hash(failure_log_.get_epoch())});
  start_answer_timer();
}

void ManagerSubscription::probe_manager() {
  if (!connection_ || timer_.is_pending()) return;
  send_message(*connection_, SubscriptionProbe{});
  start_answer_timer();
}

void ManagerSubscription::announce_wait() {
  if (!connection_ || scheduler_.get_time() < min_announcement_time_) return;
  min_announcement_time_ = scheduler_.get_time() + kMinAnnouncementInterval;
  if (!timer_.is_pending()) send_message(*connection_, SubscriptionProbe{});
}

void ManagerSubscription::start_answer_timer() {
  const Duration timeout =
      double_duration(kInitialAnswerTimeout, timeout_count_ / managers_.size(), kMaxAnswerTimeout);
  timer_.start_after(timeout, [this, timeout] {
    ++timeout_count_;
    handle_close(make_error(StatusCode::kUnavailable, "no answer: timeout_ms={}", timeout / 1ms));
  });
}

void ManagerSubscription::handle_message(ByteView message) {
  if (const auto entries = decode_message<FailureEntries>(message)) {
    if (const Status status = observer_.merge_failure_entries(*entries); !status.ok()) {
      handle_close(status);
    }
  } else if (auto membership = decode_message<Membership>(message);
             membership && is_valid_membership(*membership)) {
    timer_.cancel();
    failure_count_ = timeout_count_ = 0;
    observer_.handle_membership(*std::move(membership));
  } else if (decode_message<SubscriptionProbe>(message)) {
    timer_.cancel();
  } else if (const auto refusal = decode_message<Refusal>(message)) {
    handle_close({refusal->code, refusal->message});
  } else {
    handle_close(make_error(StatusCode::kInvalidArgument, "unexpected message: type={}",
                            get_message_type(message)));
  }
}

void ManagerSubscription::handle_close(const Status& reason) {
  const Status error = make_error(reason.code(), "manager address={}: {}",
                                  managers_[manager_index_].address, reason.message());
  connection_.reset();
  manager_index_ = (manager_index_ + 1) % managers_.size();
  timer_.start_after(
      draw_backoff(scheduler_, kInitialBackoff, failure_count_++ / managers_.size(), kMaxBackoff),
      [this] { open_connection(); });
  observer_.handle_subscription_failure(error);
}

}  // namespace minitx

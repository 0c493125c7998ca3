#include "protocol/witness_link.h"

#include "protocol/backoff.h"
#include "protocol/replica_cursor.h"
#include "protocol/transaction_messages.h"

namespace minitx {
namespace {

constexpr Duration kInitialBackoff = 2ms;
// Below ManagerOptions::client_reconnect_timeout. The first attempt also waits this long, so that
// a change of the leading manager usually opens no connection.
constexpr Duration kMaxBackoff = 250ms;
constexpr Duration kInitialAnswerTimeout = 250ms;
constexpr Duration kMaxAnswerTimeout = kMaxWitnessAttemptTime - kMaxBackoff;
// A group of one host has little to gain from another replica, and each attempt is a handshake.
constexpr Duration kSingleHostHoldTime = 30s;

}  // namespace

WitnessLink::WitnessLink(ClusterId cluster_id, const Membership& membership,
                         const FailureLog& failure_log, Scheduler& scheduler, Network& network,
                         Observer& observer, std::string own_address)
    : cluster_id_(cluster_id),
      membership_(membership),
      failure_log_(failure_log),
      scheduler_(scheduler),
      network_(network),
      observer_(observer),
      own_address_(std::move(own_address)),
      channel_(
          [this](ByteView message) {
            return dispatch_message<WitnessHeartbeat, SubscriptionProbe, ProofRequest>(
                       message, [this](const auto& decoded) { return handle_message(decoded); }) ||
                   observer_.merge_message(message).ok();
          },
          [this] { try_next_server(); }),
      timer_(scheduler) {}

void WitnessLink::start() {
  // A process without a failure entry has seen no node serve.
  if (timer_.is_pending() || membership_.nodes.empty() || failure_log_.get_epoch() == 0) return;
  failure_count_ = timeout_count_ = 0;
  timer_.start_after(group_ ? Duration::zero() : kMaxBackoff, [this] {
    replica_cursor_ = static_cast<uint32_t>(scheduler_.generate_random());
    is_standby_attempt_ = true;  // The first attempt goes to a replica.
    open_connection();
  });
}

void WitnessLink::stop() {
  standby_address_.clear();
  channel_.send(Disconnect{});
  close_connection();
}

void WitnessLink::close_connection() {
  channel_.close();
  has_answer_ = false;
  timer_.cancel();
}

void WitnessLink::send_claim(const DataLossClaim& claim) {
  if (has_answer_) channel_.send(claim);
}

void WitnessLink::open_connection() {
  is_standby_attempt_ = !is_standby_attempt_ && !standby_address_.empty();
  const SelectedReplica server = is_standby_attempt_ ? SelectedReplica{.address = standby_address_}
                                 : group_            ? group_->select_replica(++replica_cursor_)
                                          : select_replica(membership_, ++replica_cursor_);
  attempt_time_ = scheduler_.get_time();
  leaderless_deadline_ = attempt_time_ + (group_ && group_->hosts.size() == 1 ? kSingleHostHoldTime
                                                                              : kMaxAnswerTimeout);
  if (server.address == own_address_ || exceeds_descriptor_usage(DescriptorUsage::kLow)) {
    return try_next_server();
  }
  channel_.connect(network_, server.address);
  channel_.send(Hello{.cluster_id = cluster_id_,
                      .purpose = ConnectionPurpose::kWitness,
                      .node_id = server.node_id,
                      .sender_id = group_ ? kParallelWitnessId : 0,
                      .failure_log = failure_log_.create_summary()});
  send_heartbeat(group_
                     ? kMaxAnswerTimeout
                     : double_duration(kInitialAnswerTimeout, timeout_count_, kMaxAnswerTimeout));
}

bool WitnessLink::exceeds_descriptor_usage(DescriptorUsage max_usage) const {
  return group_ && network_.get_descriptor_usage() > max_usage;
}

void WitnessLink::send_heartbeat(Duration timeout) {
  channel_.send(WitnessHeartbeat{});
  timer_.start_after(timeout, [this] {
    ++timeout_count_;
    if (is_standby_attempt_) standby_address_.clear();
    try_next_server();
  });
}

bool WitnessLink::handle_message(const WitnessHeartbeat& heartbeat) {
  // Another replica may reach the leader.
  if (!heartbeat.reaches_leader && has_answer_ && scheduler_.get_time() >= leaderless_deadline_) {
    return false;
  }
  if (!heartbeat.reaches_leader && exceeds_descriptor_usage(DescriptorUsage::kMedium)) return false;
  if (heartbeat.reaches_leader && on_leader_contact_) on_leader_contact_();
  failure_count_ = timeout_count_ = 0;
  // This replica may be the only reachable server, and its restart waits for only one attempt. It
  // therefore gets every other attempt, like a standby.
  if (!group_ && !is_standby_attempt_ && standby_address_.empty()) {
    standby_address_ = select_replica(membership_, replica_cursor_).address;
  }
  timer_.start_after(kWitnessHeartbeatInterval, [this] { send_heartbeat(kMaxAnswerTimeout); });
  has_answer_ = true;
  observer_.claim_data_losses();
  return true;
}

ProofReply WitnessLink::create_reply(const ProofRequest& request) {
  ProofReply reply = observer_.answer_proof_request(request);
  reply.failure_log = failure_log_.create_summary();
  return reply;
}

bool WitnessLink::handle_message(const ProofRequest& request) {
  has_answer_ = true;
  channel_.send(create_reply(request));
  return true;
}

void WitnessLink::try_next_server() {
  close_connection();
  if (group_) {
    // While the servers refuse it, a small group tries each of them once per kMaxAnswerTimeout.
    const auto server_count = std::ssize(group_->hosts) * std::ssize(group_->hosts.front());
    const Duration interval = std::max(kMaxAnswerTimeout / server_count, kMaxBackoff);
    return timer_.start_at(attempt_time_ + interval, [this] { open_connection(); });
  }
  timer_.start_after(draw_backoff(scheduler_, kInitialBackoff, failure_count_++, kMaxBackoff),
                     [this] { open_connection(); });
}

}  // namespace minitx

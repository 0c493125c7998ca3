#include "coordinator/manager_subscription.h"

#include <algorithm>

#include "base/errors.h"
#include "config/address.h"
#include "protocol/node_links.h"

namespace minitx {
namespace {

// Bounds the manager's load while an overloaded cluster makes every client suspect its primaries.
constexpr Duration kMinAnnouncementInterval = 1s;
// Bounds the replicas' load while no manager answers.
constexpr Duration kMinInquiryInterval = 4s;
// Long enough to reach a live replica after the loss of one host, without parsing the file.
constexpr Duration kReloadDelay = 500ms;
constexpr size_t kMinRefusingHostCount = 5;
// After an unanswered heartbeat: the delay until the client also testifies through a replica, and
// the further one until it probes the manager.
constexpr Duration kWitnessLinkDelay = 1s;
constexpr Duration kProbeDelay = 3s;

// A server's membership may have an invalid address.
std::string get_host_or_address(const std::string& address) {
  const StatusOr<HostAndPort> parts = split_address(address);
  return parts.ok() ? parts->host : address;
}

}  // namespace

ManagerSubscription::ManagerSubscription(const ClusterConfig& config, const Membership& membership,
                                         const FailureLog& failure_log, Scheduler& scheduler,
                                         Network& network, Observer& observer)
    : cluster_id_(config.cluster_id),
      configured_managers_(config.managers),
      membership_(membership),
      failure_log_(failure_log),
      scheduler_(scheduler),
      observer_(observer),
      channel_(kSubscriptionPolicy, scheduler, network, *this),
      watcher_(config.cluster_id, WatcherKind::kClient, scheduler, network,
               [this](size_t index) { follow_leader(index); }),
      inquiry_(config.cluster_id, membership, failure_log, scheduler, network, *this),
      witness_link_(config.cluster_id, membership, failure_log, scheduler, network, observer) {
  update_addresses({});
}

void ManagerSubscription::follow_leader(size_t index) {
  if (index == manager_index_ && channel_.is_open()) return channel_.expect_stale_refusal();
  manager_index_ = index;
  open_connection();
}

void ManagerSubscription::handle_manager_answer() {
  channel_.record_answer();
  channel_.reset_failures();
  inquiry_.cancel_inquiry();
  witness_link_.record_manager_answer();
  schedule_heartbeat();
  min_inquiry_time_ = TimePoint::min();
  reload_timer_.cancel();
  if (sent_refresh_id_ < refresh_id_) probe_manager();
  observer_.handle_server_answer(confirmed_refresh_id_);
}

void ManagerSubscription::schedule_heartbeat() {
  heartbeat_timer_.start_after(kWitnessHeartbeatInterval, [this] {
    channel_.get_channel().send(WitnessHeartbeat{});
    heartbeat_timer_.start_after(kWitnessLinkDelay, [this] {
      witness_link_.start();
      heartbeat_timer_.start_after(kProbeDelay, [this] { probe_manager(); });
    });
  });
}

void ManagerSubscription::open_connection() {
  heartbeat_timer_.cancel();
  sent_refresh_id_ = confirmed_refresh_id_;
  channel_.connect(addresses_[manager_index_])
      .send(Hello{.cluster_id = cluster_id_,
                  .purpose = ConnectionPurpose::kSubscriber,
                  .sender_id = compute_membership_digest(membership_),
                  .failure_log = failure_log_.create_summary()});
  channel_.await_answer();
}

void ManagerSubscription::probe_manager() {
  if (!is_subscription_intact()) return announce_wait();
  if (channel_.get_state() != ChannelState::kAnswered) return;
  send_refresh_probe();
  channel_.await_answer();
}

void ManagerSubscription::send_refresh_probe() {
  sent_refresh_id_ = refresh_id_;
  channel_.get_channel().send(SubscriptionProbe{refresh_id_});
}

uint64_t ManagerSubscription::refresh_membership() {
  min_inquiry_time_ = TimePoint::min();
  ++refresh_id_;
  is_subscription_intact() ? probe_manager() : inquiry_.start_inquiry();
  return refresh_id_;
}

void ManagerSubscription::announce_wait() {
  if (scheduler_.get_time() < min_announcement_time_) return;
  min_announcement_time_ = scheduler_.get_time() + kMinAnnouncementInterval;
  if (!is_subscription_intact()) return inquiry_.start_inquiry();
  if (channel_.get_state() == ChannelState::kAnswered) send_refresh_probe();
}

Status ManagerSubscription::handle_message(ByteView message) {
  if (auto list = decode_message<ManagerAddresses>(message)) {
    if (std::ranges::count(list->addresses, channel_.get_address()) == 0) return {};
    set_addresses(std::move(list->addresses));
    manager_index_ = std::ranges::find(addresses_, channel_.get_address()) - addresses_.begin();
    return {};
  }
  if (decode_message<WitnessHeartbeat>(message)) {
    witness_link_.record_manager_answer();
    schedule_heartbeat();
    return {};
  }
  if (const auto request = decode_message<ProofRequest>(message)) {
    channel_.get_channel().send(witness_link_.create_reply(*request));
    return {};
  }
  if (const auto refusal = decode_message<Refusal>(message);
      refusal && refusal->code == StatusCode::kUnavailable) {
    witness_link_.set_standby_address(channel_.get_address());
  }
  if (const auto probe = decode_message<SubscriptionProbe>(message)) {
    confirmed_refresh_id_ = std::clamp(probe->refresh_id, confirmed_refresh_id_, sent_refresh_id_);
  } else if (!decode_message<MembershipUnchanged>(message)) {
    MINITX_RETURN_IF_ERROR(merge_message(message));
    if (get_message_type(message) != Membership::kType) return {};
  }
  handle_manager_answer();
  return {};
}

void ManagerSubscription::handle_failure(const Status& reason, ChannelState /*last_state*/) {
  if (channel_.reopen_if_stale()) return;
  heartbeat_timer_.cancel();
  witness_link_.start();
  manager_index_ = (manager_index_ + 1) % addresses_.size();
  channel_.schedule_retry();
  if (scheduler_.get_time() >= min_inquiry_time_) inquiry_.start_inquiry();
  report_failure(make_error(reason.code(), "manager address={}: {}", channel_.get_address(),
                            reason.message()));
}

// Another server may have the addresses of a stopped host, so a refusal is permanent only once the
// replicas of most hosts, or of kMinRefusingHostCount, have given one.
void ManagerSubscription::report_failure(const Status& reason) {
  if (is_foreign_server_refusal(reason)) {
    last_refusal_ = reason;
  } else if (last_refusal_.ok() || is_permanent_failure(reason)) {
    return observer_.handle_subscription_failure(reason);
  }
  std::set<std::string> hosts;
  for (const NodeConfig& node : membership_.nodes) {
    for (const ReplicaConfig& replica : node.replicas)
      hosts.insert(get_host_or_address(replica.address));
  }
  const bool is_permanent =
      refusing_hosts_.size() >= std::min(kMinRefusingHostCount, hosts.size() / 2 + 1);
  observer_.handle_subscription_failure(
      {is_permanent ? last_refusal_.code() : StatusCode::kUnavailable, last_refusal_.message()});
}

void ManagerSubscription::handle_manager_addresses(std::vector<std::string> addresses) {
  min_inquiry_time_ = scheduler_.get_time() + kMinInquiryInterval;
  reload_timer_.cancel();
  witness_link_.start();
  update_addresses(std::move(addresses));
  observer_.handle_server_answer(confirmed_refresh_id_);
}

bool ManagerSubscription::set_addresses(std::vector<std::string> preferred_addresses) {
  std::vector<std::string> addresses = std::move(preferred_addresses);
  for (const ManagerConfig& manager : configured_managers_) {
    if (std::ranges::count(addresses, manager.address) == 0) addresses.push_back(manager.address);
  }
  if (addresses == addresses_ || addresses.empty()) return false;
  addresses_ = std::move(addresses);
  channel_.set_address_count(addresses_.size());
  watcher_.set_addresses(addresses_);
  return true;
}

void ManagerSubscription::update_addresses(std::vector<std::string> preferred_addresses) {
  if (!set_addresses(std::move(preferred_addresses))) return;
  manager_index_ = 0;
  open_connection();
}

// Every server that the client knows may have moved.
void ManagerSubscription::reload_cluster_file() {
  StatusOr<ClusterConfig> config = load_cluster_file_();
  if (!config.ok() || config->cluster_id != cluster_id_ ||
      std::ranges::equal(config->managers, configured_managers_, {}, &ManagerConfig::address,
                         &ManagerConfig::address)) {
    return;
  }
  configured_managers_ = std::move(config->managers);
  update_addresses({});
}

void ManagerSubscription::handle_inquiry_failure(const std::string& address, const Status& reason) {
  if (is_foreign_server_refusal(reason)) refusing_hosts_.insert(get_host_or_address(address));
  if (load_cluster_file_ && !reload_timer_.is_pending()) {
    reload_timer_.start_after(kReloadDelay, [this] { reload_cluster_file(); });
  }
  // Otherwise the managers' error is the more useful one.
  if (is_permanent_failure(reason)) report_failure(reason);
}

}  // namespace minitx

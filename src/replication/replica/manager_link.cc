#include "replica/manager_link.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "protocol/cluster_observer.h"

namespace minitx {
namespace {

constexpr int kMaxReconnectFactor = 6;

}  // namespace

ManagerLink::ManagerLink(const ClusterConfig& config, std::string address,
                         const Membership& membership, const FailureLog& failure_log,
                         const ReplicaOptions& options, Scheduler& scheduler, Network& network,
                         Observer& observer)
    : addresses_(list_manager_addresses(config.managers)),
      observer_(observer),
      channel_({options.reconnect_interval, options.reconnect_interval * kMaxReconnectFactor,
                options.manager_timeout, options.manager_timeout, options.report_interval},
               scheduler, network, *this),
      watcher_(config.cluster_id, WatcherKind::kReplica, scheduler, network,
               [this](size_t index) { follow_leader(index); }),
      witness_(config.cluster_id, std::move(address), membership, failure_log, scheduler, network),
      report_timer_(scheduler) {
  channel_.set_address_count(addresses_.size());
}

void ManagerLink::start() {
  if (is_started()) return;
  connect();
  watcher_.set_addresses(addresses_);
}

Status ManagerLink::handle_message(ByteView message) {
  return accept_message(message) ? Status() : make_unexpected_message_error(message);
}

bool ManagerLink::accept_message(ByteView message) {
  // Another server may have the address of a stopped manager.
  if (const auto refusal = decode_message<Refusal>(message);
      refusal && is_foreign_server_refusal({refusal->code, {}})) {
    if (!is_relayed_ && std::exchange(last_refusal_, refusal->message) != refusal->message) {
      spdlog::warn("the server at a manager's address refuses the replica: address={}: {}",
                   addresses_[manager_index_], refusal->message);
    }
    return false;
  }
  channel_.record_answer();
  silent_indexes_.erase(manager_index_);
  if (const auto list = decode_message<ManagerAddresses>(message)) {
    return std::ranges::count(list->addresses, addresses_[manager_index_]) == 0 ||
           observer_.is_manager_list_outdated(list->addresses) || set_addresses(list->addresses);
  }
  if (get_message_type(message) == CurrentBallot::kType) {
    channel_.reset_failures();
    silent_indexes_.clear();
    is_registered_ = true;
    witness_.stop();
    reconnect_index_.reset();
  }
  return observer_.handle_manager_message(message);
}

void ManagerLink::handle_failure(const Status& /*reason*/, ChannelState last_state) {
  if (std::exchange(is_registered_, false)) {
    reconnect_index_ = manager_index_;
  } else if (!is_relayed_ && reconnect_index_ == manager_index_) {
    reconnect_index_.reset();
  }
  if (last_state == ChannelState::kTimedOut) reconnect_index_.reset();
  if (channel_.reopen_if_stale()) return;
  if (last_state != ChannelState::kAnswered) {
    silent_indexes_.insert(manager_index_);
    if (!is_relayed_ && choose_relay()) return connect(/*is_relayed=*/true);
  }
  manager_index_ = (manager_index_ + 1) % addresses_.size();
  channel_.schedule_retry(/*delay_divisor=*/addresses_.size());
}

void ManagerLink::follow_leader(size_t index) {
  if (index == manager_index_ && channel_.is_open() && !is_relayed_) {
    if (!is_registered_) channel_.expect_stale_refusal();
    return;
  }
  manager_index_ = index;
  is_registered_ = false;
  channel_.reset_failures();
  connect();
}

bool ManagerLink::set_addresses(const std::vector<std::string>& addresses) {
  if (addresses.empty() || addresses.size() > kMaxManagerCount) return false;
  if (addresses == addresses_) return true;
  const auto current = std::ranges::find(addresses, addresses_[manager_index_]);
  addresses_ = addresses;
  channel_.set_address_count(addresses_.size());
  manager_index_ = (current - addresses.begin()) % addresses.size();
  silent_indexes_.clear();
  reconnect_index_.reset();
  if (!is_started()) return true;
  watcher_.set_addresses(addresses_);
  if (current == addresses.end()) renew_registration();
  return true;
}

void ManagerLink::renew_registration() {
  if (!is_started()) return;
  is_registered_ = false;
  connect();
}

void ManagerLink::retry_managers() {
  silent_indexes_.clear();
  channel_.reset_failures();
  if (is_started() && !channel_.is_open()) connect();
}

bool ManagerLink::choose_relay() {
  for (size_t count = 0; count < addresses_.size(); ++count) {
    relay_index_ = (relay_index_ + 1) % addresses_.size();
    if (!silent_indexes_.contains(relay_index_)) return true;
  }
  return false;
}

void ManagerLink::connect(bool is_relayed) {
  is_relayed_ = is_relayed;
  observer_.send_registration(
      channel_.connect(addresses_[is_relayed ? relay_index_ : manager_index_]),
      is_relayed ? std::optional(manager_index_) : std::nullopt);
  channel_.await_answer();
  witness_.start();
}

void ManagerLink::schedule_report() {
  if (report_timer_.is_pending()) return;
  report_timer_.defer([this] { send_probe(); });
}

}  // namespace minitx

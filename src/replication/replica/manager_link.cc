#include "replica/manager_link.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "protocol/backoff.h"

namespace minitx {
namespace {

constexpr int kMaxReconnectFactor = 6;

}  // namespace

ManagerLink::ManagerLink(const ClusterConfig& config, const ReplicaOptions& options,
                         Scheduler& scheduler, Network& network, Observer& observer)
    : addresses_(list_manager_addresses(config.managers)),
      options_(options),
      scheduler_(scheduler),
      network_(network),
      observer_(observer),
      channel_([this](ByteView message) { return handle_message(message); },
               [this] { handle_close(); }),
      watcher_(config.cluster_id, WatcherKind::kReplica, scheduler, network,
               [this](size_t index) { follow_leader(index); }),
      timer_(scheduler),
      report_timer_(scheduler) {}

void ManagerLink::start() {
  if (timer_.is_pending()) return;
  connect();
  watcher_.set_addresses(addresses_);
}

bool ManagerLink::handle_message(ByteView message) {
  // Another server may have the address of a stopped manager.
  if (const auto refusal = decode_message<Refusal>(message);
      refusal && is_foreign_server_refusal({refusal->code, {}})) {
    if (!is_relayed_ && std::exchange(last_refusal_, refusal->message) != refusal->message) {
      spdlog::warn("the server at a manager's address refuses the replica: address={}: {}",
                   addresses_[manager_index_], refusal->message);
    }
    return false;
  }
  unanswered_report_count_ = 0;
  silent_indexes_.erase(manager_index_);
  if (const auto list = decode_message<ManagerAddresses>(message)) {
    return std::ranges::count(list->addresses, addresses_[manager_index_]) == 0 ||
           observer_.is_manager_list_outdated(list->addresses) || set_addresses(list->addresses);
  }
  if (get_message_type(message) == CurrentBallot::kType) {
    retry_count_ = 0;
    silent_indexes_.clear();
    is_registered_ = true;
    reconnect_index_.reset();
    is_leader_announced_ = false;
  }
  return observer_.handle_manager_message(message);
}

void ManagerLink::handle_close() {
  if (is_registered_) {
    reconnect_index_ = manager_index_;
  } else if (!is_relayed_ && reconnect_index_ == manager_index_) {
    reconnect_index_.reset();
  }
  try_next_manager();
}

void ManagerLink::follow_leader(size_t index) {
  if (index == manager_index_ && channel_.is_open() && !is_relayed_) {
    is_leader_announced_ = !is_registered_;
    return;
  }
  manager_index_ = index;
  is_registered_ = false;
  retry_count_ = 0;
  connect();
}

bool ManagerLink::set_addresses(const std::vector<std::string>& addresses) {
  if (addresses.empty() || addresses.size() > kMaxManagerCount) return false;
  if (addresses == addresses_) return true;
  const auto current = std::ranges::find(addresses, addresses_[manager_index_]);
  addresses_ = addresses;
  manager_index_ = (current - addresses.begin()) % addresses.size();
  silent_indexes_.clear();
  reconnect_index_.reset();
  if (!timer_.is_pending()) return true;
  watcher_.set_addresses(addresses_);
  if (current == addresses.end()) renew_registration();
  return true;
}

void ManagerLink::renew_registration() {
  if (!timer_.is_pending()) return;
  is_registered_ = false;
  connect();
}

void ManagerLink::retry_managers() {
  silent_indexes_.clear();
  retry_count_ = 0;
  if (timer_.is_pending() && !channel_.is_open()) connect();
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
  is_leader_announced_ = false;
  channel_.connect(network_, addresses_[is_relayed ? relay_index_ : manager_index_]);
  unanswered_report_count_ = 0;
  observer_.send_registration(channel_, is_relayed ? std::optional(manager_index_) : std::nullopt);
  send_periodic_report();
}

void ManagerLink::try_next_manager() {
  if (is_leader_announced_) return connect();
  channel_.close();
  is_registered_ = false;
  if (unanswered_report_count_ > 0) {
    silent_indexes_.insert(manager_index_);
    if (!is_relayed_ && choose_relay()) return connect(/*is_relayed=*/true);
  }
  manager_index_ = (manager_index_ + 1) % addresses_.size();
  const Duration interval = options_.reconnect_interval;
  const Duration delay = draw_backoff(scheduler_, interval, retry_count_++ / addresses_.size(),
                                      interval * kMaxReconnectFactor);
  timer_.start_after(delay / addresses_.size(), [this] { connect(); });
}

void ManagerLink::send_periodic_report() {
  // Counting reports, not time, ignores a pause of this process.
  if (unanswered_report_count_++ * options_.report_interval >= options_.manager_timeout) {
    reconnect_index_.reset();
    return try_next_manager();
  }
  timer_.start_after(options_.report_interval, [this] { send_periodic_report(); });
  observer_.send_report(channel_);
}

void ManagerLink::schedule_report() {
  if (report_timer_.is_pending()) return;
  report_timer_.defer([this] { observer_.send_report(channel_); });
}

}  // namespace minitx

#include "replica/manager_link.h"

#include "protocol/backoff.h"

namespace minitx {
namespace {

constexpr int kMaxReconnectFactor = 6;

}  // namespace

ManagerLink::ManagerLink(std::vector<ManagerConfig> managers, const ReplicaOptions& options,
                         Scheduler& scheduler, Network& network, Observer& observer)
    : managers_(std::move(managers)),
      options_(options),
      scheduler_(scheduler),
      network_(network),
      observer_(observer),
      channel_(
          [this](ByteView message) {
            unanswered_report_count_ = 0;
            silent_indexes_.erase(manager_index_);
            if (get_message_type(message) == CurrentBallot::kType) {
              retry_count_ = 0;
              is_registered_ = true;
            }
            return observer_.handle_manager_message(message);
          },
          [this] { try_next_manager(); }),
      timer_(scheduler),
      report_timer_(scheduler) {}

void ManagerLink::start() {
  if (!timer_.is_pending()) connect();
}

bool ManagerLink::set_addresses(const std::vector<std::string>& addresses) {
  if (addresses.size() != managers_.size()) return false;
  const bool has_moved = addresses[manager_index_] != managers_[manager_index_].address;
  for (size_t index = 0; index < addresses.size(); ++index) {
    managers_[index].address = addresses[index];
  }
  if (has_moved && timer_.is_pending()) try_next_manager();
  return true;
}

std::vector<std::string> ManagerLink::get_addresses() const {
  std::vector<std::string> addresses;
  addresses.reserve(managers_.size());
  for (const ManagerConfig& manager : managers_) addresses.push_back(manager.address);
  return addresses;
}

void ManagerLink::retry_managers() {
  silent_indexes_.clear();
  retry_count_ = 0;
  if (timer_.is_pending() && !channel_.is_open()) connect();
}

void ManagerLink::connect() {
  channel_.connect(network_, managers_[manager_index_].address);
  unanswered_report_count_ = 0;
  observer_.send_registration(channel_);
  send_periodic_report();
}

void ManagerLink::try_next_manager() {
  channel_.close();
  is_registered_ = false;
  if (unanswered_report_count_ > 0) silent_indexes_.insert(manager_index_);
  manager_index_ = (manager_index_ + 1) % managers_.size();
  const Duration interval = options_.reconnect_interval;
  const Duration delay = draw_backoff(scheduler_, interval, retry_count_++ / managers_.size(),
                                      interval * kMaxReconnectFactor);
  timer_.start_after(delay / managers_.size(), [this] { connect(); });
}

void ManagerLink::send_periodic_report() {
  // Counting reports, not time, ignores a pause of this process.
  if (unanswered_report_count_++ * options_.report_interval >= options_.manager_timeout) {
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

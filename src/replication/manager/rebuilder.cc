#include "manager/rebuilder.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/errors.h"
#include "config/address.h"
#include "control/former_addresses.h"

namespace minitx {

Rebuilder::Rebuilder(const ManagerOptions& options, Scheduler& scheduler, StateKeeper& keeper,
                     ReplicaDirectory& replicas, MembershipController& membership,
                     StatusSource get_status)
    : options_(options),
      scheduler_(scheduler),
      keeper_(keeper),
      replicas_(replicas),
      membership_(membership),
      get_status_(std::move(get_status)),
      timer_(scheduler) {}

Status Rebuilder::record_offer(const HostOffer& offer) {
  MINITX_RETURN_IF_ERROR(validate_host(offer.host));
  if (offer.memory_bytes == 0 || !offer.data_root.starts_with('/')) {
    return make_error(StatusCode::kInvalidArgument,
                      "an offer needs memory and an absolute path: memory_bytes={} data_root={}",
                      offer.memory_bytes, offer.data_root);
  }
  offers_[offer.host] = {offer, scheduler_.get_time()};
  if (!timer_.is_pending()) check_replicas();
  return {};
}

std::vector<HostOffer> Rebuilder::list_offers() const {
  std::vector<HostOffer> offers;
  for (const auto& [host, entry] : offers_) {
    HostOffer& offer = offers.emplace_back(entry.first);
    const std::string address = join_address(host, offer.port);
    if (!check_unused_address(address, keeper_.get_state().membership).ok()) offer.port = 0;
  }
  return offers;
}

void Rebuilder::check_replicas() {
  timer_.start_after(options_.rebuild_check_interval, [this] { check_replicas(); });
  std::erase_if(offers_, [this](const auto& entry) {
    return scheduler_.get_time() - entry.second.second > options_.replica_timeout;
  });
  if (replicas_.are_all_attached()) {
    outages_.clear();
    return problem_.clear();
  }
  // The poll brings the sizes of the replicas up to date.
  if (!create_plan().requests.empty()) replicas_.poll_replicas([this] { start_rebuilds(); });
}

void Rebuilder::update_outages(const ClusterStatus& status) {
  std::map<std::string, Outage> old_outages = std::exchange(outages_, {});
  for (const NodeStatus& node : status.nodes) {
    for (size_t index = 0; index < node.replicas.size(); ++index) {
      if (!is_replica_lost(node, index)) continue;
      const std::string& address = node.config.replicas[index].address;
      outages_.insert(old_outages.extract(address));
      outages_.try_emplace(address, Outage{scheduler_.get_time()});
    }
  }
}

RebuildPlan Rebuilder::create_plan() {
  const ClusterStatus status = get_status_();
  update_outages(status);
  AddressSet due_addresses;
  for (const auto& [address, outage] : outages_) {
    if (scheduler_.get_time() - outage.start_time >= keeper_.get_settings().rebuild_delay) {
      due_addresses.insert(address);
    }
  }
  for (const auto& [move, learner] : status.moves) due_addresses.erase(move.source.address);
  std::vector<std::string> failed_hosts;
  for (const std::string& address : due_addresses) {
    std::ranges::copy(outages_.at(address).destination_hosts, std::back_inserter(failed_hosts));
  }
  RebuildPlan plan =
      due_addresses.empty() ? RebuildPlan() : plan_rebuilds(status, due_addresses, failed_hosts);
  problem_ = plan.problem;
  return plan;
}

void Rebuilder::start_rebuilds() {
  if (replicas_.is_adopting_state() || replicas_.is_stopping()) return;
  for (const MoveReplica& request : create_plan().requests) {
    spdlog::warn("a rebuild starts: node_id={} source={} destination={}", request.node_id,
                 request.old_address, request.new_replica.address);
    outages_.at(request.old_address)
        .destination_hosts.push_back(get_address_host(request.new_replica.address));
    const auto log_failure = [](const Status& status) {
      if (!status.ok()) spdlog::warn("a rebuild is not confirmed: {}", status.message());
    };
    log_failure(membership_.start_change(request, log_failure));
  }
}

}  // namespace minitx

#include "manager/rebuilder.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <tuple>

#include "base/errors.h"
#include "config/address.h"
#include "config/rebuild_directory.h"
#include "manager/membership_changes.h"

namespace minitx {
namespace {

// A host needs this multiple of the node's checkpoint and log, in memory and on disk. That leaves
// room for compaction and growth.
constexpr uint64_t kRoomFactor = 2;
constexpr int kOfferLifetimeIntervalCount = 3;

}  // namespace

Rebuilder::Rebuilder(const ManagerOptions& options, Scheduler& scheduler, StateKeeper& keeper,
                     ReplicaDirectory& replicas)
    : options_(options),
      scheduler_(scheduler),
      keeper_(keeper),
      replicas_(replicas),
      timer_(scheduler) {
  if (options.rebuild_delay) check_replicas();
}

Status Rebuilder::record_offer(const HostOffer& offer) {
  if (offer.address.empty() || !options_.rebuild_delay) return {};
  MINITX_ASSIGN_OR_RETURN(const HostAndPort address, split_address(offer.address));
  offers_[address.host] = {offer, scheduler_.get_time()};
  return {};
}

void Rebuilder::check_replicas() {
  timer_.start_after(options_.host_check_interval, [this] { check_replicas(); });
  const Membership& stored_membership = keeper_.get_stored_state().membership;
  if (keeper_.get_state().membership.version != stored_membership.version) return;
  update_outages();
  remove_finished_rebuilds();
  // The address of an offer is free only in the membership that its agent had.
  std::erase_if(offers_, [&](const auto& entry) {
    return entry.second.value.membership_digest != replicas_.get_membership_digest() ||
           scheduler_.get_time() - entry.second.arrival_time >
               kOfferLifetimeIntervalCount * options_.host_check_interval;
  });
  if (replicas_.is_adopting_state() || replicas_.is_stopping()) return;
  for (auto& [key, outage] : outages_) {
    if (!is_due(outage)) continue;
    const auto& [node_id, address] = key;
    outage.wait_reason =
        start_rebuild(node_id, *replicas_.get_supervisor(node_id).find_replica(address));
  }
}

void Rebuilder::update_outages() {
  const auto old_outages = std::exchange(outages_, {});
  const std::vector<NodeConfig>& nodes = keeper_.get_stored_state().membership.nodes;
  for (NodeId node_id = 0; node_id < nodes.size(); ++node_id) {
    const std::vector<ReplicaConfig>& replicas = nodes[node_id].replicas;
    // Without a majority among the others, no replica can be the source.
    for (size_t index = 0; index < replicas.size() && replicas.size() > 2; ++index) {
      if (replicas_.get_supervisor(node_id).get_replica_status(index).role != ReplicaRole::kDown) {
        continue;
      }
      const std::pair key(node_id, replicas[index].address);
      const auto old_outage = old_outages.find(key);
      outages_[key] =
          old_outage != old_outages.end() ? old_outage->second : Outage{scheduler_.get_time()};
    }
  }
}

bool Rebuilder::is_due(const Outage& outage) const {
  return scheduler_.get_time() - outage.start_time >= *options_.rebuild_delay;
}

void Rebuilder::remove_finished_rebuilds() {
  std::erase_if(rebuilds_, [&](const auto& entry) {
    const auto& [node_id, rebuild] = entry;
    const NodeConfig& node = keeper_.get_stored_state().membership.nodes[node_id];
    const std::string& address = node.replicas[rebuild.replica_index].address;
    if (const auto outage = outages_.find({node_id, address}); outage != outages_.end()) {
      // A new replica needs time to start, however short the delay is.
      return is_due(outage->second) &&
             scheduler_.get_time() - outage->second.start_time >= options_.replica_timeout;
    }
    if (!is_voter(replicas_.get_supervisor(node_id).get_replica_status(rebuild.replica_index))) {
      return false;
    }
    spdlog::info("a replica is rebuilt: node_id={} address={}", node_id, address);
    // The next offer accounts for the new replica.
    offers_.erase(rebuild.target_host);
    return true;
  });
}

const char* Rebuilder::start_rebuild(NodeId node_id, size_t replica_index) {
  const NodeSupervisor& supervisor = replicas_.get_supervisor(node_id);
  const NodeStatus node = supervisor.get_status();
  // The replacement discards a disk, so a majority of voters must have all that it held (S14).
  if (!node.is_available || !supervisor.is_state_confirmed()) return "the node does not serve";
  if (rebuilds_.contains(node_id) ||
      std::ranges::count(node.replicas, ReplicaRole::kRecovering, &ReplicaStatus::role) > 0) {
    return "a replica of the node is catching up";
  }
  const auto primary = std::ranges::find_if(node.replicas, [&](const ReplicaStatus& replica) {
    return replica.is_serving && replica.ballot == node.ballot;
  });
  const std::string& old_address = node.config.replicas[replica_index].address;
  if (std::ranges::count(primary->followers, old_address, &FollowerStatus::address) > 0) {
    return "its primary still reaches it";
  }
  const std::string source_host =
      get_address_host(node.config.replicas[primary - node.replicas.begin()].address);
  if (std::ranges::any_of(
          rebuilds_, [&](const auto& entry) { return entry.second.source_host == source_host; })) {
    return "the host of its primary is the source of another rebuild";
  }
  const HostOffer* offer = choose_offer(node.config, replica_index, primary->stored_bytes);
  if (offer == nullptr) return "no idle host without a replica of the node offers room";

  const ReplicaConfig new_replica{
      offer->address,
      make_replacement_directory(offer->directory, {node_id, replica_index}, offer->address),
      offer->zone};
  Membership membership = keeper_.get_state().membership;
  const Status status =
      change_membership(ReplaceReplica{node_id, old_address, new_replica}, membership);
  const std::string target_host = get_address_host(new_replica.address);
  offers_.erase(target_host);
  if (!status.ok()) {
    spdlog::warn("an offer is invalid: host={}: {}", target_host, status.message());
    return "the offer of a host was invalid; see the log of the leading manager";
  }
  spdlog::warn("a rebuild starts: node_id={} old_address={} new_address={}", node_id, old_address,
               new_replica.address);
  ++membership.version;
  keeper_.modify_state().membership = std::move(membership);
  rebuilds_[node_id] = {replica_index, source_host, target_host};
  return nullptr;
}

const HostOffer* Rebuilder::choose_offer(const NodeConfig& node, size_t replica_index,
                                         uint64_t stored_bytes) const {
  std::vector<std::pair<std::string, const HostOffer*>> candidates;
  for (const auto& entry : offers_) {
    const std::string& host = entry.first;
    const bool has_replica = std::ranges::any_of(node.replicas, [&](const ReplicaConfig& replica) {
      return get_address_host(replica.address) == host;
    });
    const bool is_busy = std::ranges::any_of(
        rebuilds_, [&](const auto& rebuild) { return rebuild.second.target_host == host; });
    if (!has_replica && !is_busy && entry.second.value.free_bytes / kRoomFactor >= stored_bytes) {
      candidates.emplace_back(host, &entry.second.value);
    }
  }
  if (candidates.empty()) return nullptr;
  std::map<std::string, HostLoad> loads = get_host_loads();
  const auto get_cost = [&](const auto& candidate) {
    const std::string& zone = candidate.second->zone;
    const size_t same_zone_count = std::ranges::count(node.replicas, zone, &ReplicaConfig::zone) -
                                   (node.replicas[replica_index].zone == zone);
    const HostLoad& load = loads[candidate.first];
    return std::tuple(same_zone_count, replica_index == 0 ? load.preferred_replica_count : 0,
                      load.replica_count);
  };
  return std::ranges::min(candidates, {}, get_cost).second;
}

std::map<std::string, Rebuilder::HostLoad> Rebuilder::get_host_loads() const {
  std::map<std::string, HostLoad> loads;
  for (const NodeConfig& node : keeper_.get_state().membership.nodes) {
    ++loads[get_address_host(node.replicas.front().address)].preferred_replica_count;
    for (const ReplicaConfig& replica : node.replicas) {
      ++loads[get_address_host(replica.address)].replica_count;
    }
  }
  return loads;
}

void Rebuilder::describe_rebuilds(std::vector<NodeStatus>& nodes) const {
  for (const auto& [key, outage] : outages_) {
    const auto& [node_id, address] = key;
    const std::optional<size_t> index = replicas_.get_supervisor(node_id).find_replica(address);
    if (!index || nodes[node_id].replicas[*index].role != ReplicaRole::kDown) continue;
    const Duration remaining_time =
        outage.start_time + *options_.rebuild_delay - scheduler_.get_time();
    std::string& problem = nodes[node_id].replicas[*index].problem;
    if (!problem.empty()) continue;
    problem =
        outage.wait_reason != nullptr
            ? fmt::format("its rebuild waits, because {}", outage.wait_reason)
            : fmt::format("its rebuild is due in {} s", std::max<int64_t>(remaining_time / 1s, 0));
  }
}

}  // namespace minitx

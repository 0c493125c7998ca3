#include "manager/slow_host_detector.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "config/address.h"
#include "protocol/backoff.h"

namespace minitx {
namespace {

constexpr int kSlowFactor = 8;
// One stall cannot fail this many checks, since a response time is reported for at most 2 s.
constexpr uint32_t kRequiredCheckCount = 4;
constexpr int kMaxHoldFactor = 32;

struct HostPairs {
  std::vector<std::string_view> peers;
  Duration best_time = Duration::max();

  void add_pair(std::string_view peer, Duration time) {
    peers.push_back(peer);
    best_time = std::min(best_time, time);
  }
};

Duration compute_median(std::vector<Duration> values) {
  const auto median = values.begin() + std::ssize(values) / 2;
  std::ranges::nth_element(values, median);
  return *median;
}

}  // namespace

std::set<std::string> find_slow_hosts(const PairResponseTimes& response_times,
                                      Duration min_response_time) {
  std::map<std::string_view, HostPairs> hosts;
  for (const auto& [pair, time] : response_times) {
    hosts[pair.first].add_pair(pair.second, time);
    hosts[pair.second].add_pair(pair.first, time);
  }
  std::set<std::string> slow_hosts;
  for (const auto& [host, pairs] : hosts) {
    const Duration best_time = pairs.best_time;
    if (best_time < min_response_time) continue;
    // The only peer of a host may be the slow one.
    if (pairs.peers.size() == 1 && hosts.at(pairs.peers[0]).best_time >= min_response_time)
      continue;
    std::vector<Duration> other_times;
    for (const auto& [pair, time] : response_times) {
      if (pair.first != host && pair.second != host) other_times.push_back(time);
    }
    if (!other_times.empty() && best_time / kSlowFactor >= compute_median(std::move(other_times))) {
      slow_hosts.emplace(host);
    }
  }
  return slow_hosts;
}

SlowHostDetector::SlowHostDetector(const ManagerOptions& options, Scheduler& scheduler,
                                   StateKeeper& keeper, ReplicaDirectory& replicas)
    : options_(options),
      scheduler_(scheduler),
      keeper_(keeper),
      replicas_(replicas),
      timer_(scheduler) {
  check_hosts();
}

void SlowHostDetector::check_hosts() {
  timer_.start_after(options_.host_check_interval, [this] { check_hosts(); });
  const std::set<std::string> slow_names =
      find_slow_hosts(collect_response_times(), options_.slow_host_response_time);
  for (const std::string& name : slow_names) record_slow_check(name, hosts_[name]);
  if (hosts_.empty()) return;

  const TimePoint now = scheduler_.get_time();
  const std::vector<NodeConfig>& nodes = keeper_.get_stored_state().membership.nodes;
  for (NodeId node_id = 0; node_id < nodes.size(); ++node_id) {
    std::vector<bool> slow_flags;
    for (const ReplicaConfig& replica : nodes[node_id].replicas) {
      const auto host = hosts_.find(get_address_host(replica.address));
      slow_flags.push_back(host != hosts_.end() && now < host->second.end_time);
    }
    replicas_.get_supervisor(node_id).avoid_slow_hosts(slow_flags);
  }
  for (auto& [name, host] : hosts_) {
    if (!slow_names.contains(name)) host.consecutive_count = 0;
  }
  std::erase_if(hosts_, [&](const auto& entry) {
    return entry.second.consecutive_count == 0 &&
           entry.second.end_time < now - options_.slow_host_hold_time * kMaxHoldFactor;
  });
}

void SlowHostDetector::record_slow_check(const std::string& name, Host& host) {
  const TimePoint now = scheduler_.get_time();
  if (++host.consecutive_count < kRequiredCheckCount) return;
  if (now >= host.end_time) {
    spdlog::warn("a host is slow: host={}", name);
    ++host.episode_count;
  }
  // The load of its primaries may be what slows the host, so their return is delayed each time.
  host.end_time = now + double_duration(options_.slow_host_hold_time, host.episode_count - 1,
                                        options_.slow_host_hold_time * kMaxHoldFactor);
}

PairResponseTimes SlowHostDetector::collect_response_times() const {
  // By the hosts of the primary and the follower.
  std::map<std::pair<std::string, std::string>, std::vector<Duration>> samples;
  const std::vector<NodeConfig>& nodes = keeper_.get_stored_state().membership.nodes;
  for (NodeId node_id = 0; node_id < nodes.size(); ++node_id) {
    const NodeSupervisor& supervisor = replicas_.get_supervisor(node_id);
    const std::optional<size_t> index = supervisor.find_primary();
    if (!index) continue;
    const std::string host = get_address_host(nodes[node_id].replicas[*index].address);
    for (const FollowerStatus& follower : supervisor.get_replica_status(*index).followers) {
      if (follower.response_time == Duration::zero() ||
          !supervisor.find_replica(follower.address)) {
        continue;
      }
      samples[{host, get_address_host(follower.address)}].push_back(follower.response_time);
    }
  }
  PairResponseTimes response_times;
  for (auto& [pair, values] : samples) {
    if (pair.first == pair.second) continue;
    const Duration median = compute_median(std::move(values));
    Duration& time =
        response_times.try_emplace(std::minmax(pair.first, pair.second), median).first->second;
    time = std::min(time, median);
  }
  return response_times;
}

}  // namespace minitx

#include "administration/administration_client.h"

#include <absl/strings/str_join.h>

#include <algorithm>
#include <cstring>
#include <set>

#include "config/cluster_file.h"
#include "control/former_addresses.h"
#include "control/quorum.h"
#include "manager/membership_changes.h"
#include "runtime/tcp_network.h"

namespace minitx {

// One connection: a Hello, a request, and the messages up to the reply.
class AdministrationClient::Exchange final : public ConnectionHandler {
 public:
  Exchange(Network& network, const std::string& address, const Hello& hello, ByteView request,
           MessageType reply_type)
      : reply_type_(reply_type), connection_(network.connect(address, *this)) {
    send_message(*connection_, hello);
    if (!request.empty()) {
      std::memcpy(connection_->append_message(request.size()), request.data(), request.size());
    }
  }

  bool is_finished() const { return connection_ == nullptr; }
  bool was_refused() const { return was_refused_; }
  const Status& get_status() const { return status_; }
  const FailureLog& get_failure_log() const { return failure_log_; }
  // Returns a membership that preceded the reply, or one with version 0.
  const Membership& get_membership() const { return membership_; }

  template <typename Reply>
  StatusOr<Reply> decode_reply() const {
    MINITX_RETURN_IF_ERROR(status_);
    if (std::optional<Reply> reply = decode_message<Reply>(reply_)) return *std::move(reply);
    return make_error(StatusCode::kCorruption, "malformed reply: type={} length={}", Reply::kType,
                      reply_.size());
  }

 private:
  void handle_message(ByteView message) override {
    if (const auto refusal = decode_message<Refusal>(message)) {
      was_refused_ = true;
      finish({refusal->code, refusal->message});
    } else if (const auto entries = decode_message<FailureEntries>(message)) {
      Status status = failure_log_.merge_entries(entries->start_epoch, entries->entries);
      if (!status.ok()) finish(std::move(status));
    } else if (get_message_type(message) == reply_type_) {
      reply_ = message;
      finish({});
    } else if (auto membership = decode_message<Membership>(message)) {
      membership_ = *std::move(membership);
    }
  }

  void handle_close(const Status& reason) override { finish(reason); }

  void finish(Status status) {
    status_ = std::move(status);
    connection_.reset();
  }

  MessageType reply_type_;
  Status status_{StatusCode::kUnavailable, "no answer within the timeout"};
  bool was_refused_ = false;
  Bytes reply_;
  FailureLog failure_log_;
  Membership membership_;
  std::unique_ptr<Connection> connection_;
};

namespace {

constexpr Duration kRetryInterval = 100ms;
constexpr Duration kDiscoveryInterval = 1s;
constexpr Duration kLookupTimeout = 30s;
// One failed probe may be due to a lost packet or to a busy host.
constexpr size_t kLinkProbeAttemptCount = 2;

std::vector<std::pair<NodeId, std::string>> list_replica_addresses(const ClusterConfig& config,
                                                                   NodeId first_node_id = 0) {
  std::vector<std::pair<NodeId, std::string>> addresses;
  for (NodeId node_id = first_node_id; node_id < config.nodes.size(); ++node_id) {
    for (const ReplicaConfig& replica : config.nodes[node_id].replicas) {
      addresses.emplace_back(node_id, replica.address);
    }
  }
  return addresses;
}

// The node is planned, or the leader has an old state.
void describe_unlisted_node(NodeStatus& node) {
  const bool has_unformatted_replica =
      std::ranges::any_of(node.replicas, [](const ReplicaStatus& replica) {
        return replica.role != ReplicaRole::kDown && !replica.is_intact && replica.is_fenced;
      });
  node.wait_kind = WaitKind::kNotJoined;
  node.needs_operator = has_unformatted_replica;
  node.wait_reason =
      "cluster.toml lists the node, but it joins only once all its replicas run on formatted "
      "directories, and a majority of every other node runs";
}

void derive_node_status(NodeStatus& node) {
  for (const ReplicaStatus& replica : node.replicas) {
    node.ballot = std::max(node.ballot, replica.ballot);
  }
  const size_t follower_count =
      std::ranges::count_if(node.replicas, [&](const ReplicaStatus& replica) {
        return is_following(replica) && replica.ballot == node.ballot;
      });
  const ReplicaStatus* primary = find_primary(node);
  const bool is_serving = primary != nullptr;
  node.is_available =
      is_serving && is_current(*primary) && is_majority(follower_count + 1, node.replicas.size());
  if (!node.is_available) {
    node.wait_kind = is_serving ? WaitKind::kNoFollowers : WaitKind::kElection;
    node.wait_reason = is_serving ? "the primary lacks a majority"
                                  : "no primary, and no manager is running to elect one";
  } else if (primary->is_commit_stalled) {
    node.is_available = false;
    node.wait_kind = WaitKind::kCommitStall;
    node.wait_reason = kCommitStallReason;
  }
}

// Returns whether the node may commit through replicas that the leader does not reach.
bool may_serve_without_leader(const NodeStatus& node) {
  return !node.is_available && node.wait_kind != WaitKind::kDataLoss &&
         std::ranges::count(node.replicas, ReplicaRole::kDown, &ReplicaStatus::role) != 0;
}

// A node of up to two replicas has no failover. Any other problem would also fail the probes.
bool should_probe_links(const NodeStatus& node) {
  return node.is_available && node.replicas.size() > 2 &&
         std::ranges::all_of(node.replicas, [](const ReplicaStatus& replica) {
           return is_current(replica) && replica.problem.empty();
         });
}

// Adopts the replicas' own `answers` if they prove that the node commits. Returns whether it does.
bool adopt_serving_replicas(std::span<const ReplicaStatus> answers, NodeStatus& node) {
  NodeStatus surveyed{.config = node.config,
                      .claimed_lost_lsn = node.claimed_lost_lsn,
                      .replicas = {answers.begin(), answers.end()}};
  derive_node_status(surveyed);
  if (!surveyed.is_available) return false;
  for (size_t index = 0; index < answers.size(); ++index) {
    surveyed.replicas[index].is_excluded = node.replicas[index].is_excluded;
  }
  node = std::move(surveyed);
  return true;
}

}  // namespace

std::string_view get_role_name(ManagerRole role) {
  return role == ManagerRole::kLeader    ? "leader"
         : role == ManagerRole::kStandby ? "standby"
                                         : "down";
}

uint64_t get_statistic(const ReplicaStatus& replica, std::string_view name) {
  for (const Statistic& statistic : replica.statistics) {
    if (statistic.name == name) return statistic.value;
  }
  return 0;
}

LatencyHistogram get_histogram(const ReplicaStatus& replica, std::string_view name) {
  for (const HistogramStatistic& histogram : replica.histograms) {
    if (histogram.name == name) return histogram.value;
  }
  return {};
}

const ReplicaStatus* find_primary(const NodeStatus& node) {
  for (const ReplicaStatus& replica : node.replicas) {
    if (replica.is_serving && replica.ballot == node.ballot) return &replica;
  }
  return nullptr;
}

StatusOr<std::unique_ptr<AdministrationClient>> AdministrationClient::create(ClusterConfig config) {
  raise_descriptor_limit();
  std::unique_ptr<AdministrationClient> client(new AdministrationClient(std::move(config)));
  MINITX_ASSIGN_OR_RETURN(client->loop_, EventLoop::create());
  MINITX_ASSIGN_OR_RETURN(
      client->network_,
      create_tcp_network(*client->loop_,
                         {.credentials_directory = client->config_.credentials_directory,
                          .credential = Credential::kCluster,
                          .owner_id = client->config_.owner_id}));
  return client;
}

StatusOr<std::unique_ptr<AdministrationClient>> AdministrationClient::create(
    const std::string& cluster_file) {
  MINITX_ASSIGN_OR_RETURN(ClusterConfig config, load_cluster_config(cluster_file));
  return create(std::move(config));
}

ClusterReport AdministrationClient::get_cluster_report() {
  ClusterReport report = poll_managers();
  const size_t reported_count = report.status.nodes.size();
  const std::vector<ReplicaStatus> replicas =
      poll_replicas(list_replica_addresses(config_, reported_count));
  auto first_replica = replicas.begin();
  for (const NodeConfig& config : std::span(config_.nodes).subspan(reported_count)) {
    NodeStatus& node = report.status.nodes.emplace_back(NodeStatus{.config = config});
    node.replicas.assign(first_replica, first_replica + std::ssize(config.replicas));
    first_replica += std::ssize(config.replicas);
    report.has_leader() ? describe_unlisted_node(node) : derive_node_status(node);
  }
  for (const ReplicaStatus& replica : replicas) {
    report.status.failure_epoch = std::max<FailureEpoch>(report.status.failure_epoch,
                                                         get_statistic(replica, "failure_epoch"));
  }
  return report;
}

bool AdministrationClient::update_nodes_without_leader(const ClusterReport& report) {
  std::set<std::string> down_addresses;
  for (const NodeStatus& node : report.status.nodes) {
    for (size_t index = 0; index < node.replicas.size(); ++index) {
      if (node.replicas[index].role != ReplicaRole::kDown) continue;
      down_addresses.insert(node.config.replicas[index].address);
    }
  }
  const std::vector<NodeConfig> old_nodes = config_.nodes;
  const size_t node_count = survey_replicas(std::move(down_addresses)).membership.nodes.size();
  // As under a leader, a planned node counts only if cluster.toml lists it.
  config_.nodes.resize(std::min(config_.nodes.size(), std::max(old_nodes.size(), node_count)));
  return encode(config_.nodes) != encode(old_nodes);
}

ClusterReport AdministrationClient::get_availability_report() {
  ClusterReport report = get_cluster_report();
  if (!report.has_leader() && update_nodes_without_leader(report)) report = get_cluster_report();
  std::vector<NodeId> node_ids;
  std::vector<std::pair<NodeId, std::string>> targets;
  for (NodeId node_id = 0; node_id < report.status.nodes.size() && report.has_leader(); ++node_id) {
    const NodeStatus& node = report.status.nodes[node_id];
    if (node.wait_kind == WaitKind::kNotJoined || !may_serve_without_leader(node)) continue;
    node_ids.push_back(node_id);
    for (const ReplicaConfig& replica : node.config.replicas) {
      targets.emplace_back(node_id, replica.address);
    }
  }
  const std::vector<ReplicaStatus> replicas = poll_replicas(targets);
  std::span answers(replicas);
  for (const NodeId node_id : node_ids) {
    NodeStatus& node = report.status.nodes[node_id];
    if (adopt_serving_replicas(answers.first(node.replicas.size()), node)) {
      report.unsupervised_node_ids.push_back(node_id);
    }
    answers = answers.subspan(node.replicas.size());
  }
  return report;
}

ClusterReport AdministrationClient::get_health_report() {
  ClusterReport report = get_availability_report();
  if (report.status.manager_count != 0) check_manager_disks(report);
  probe_follower_links(report);
  return report;
}

void AdministrationClient::check_manager_disks(ClusterReport& report) {
  loop_->read_clock();
  const Hello hello{.cluster_id = config_.cluster_id, .purpose = ConnectionPurpose::kConsensus};
  std::vector<std::string>& lagging_managers = report.status.lagging_managers;
  std::vector<std::string> addresses;
  Exchanges exchanges;
  for (const ManagerStatus& manager : report.managers) {
    if (manager.role == ManagerRole::kDown ||
        std::ranges::count(lagging_managers, manager.address) != 0) {
      continue;
    }
    addresses.push_back(manager.address);
    exchanges.push_back(std::make_unique<Exchange>(
        *network_, manager.address, hello, encode(CheckManagerDisk::kType, CheckManagerDisk{}),
        CheckManagerDisk::kType));
  }
  wait_for_exchanges(exchanges);
  for (size_t index = 0; index < exchanges.size(); ++index) {
    if (!exchanges[index]->is_finished()) lagging_managers.push_back(addresses[index]);
    const StatusOr<CheckManagerDisk> answer = exchanges[index]->decode_reply<CheckManagerDisk>();
    if (!answer.ok()) continue;
    // A manager that is down or lags is a problem by itself.
    std::vector<std::string> peers = answer->unreachable_managers;
    std::erase_if(peers,
                  [&](const auto& peer) { return std::ranges::count(addresses, peer) == 0; });
    if (peers.empty()) continue;
    report.link_problems[addresses[index]] =
        fmt::format("does not reach {}, so the loss of the leader may stop the failovers",
                    absl::StrJoin(peers, ", "));
  }
}

void AdministrationClient::probe_follower_links(ClusterReport& report) {
  std::vector<std::pair<NodeId, std::string>> targets;
  for (NodeId node_id = 0; node_id < report.status.nodes.size(); ++node_id) {
    const NodeStatus& node = report.status.nodes[node_id];
    if (!should_probe_links(node)) continue;
    for (size_t index = 0; index < node.replicas.size(); ++index) {
      if (node.replicas[index].role != ReplicaRole::kFollower) continue;
      targets.emplace_back(node_id, node.config.replicas[index].address);
    }
  }
  ProbeLinks request;
  for (const ManagerStatus& manager : report.managers) {
    if (manager.role == ManagerRole::kStandby) request.standby_addresses.push_back(manager.address);
  }
  for (size_t attempt = 0; attempt < kLinkProbeAttemptCount; ++attempt) {
    const std::vector<ReplicaStatus> answers =
        call_replicas(targets, encode(ProbeLinks::kType, request));
    for (size_t index = 0; index < targets.size(); ++index) {
      report.link_problems.erase(targets[index].second);
      if (answers[index].role == ReplicaRole::kDown || answers[index].problem.empty()) continue;
      report.link_problems[targets[index].second] = answers[index].problem;
    }
    std::erase_if(
        targets, [&](const auto& target) { return !report.link_problems.contains(target.second); });
  }
}

ClusterReport AdministrationClient::poll_managers() {
  const Exchanges exchanges =
      start_manager_exchanges(encode(GetClusterStatus::kType), ClusterStatus::kType);
  wait_for_exchanges(exchanges);
  ClusterReport report;
  for (size_t index = 0; index < exchanges.size(); ++index) {
    StatusOr<ClusterStatus> reply = exchanges[index]->decode_reply<ClusterStatus>();
    ManagerStatus& manager = report.managers.emplace_back(ManagerStatus{
        .address = config_.managers[index].address, .problem = reply.status().message()});
    if (reply.ok()) {
      manager.role = ManagerRole::kLeader;
      report.status = *std::move(reply);
      for (NodeId node_id = 0; node_id < report.status.nodes.size(); ++node_id) {
        adopt_node(node_id, report.status.nodes[node_id].config);
      }
    } else if (exchanges[index]->was_refused() &&
               reply.status().code() == StatusCode::kUnavailable) {
      manager.role = ManagerRole::kStandby;
    }
  }
  return report;
}

std::vector<ReplicaStatus> AdministrationClient::poll_replicas(
    const std::vector<std::pair<NodeId, std::string>>& node_ids_and_addresses) {
  return call_replicas(node_ids_and_addresses, encode(GetReplicaStatus::kType));
}

Status AdministrationClient::check_node_size(const std::vector<NodeId>& node_ids,
                                             uint64_t size_bytes) {
  std::vector<std::pair<NodeId, std::string>> targets;
  for (const NodeId node_id : node_ids) {
    for (const ReplicaConfig& replica : config_.nodes[node_id].replicas) {
      targets.emplace_back(node_id, replica.address);
    }
  }
  const std::vector<ReplicaStatus> replicas =
      call_replicas(targets, encode(CheckNodeSize::kType, CheckNodeSize{size_bytes}));
  std::vector<size_t> answer_counts(config_.nodes.size());
  for (size_t index = 0; index < targets.size(); ++index) {
    if (replicas[index].role == ReplicaRole::kDown) continue;
    const auto& [node_id, address] = targets[index];
    ++answer_counts[node_id];
    if (replicas[index].problem.empty()) continue;
    return make_error(StatusCode::kResourceExhausted, "the replica of node {} at {} {}", node_id,
                      address, replicas[index].problem);
  }
  for (const NodeId node_id : node_ids) {
    const size_t replica_count = config_.nodes[node_id].replicas.size();
    if (answer_counts[node_id] >= get_majority_count(replica_count)) continue;
    return make_error(StatusCode::kUnavailable,
                      "too few replicas confirmed that the size fits their address space: "
                      "node_id={} answer_count={} replica_count={}; start them first",
                      node_id, answer_counts[node_id], replica_count);
  }
  return {};
}

Status AdministrationClient::reconfigure_managers(const SetManagers& request) {
  return call_leader(encode(SetManagers::kType, request), ManagerAddresses::kType, kChangeTimeout)
      .status();
}

ReplicaSurvey AdministrationClient::survey_replicas(std::set<std::string> skipped_addresses) {
  ReplicaSurvey survey;
  std::set<std::string> queried_addresses = std::move(skipped_addresses);
  std::set<uint64_t> merged_digests;
  // An answer can name further replicas.
  while (true) {
    loop_->read_clock();
    std::vector<std::string> addresses;
    Exchanges exchanges;
    for (const auto& [node_id, address] : list_replica_addresses(config_)) {
      if (!queried_addresses.insert(address).second) continue;
      const Hello hello{.cluster_id = config_.cluster_id,
                        .purpose = ConnectionPurpose::kSubscriber,
                        .node_id = node_id};
      addresses.push_back(address);
      exchanges.push_back(std::make_unique<Exchange>(*network_, address, hello, ByteView(),
                                                     ManagerAddresses::kType));
    }
    if (exchanges.empty()) return survey;
    wait_for_exchanges(exchanges);
    for (size_t index = 0; index < exchanges.size(); ++index) {
      const StatusOr<ManagerAddresses> reply = exchanges[index]->decode_reply<ManagerAddresses>();
      if (reply.ok()) survey.managers_by_replica[addresses[index]] = reply->addresses;
      const Membership& membership = exchanges[index]->get_membership();
      survey.has_replica_without_membership |= reply.ok() && membership.version == 0;
      if (!merged_digests.insert(compute_membership_digest(membership)).second) continue;
      StatusOr<Membership> merged = merge_memberships(survey.membership, membership);
      if (merged.ok()) survey.membership = *std::move(merged);
    }
    adopt_membership(survey.membership);
  }
}

void AdministrationClient::discover_managers() {
  for (const auto& [replica_address, addresses] : survey_replicas().managers_by_replica) {
    for (const std::string& address : addresses) {
      if (std::ranges::count(config_.managers, address, &ManagerConfig::address) == 0) {
        config_.managers.push_back({address});
      }
    }
  }
}

std::map<std::string, ReplicaStatus> AdministrationClient::announce_managers(
    const SetManagers& request) {
  const auto targets = list_replica_addresses(config_);
  std::vector<ReplicaStatus> replicas = call_replicas(targets, encode(SetManagers::kType, request));
  std::map<std::string, ReplicaStatus> answers;
  for (size_t index = 0; index < targets.size(); ++index) {
    answers[targets[index].second] = std::move(replicas[index]);
  }
  return answers;
}

std::vector<ReplicaStatus> AdministrationClient::call_replicas(
    const std::vector<std::pair<NodeId, std::string>>& node_ids_and_addresses, ByteView request) {
  loop_->read_clock();
  Exchanges exchanges;
  for (const auto& [node_id, address] : node_ids_and_addresses) {
    const Hello hello{.cluster_id = config_.cluster_id,
                      .purpose = ConnectionPurpose::kAdministration,
                      .node_id = node_id};
    exchanges.push_back(
        std::make_unique<Exchange>(*network_, address, hello, request, ReplicaStatusReply::kType));
  }
  wait_for_exchanges(exchanges);
  std::vector<ReplicaStatus> replicas;
  for (const auto& exchange : exchanges) {
    const StatusOr<ReplicaStatusReply> reply = exchange->decode_reply<ReplicaStatusReply>();
    replicas.push_back(reply.ok() ? reply->status
                                  : ReplicaStatus{.problem = reply.status().message()});
  }
  return replicas;
}

StatusOr<ManagerState> AdministrationClient::get_manager_state(Duration timeout) {
  MINITX_ASSIGN_OR_RETURN(const auto exchange, call_leader({}, Membership::kType, timeout));
  MINITX_ASSIGN_OR_RETURN(Membership membership, exchange->decode_reply<Membership>());
  adopt_membership(membership);
  return ManagerState{std::move(membership), exchange->get_failure_log()};
}

StatusOr<ChangeReply> AdministrationClient::apply_encoded_change(ByteView request,
                                                                 Duration timeout) {
  MINITX_ASSIGN_OR_RETURN(const auto exchange, call_leader(request, ChangeReply::kType, timeout));
  MINITX_ASSIGN_OR_RETURN(ChangeReply reply, exchange->decode_reply<ChangeReply>());
  adopt_membership(reply.membership);
  return reply;
}

// The manager has each path as it was when the replica joined. The file's is the one in use, and
// differs if the cluster's directory has moved.
void AdministrationClient::adopt_node(NodeId node_id, NodeConfig& node) {
  config_.nodes.resize(std::max<size_t>(config_.nodes.size(), node_id + 1));
  for (ReplicaConfig& replica : node.replicas) {
    for (const ReplicaConfig& known_replica : config_.nodes[node_id].replicas) {
      if (known_replica.address == replica.address) replica = known_replica;
    }
  }
  config_.nodes[node_id] = node;
}

// Keeps the further nodes of the file: a reverted manager learns of them when their replicas start.
// Canceled nodes are the exception.
void AdministrationClient::adopt_membership(Membership& membership) {
  config_.nodes.resize(count_uncanceled_nodes(config_.nodes, membership));
  for (NodeId node_id = 0; node_id < membership.nodes.size(); ++node_id) {
    adopt_node(node_id, membership.nodes[node_id]);
  }
  for (size_t index = 0; index < membership.planned_nodes.size(); ++index) {
    adopt_node(membership.nodes.size() + index, membership.planned_nodes[index]);
  }
}

AdministrationClient::Exchanges AdministrationClient::start_manager_exchanges(
    ByteView request, MessageType reply_type) {
  loop_->read_clock();
  const Hello hello{.cluster_id = config_.cluster_id,
                    .purpose = request.empty() ? ConnectionPurpose::kSubscriber
                               : get_message_type(request) == SetManagers::kType
                                   ? ConnectionPurpose::kConsensus
                                   : ConnectionPurpose::kAdministration};
  Exchanges exchanges;
  for (const ManagerConfig& manager : config_.managers) {
    exchanges.push_back(
        std::make_unique<Exchange>(*network_, manager.address, hello, request, reply_type));
  }
  return exchanges;
}

void AdministrationClient::wait_for_exchanges(const Exchanges& exchanges, bool stops_at_success) {
  const auto has_succeeded = [](const auto& exchange) { return exchange->get_status().ok(); };
  const auto is_finished = [&] {
    return std::ranges::all_of(exchanges, &Exchange::is_finished) ||
           (stops_at_success && std::ranges::any_of(exchanges, has_succeeded));
  };
  // A slow name server must not make a running process look stopped.
  loop_->run_until([&] { return !network_->has_pending_lookup() || is_finished(); },
                   kLookupTimeout);
  loop_->run_until(is_finished, kStatusTimeout);
}

StatusOr<std::unique_ptr<AdministrationClient::Exchange>> AdministrationClient::call_leader(
    ByteView request, MessageType reply_type, Duration timeout) {
  const TimePoint deadline = loop_->read_clock() + timeout;
  TimePoint discovery_time = TimePoint::min();
  while (true) {
    Exchanges exchanges = start_manager_exchanges(request, reply_type);
    wait_for_exchanges(exchanges, /*stops_at_success=*/true);
    for (auto& exchange : exchanges) {
      if (exchange->get_status().ok()) return std::move(exchange);
    }
    for (const auto& exchange : exchanges) {
      if (exchange->was_refused() && exchange->get_status().code() != StatusCode::kUnavailable) {
        return exchange->get_status();
      }
    }
    if (loop_->read_clock() >= deadline) {
      // Only the leader's refusal has the reason.
      std::string message = "no manager accepted the request";
      for (size_t index = 0; index < exchanges.size(); ++index) {
        message += fmt::format("; {}: {}", config_.managers[index].address,
                               exchanges[index]->get_status().message());
      }
      return Status(StatusCode::kUnavailable, message);
    }
    if (discovers_managers_ && loop_->read_clock() >= discovery_time &&
        std::ranges::none_of(exchanges, &Exchange::was_refused)) {
      discover_managers();
      discovery_time = loop_->read_clock() + kDiscoveryInterval;
    }
    loop_->run_until([] { return false; }, kRetryInterval);
  }
}

}  // namespace minitx

#include "cli/manager_move.h"

#include <absl/functional/function_ref.h>
#include <absl/strings/str_join.h>

#include <algorithm>
#include <set>

#include "cli/cluster_options.h"
#include "cli/etcd_state.h"
#include "config/address.h"
#include "config/files.h"
#include "config/text.h"
#include "control/former_addresses.h"
#include "control/manager_list.h"
#include "control/quorum.h"
#include "control/replacement_rule.h"
#include "salvage/local_directories.h"

namespace minitx::cli {
namespace {

// A sync on a busy disk can outlast the timeout of one announcement.
constexpr int kMaxAnnouncementCount = 5;

bool is_listed(const std::vector<ManagerConfig>& managers, const std::string& address) {
  return std::ranges::any_of(managers, [&](const ManagerConfig& manager) {
    return manager.address == address || std::ranges::count(manager.former_addresses, address) != 0;
  });
}

// Returns whether a manager answers at one of `addresses` that `config` has never listed.
StatusOr<bool> has_unlisted_manager(const ClusterConfig& config,
                                    const std::vector<std::string>& addresses) {
  ClusterConfig other_config = config;
  other_config.managers.clear();
  for (const std::string& address : addresses) {
    if (!is_listed(config.managers, address)) other_config.managers.push_back({address});
  }
  if (other_config.managers.empty()) return false;
  MINITX_ASSIGN_OR_RETURN(const auto client, AdministrationClient::create(other_config));
  return std::ranges::any_of(client->poll_managers().managers, [](const ManagerStatus& manager) {
    return manager.role != ManagerRole::kDown;
  });
}

// Fails if the replicas use managers that were added or moved after `config` was written.
Status check_manager_list(const ClusterConfig& config, const ReplicaSurvey& survey) {
  std::set<std::vector<std::string>> checked_lists = {list_manager_addresses(config.managers)};
  for (const auto& [replica_address, addresses] : survey.managers_by_replica) {
    if (!checked_lists.insert(addresses).second) continue;
    if (addresses.size() <= config.managers.size()) {
      MINITX_ASSIGN_OR_RETURN(const bool is_outdated, has_unlisted_manager(config, addresses));
      if (!is_outdated) continue;
    }
    return make_error(StatusCode::kFailedPrecondition,
                      "the file's list of managers is outdated; install the current cluster.toml: "
                      "replica_address={} managers={}",
                      replica_address, absl::StrJoin(addresses, ","));
  }
  return {};
}

// Fails unless a majority of each node `approves`. No planned node has served, so none is needed.
// With `accepts_half`, half of a node suffices. That fences the old list, but excludes no
// concurrent move, so it requires decide_move_in_etcd or find_stored_successor.
Status check_node_quorums(const ClusterConfig& config, const Membership& membership,
                          bool accepts_half, std::string_view problem,
                          absl::FunctionRef<bool(const std::string& address)> approves) {
  for (NodeId node_id = 0; node_id < config.nodes.size(); ++node_id) {
    if (node_id >= membership.nodes.size() &&
        node_id < membership.nodes.size() + membership.planned_nodes.size()) {
      continue;
    }
    const std::vector<ReplicaConfig>& replicas = config.nodes[node_id].replicas;
    const size_t answer_count = std::ranges::count_if(replicas, approves, &ReplicaConfig::address);
    const size_t required_count =
        accepts_half ? get_blocking_count(replicas.size()) : get_majority_count(replicas.size());
    if (answer_count >= required_count) continue;
    return make_error(StatusCode::kFailedPrecondition,
                      "{}: node_id={} answer_count={} required_count={}; start or repair them, and "
                      "repeat this command. If their disks are destroyed, use `minitx resume` or, "
                      "without a leading manager, `minitx salvage`",
                      problem, node_id, answer_count, required_count);
  }
  return {};
}

Status check_answer_counts(const ClusterConfig& config, const ReplicaSurvey& survey,
                           bool accepts_half) {
  return check_node_quorums(
      config, survey.membership, accepts_half, "too few replicas answer to move a manager",
      [&](const std::string& address) { return survey.managers_by_replica.contains(address); });
}

// Fails if the majority of a node, among the replicas with `statuses`, needs an excluded replica.
Status check_exclusions(const ClusterConfig& config,
                        const std::map<std::string, ReplicaStatus>& statuses) {
  for (NodeId node_id = 0; config.etcd_endpoints.empty() && node_id < config.nodes.size();
       ++node_id) {
    const std::vector<ReplicaConfig>& replicas = config.nodes[node_id].replicas;
    std::vector<ReplicaStatus> node_statuses;
    for (const ReplicaConfig& replica : replicas) {
      const auto found = statuses.find(replica.address);
      node_statuses.push_back(found == statuses.end() ? ReplicaStatus{} : found->second);
    }
    const size_t absent_index =
        std::ranges::find(node_statuses, ReplicaRole::kDown, &ReplicaStatus::role) -
        node_statuses.begin();
    for (size_t index = 0; absent_index < replicas.size() && index < replicas.size(); ++index) {
      if (index == absent_index || !is_known_as_excluded(node_statuses, index)) continue;
      return make_error(StatusCode::kFailedPrecondition,
                        "an excluded replica cannot approve the move of a manager: node_id={} "
                        "excluded_address={}; start replica {}, and repeat this command. If its "
                        "disk is destroyed, restart the node's other replicas first, and run "
                        "`minitx resume` afterwards",
                        node_id, replicas[index].address, replicas[absent_index].address);
    }
  }
  return {};
}

std::map<std::string, ReplicaStatus> poll_surveyed_replicas(AdministrationClient& client,
                                                            const ReplicaSurvey& survey) {
  std::vector<std::pair<NodeId, std::string>> targets;
  for (const ClusterProcess& process : list_processes(client.get_config())) {
    if (survey.managers_by_replica.contains(process.address))
      targets.emplace_back(*process.node_id, process.address);
  }
  std::vector<ReplicaStatus> replicas = client.poll_replicas(targets);
  std::map<std::string, ReplicaStatus> statuses;
  for (size_t index = 0; index < targets.size(); ++index) {
    statuses[targets[index].second] = std::move(replicas[index]);
  }
  return statuses;
}

// The file may be older than earlier moves of the manager at `index`, whose addresses the replicas
// know.
void record_former_addresses(size_t index, const std::string& old_address,
                             const ReplicaSurvey& survey, std::vector<ManagerConfig>& managers) {
  const auto record_address = [&](const std::string& address) {
    if (!is_listed(managers, address)) managers[index].former_addresses.push_back(address);
  };
  record_address(old_address);
  std::ranges::for_each(get_former_managers(survey.membership), record_address);
  if (index < survey.membership.managers.size()) record_address(survey.membership.managers[index]);
  for (const auto& [replica_address, addresses] : survey.managers_by_replica) {
    if (addresses.size() == managers.size()) record_address(addresses[index]);
  }
}

Status check_former_managers(const ManagerList& list, const Membership& membership) {
  for (const std::string& address : list.addresses) {
    if (!is_former_manager(membership, address)) continue;
    return make_error(
        StatusCode::kFailedPrecondition,
        "the file lists a replaced manager; install the current cluster.toml: address={}", address);
  }
  return {};
}

// A majority of the old list keeps every stored change through the move. Managers that cannot elect
// a leader are not asked, and recover their state from the replicas afterwards.
Status request_consensus(AdministrationClient& client, const ManagerList& list) {
  const size_t manager_count = list.addresses.size();
  if (manager_count == 1) return {};
  const ClusterReport report = client.poll_managers();
  const size_t down_count =
      std::ranges::count(report.managers, ManagerRole::kDown, &ManagerStatus::role);
  const bool has_pending_managers = report.status.manager_count == 1;
  if (has_pending_managers || !is_majority(manager_count - down_count, manager_count)) return {};
  const Status status = client.reconfigure_managers({list.addresses});
  const bool is_leaderless =
      status.code() == StatusCode::kUnavailable && !client.poll_managers().has_leader();
  return is_leaderless ? Status() : status;
}

// Returns the address to which the only manager has been moved, if its directory is on this host
// and has stored that. It then never leads again, and no other move can be completed in this way.
std::optional<std::string> find_stored_successor(const ClusterConfig& config,
                                                 const ClusterProcess& manager) {
  if (config.managers.size() != 1 || !config.etcd_endpoints.empty()) return std::nullopt;
  const auto summaries = summarize_directories(
      config, {&manager, 1}, /*verifies_checkpoints=*/false, {[] {}, [](uint64_t) {}});
  if (!summaries.ok() || summaries->front().evidence.memberships.empty()) return std::nullopt;
  const Membership& membership = summaries->front().evidence.memberships.back();
  if (membership.managers.size() != 1 || !is_former_manager(membership, manager.address)) {
    return std::nullopt;
  }
  return membership.managers.front();
}

// Names the way to complete a move that too few replicas have stored, if the survey shows one.
Status add_completion_advice(const Status& status, const ClusterConfig& config,
                             const ReplicaSurvey& survey) {
  const std::vector<std::string>& addresses = survey.membership.managers;
  if (status.ok() || config.managers.size() != 1 || addresses.size() != 1 ||
      is_listed(config.managers, addresses.front()) ||
      !check_answer_counts(config, survey, /*accepts_half=*/true).ok()) {
    return status;
  }
  return make_error(
      status.code(),
      "{}. To complete an earlier move to {}, start the old manager, which then exits, "
      "and run `minitx replace --manager 0 --with {}` on its host",
      status.message(), addresses.front(), get_address_host(addresses.front()));
}

// Predicts the answer of the replicas, so that a move that they would refuse changes nothing.
Status check_move(const ClusterConfig& config, const ManagerList& list, const ReplicaSurvey& survey,
                  bool is_completion) {
  if (!config.etcd_endpoints.empty()) {
    MINITX_RETURN_IF_ERROR(check_former_managers(list, survey.membership));
  }
  MINITX_RETURN_IF_ERROR(check_manager_list(config, survey));
  const bool accepts_half = is_completion || !config.etcd_endpoints.empty();
  return add_completion_advice(check_answer_counts(config, survey, accepts_half), config, survey);
}

// Stores the new address of the manager at `index` in etcd, and returns it. If `config` does not
// know the address that the previous command stored, the other half of the replicas may have
// approved it. A move to the same host then returns that address, and any other move fails.
StatusOr<std::string> decide_move_in_etcd(const ClusterConfig& config, size_t index) {
  std::string address = config.managers[index].address;
  const auto make_changes = [&](const StateValues& values) -> StatusOr<StateValues> {
    const auto entry = values.find("address");
    if (entry != values.end() && !is_listed(config.managers, entry->second) &&
        std::ranges::count(list_processes(config), entry->second, &ClusterProcess::address) == 0) {
      if (get_address_host(entry->second) != get_address_host(address)) {
        return make_error(StatusCode::kFailedPrecondition,
                          "another command has moved the manager: address={}; install its "
                          "cluster.toml, or first complete that move with `minitx replace "
                          "--manager {} --with {} --no-start`, even if that host is lost",
                          entry->second, index, get_address_host(entry->second));
      }
      address = entry->second;
    }
    return StateValues{{"address", address}};
  };
  const Status status =
      update_etcd_values(config, fmt::format("manager-moves/{}/", index), make_changes);
  if (status.ok()) return address;
  return make_error(status.code(),
                    "a move with half of a node's replicas needs etcd's approval: {}",
                    status.message());
}

// Returns the number of replicas that have not synced `list`.
StatusOr<size_t> request_approval(AdministrationClient& client, const ManagerList& list,
                                  const ReplicaSurvey& survey, bool accepts_half) {
  const ClusterConfig& config = client.get_config();
  if (config.etcd_endpoints.empty()) MINITX_RETURN_IF_ERROR(request_consensus(client, list));
  SetManagers request{list.addresses, list.former_addresses};
  if (survey.has_replica_without_membership) request.default_membership = survey.membership;
  for (int attempt_count = 1;; ++attempt_count) {
    auto answers = client.announce_managers(request);
    const size_t missing_count = std::erase_if(
        answers, [](const auto& answer) { return answer.second.role == ReplicaRole::kDown; });
    Status status =
        check_node_quorums(config, survey.membership, accepts_half,
                           "too few replicas have stored the move of the manager",
                           [&](const std::string& address) { return answers.contains(address); });
    if (status.ok()) status = check_exclusions(config, answers);
    if (status.ok()) return missing_count;
    if (attempt_count == kMaxAnnouncementCount) return status;
  }
}

}  // namespace

StatusOr<bool> fetch_added_managers(MembershipEditor& editor) {
  ClusterConfig config = editor.get_config();
  const std::vector<std::string>& addresses = editor.get_membership().managers;
  if (config.managers.size() != 1 || addresses.size() <= 1 ||
      addresses.front() != config.managers.front().address) {
    return false;
  }
  // The host of a running manager has the current file.
  MINITX_ASSIGN_OR_RETURN(const bool is_any_running, has_unlisted_manager(config, addresses));
  if (is_any_running) return false;
  std::vector<std::string> hosts;
  std::ranges::transform(std::span(addresses).subspan(1), std::back_inserter(hosts),
                         get_address_host);
  MINITX_RETURN_IF_ERROR(place_managers(
      hosts, get_parent_directory(config.managers.front().data_directory),
      [&](const std::string&) { return addresses[config.managers.size()]; }, config));
  MINITX_RETURN_IF_ERROR(editor.save_managers(config.managers));
  fmt::print(
      "added {} to {}, which `add-managers` had not reached; install that file on their "
      "hosts, and run `minitx up` there\n",
      format_count(hosts.size(), "manager"), escape_text(editor.get_cluster_file()));
  return true;
}

StatusOr<bool> move_manager(MembershipEditor& editor, MovePlanner& planner, ClusterProcess manager,
                            const std::string& data_directory) {
  const ReplicaSurvey survey = editor.survey_replicas();
  // Increasing ports also avoid former addresses that the releases up to 0.4.0 did not record.
  const AddressAllocator allocate_address =
      skip_ports(editor.create_allocator(), split_address(manager.address)->port);
  ClusterConfig config = editor.get_config();
  MINITX_ASSIGN_OR_RETURN(ReplicaConfig destination,
                          planner.plan_move(config, manager, allocate_address, data_directory));
  const bool lacks_majority = !check_answer_counts(config, survey, /*accepts_half=*/false).ok();
  const std::optional<std::string> successor =
      lacks_majority ? find_stored_successor(config, manager) : std::nullopt;
  const bool is_completion =
      successor && get_address_host(*successor) == get_address_host(destination.address);
  if (is_completion) destination.address = *successor;
  config.managers[manager.index].address = destination.address;
  config.managers[manager.index].data_directory = destination.data_directory;
  record_former_addresses(manager.index, manager.address, survey, config.managers);
  MINITX_RETURN_IF_ERROR(editor.validate_change(config));
  MINITX_RETURN_IF_ERROR(
      check_move(editor.get_config(), make_manager_list(config.managers), survey, is_completion));
  MINITX_RETURN_IF_ERROR(
      check_exclusions(config, poll_surveyed_replicas(editor.get_client(), survey)));
  // The move cannot be undone, so it does not start if the file cannot be written.
  MINITX_RETURN_IF_ERROR(editor.save_nodes(config.nodes));
  if (lacks_majority && !is_completion) {
    MINITX_ASSIGN_OR_RETURN(destination.address, decide_move_in_etcd(config, manager.index));
    config.managers[manager.index].address = destination.address;
  }
  MINITX_ASSIGN_OR_RETURN(const size_t missing_count,
                          request_approval(editor.get_client(), make_manager_list(config.managers),
                                           survey, /*accepts_half=*/lacks_majority));
  MINITX_RETURN_IF_ERROR(editor.save_managers(config.managers));
  record_move(manager, destination);
  if (missing_count > 0) {
    fmt::print("{} did not confirm the new address; restart any of them that is running\n",
               format_count(missing_count, "replica"));
  }
  MINITX_ASSIGN_OR_RETURN(const size_t other_count, editor.start_processes({manager}));
  fmt::print("next: copy {} to every server and client host\n",
             escape_text(editor.get_cluster_file()));
  if (other_count > 0) {
    fmt::print("then: start the manager on {}\n", get_address_host(manager.address));
  }
  return other_count == 0;
}

}  // namespace minitx::cli

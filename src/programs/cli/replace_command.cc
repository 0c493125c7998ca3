// minitx replace: moves replicas and stopped managers to other hosts.
#include <absl/strings/str_join.h>

#include <algorithm>
#include <filesystem>
#include <set>
#include <thread>

#include "cli/cluster_options.h"
#include "cli/commands.h"
#include "cli/membership_editor.h"
#include "config/address.h"
#include "config/files.h"
#include "config/text.h"
#include "control/former_managers.h"
#include "control/quorum.h"
#include "control/replacement_rule.h"
#include "server/address_space.h"

namespace minitx::cli {
namespace {

constexpr Duration kCatchUpTimeout = 10s;
constexpr Duration kCatchUpPollInterval = 50ms;

struct ReplaceOptions {
  std::string cluster_file;
  ProcessFilter filter;
  std::vector<std::string> new_hosts;
  std::string data_directory;
  bool skips_start = false;
  bool accepts_data_loss = false;
};

// Returns the other managers, or the other replicas of the same node.
std::vector<ClusterProcess> list_siblings(const ClusterConfig& config,
                                          const ClusterProcess& process) {
  std::vector<ClusterProcess> siblings = list_processes(config);
  std::erase_if(siblings, [&](const ClusterProcess& other) {
    return other.node_id != process.node_id || other.index == process.index;
  });
  return siblings;
}

// Predicts the manager's answer, so that a command that would be refused moves no replica at all.
Status check_replica_move(const ClusterProcess& replica, const NodeStatus& node,
                          const ReplaceOptions& options) {
  Status status = check_replacement(*replica.node_id, node.replicas, replica.index);
  if (node.replicas.size() == 1 && (!status.ok() || options.data_directory.empty())) {
    return make_error(StatusCode::kInvalidArgument,
                      "{} is the only copy of its node; stop it, copy {} to the new host, and "
                      "pass that path as --data-directory",
                      replica.get_name(), replica.data_directory);
  }
  if (status.ok() || node.replicas[replica.index].role != ReplicaRole::kDown) return status;
  if (options.accepts_data_loss) return {};
  return make_error(status.code(), "{}. If they are lost for good, pass --accept-data-loss",
                    status.message());
}

// Returns whether a manager answers at one of `addresses` that `config` has never listed.
StatusOr<bool> has_unlisted_manager(const ClusterConfig& config,
                                    const std::vector<std::string>& addresses) {
  ClusterConfig other_config = config;
  other_config.managers.clear();
  for (const std::string& address : addresses) {
    const bool is_listed = std::ranges::any_of(config.managers, [&](const ManagerConfig& manager) {
      return manager.address == address ||
             std::ranges::count(manager.former_addresses, address) != 0;
    });
    if (!is_listed) other_config.managers.push_back({address});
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

// The old manager may still run behind a partition, and could replace replicas with half of a node.
Status check_replica_quorums(const ClusterConfig& config, const ReplicaSurvey& survey) {
  const std::string manager_host = get_address_host(config.managers[0].address);
  for (NodeId node_id = 0; node_id < config.nodes.size(); ++node_id) {
    const std::vector<ReplicaConfig>& replicas = config.nodes[node_id].replicas;
    size_t answer_count = 0;
    bool has_other_host = false;
    for (const ReplicaConfig& replica : replicas) {
      answer_count += survey.managers_by_replica.count(replica.address);
      has_other_host = has_other_host || get_address_host(replica.address) != manager_host;
    }
    if (!has_other_host || answer_count >= get_majority_count(replicas.size())) continue;
    return make_error(StatusCode::kFailedPrecondition,
                      "too few replicas answer to move the only manager: node_id={} "
                      "answer_count={} required_count={}; "
                      "start them or, if they are lost for good, pass --accept-data-loss",
                      node_id, answer_count, get_majority_count(replicas.size()));
  }
  return {};
}

class Replacer {
 public:
  Replacer(const ReplaceOptions& options, std::vector<Host> hosts, MembershipEditor editor)
      : options_(options), hosts_(std::move(hosts)), editor_(std::move(editor)) {}

  Status replace_processes() {
    const ClusterReport report = editor_.get_client().poll_managers();
    const bool may_match_manager = !options_.filter.node_id && !options_.filter.replica_index;
    if (report.has_leader() || !may_match_manager) {
      MINITX_RETURN_IF_ERROR(editor_.fetch_membership());
    } else {
      survey_ = editor_.survey_replicas();
    }
    MINITX_ASSIGN_OR_RETURN(const auto processes,
                            select_processes(editor_.get_config(), options_.filter));
    MINITX_RETURN_IF_ERROR(check_selection(processes, report));
    bool has_manager = true;
    for (const ClusterProcess& process : processes) {
      if (!process.is_manager()) break;
      if (report.managers[process.index].role == ManagerRole::kDown) {
        MINITX_ASSIGN_OR_RETURN(const bool has_started, replace_manager(process));
        has_manager = has_started || report.has_leader();
      } else {
        fmt::print("kept {}, which is running; to move it, stop it and pass --manager {}\n",
                   process.get_name(), process.index);
      }
    }
    if (processes.back().is_manager()) return {};
    if (has_manager) return replace_replicas();
    return {StatusCode::kUnavailable,
            "no replica has moved yet; start the new manager, and repeat this command"};
  }

 private:
  Status check_selection(const std::vector<ClusterProcess>& processes,
                         const ClusterReport& report) const {
    const ClusterProcess& last = processes.back();
    if (last.is_manager() && report.managers[last.index].role != ManagerRole::kDown) {
      return make_error(StatusCode::kFailedPrecondition,
                        "{} is running; first stop it with `minitx down --manager {}`",
                        last.get_name(), last.index);
    }
    const auto pair = std::adjacent_find(
        processes.begin(), processes.end(), [](const auto& first, const auto& second) {
          return !first.is_manager() && first.node_id == second.node_id;
        });
    if (pair != processes.end()) {
      return make_error(StatusCode::kInvalidArgument,
                        "several replicas of node {} match, and new replicas start empty; replace "
                        "one at a time with --node and --replica",
                        *pair->node_id);
    }
    const size_t replica_count = std::count_if(
        processes.begin(), processes.end(), [](const auto& other) { return !other.is_manager(); });
    if (replica_count > 1 && !options_.data_directory.empty()) {
      return make_error(StatusCode::kInvalidArgument,
                        "{} replicas match, but --data-directory requires exactly one",
                        replica_count);
    }
    return {};
  }

  // Rotating through the hosts spreads the processes of a lost host.
  StatusOr<Host> choose_host(const ClusterProcess& process) {
    const std::vector<ClusterProcess> siblings = list_siblings(editor_.get_config(), process);
    for (size_t attempt = 0; attempt < hosts_.size(); ++attempt) {
      const Host& host = hosts_[next_host_index_++ % hosts_.size()];
      const bool has_sibling = std::any_of(
          siblings.begin(), siblings.end(),
          [&](const auto& other) { return get_address_host(other.address) == host.name; });
      if (!has_sibling || is_loopback_host(host.name)) return host;
    }
    return make_error(
        StatusCode::kInvalidArgument, "every host of --with already holds another {}",
        process.is_manager() ? "manager" : fmt::format("replica of node {}", *process.node_id));
  }

  StatusOr<ReplicaConfig> plan_replacement(const ClusterProcess& process,
                                           const AddressAllocator& allocate_address) {
    MINITX_ASSIGN_OR_RETURN(const Host host, choose_host(process));
    MINITX_ASSIGN_OR_RETURN(const std::string address, allocate_address(host.name));
    // With --host, the directory is that of the one replica.
    const bool has_directory = !options_.data_directory.empty() &&
                               (!process.is_manager() || options_.filter.manager_index);
    if (has_directory) {
      return ReplicaConfig{address, std::filesystem::absolute(options_.data_directory), host.zone};
    }
    const std::string prefix =
        process.is_manager() ? "manager" : fmt::format("node-{}", *process.node_id);
    return ReplicaConfig{address,
                         fmt::format("{}/{}-{}-{}", get_parent_directory(process.data_directory),
                                     prefix, process.index, split_address(address)->port),
                         host.zone};
  }

  static void record_move(ClusterProcess& process, const ReplicaConfig& destination) {
    fmt::print("replaced {} with {} in {}\n", process.get_name(), destination.address,
               escape_text(destination.data_directory));
    process.address = destination.address;
    process.data_directory = destination.data_directory;
  }

  // `config` has the new list of managers. On etcd, any list has at most one leader.
  Status request_approval(const ClusterConfig& config) {
    if (!config.etcd_endpoints.empty()) {
      for (const ManagerConfig& manager : config.managers) {
        if (!is_former_manager(survey_.membership, manager.address)) continue;
        return make_error(
            StatusCode::kFailedPrecondition,
            "the file lists a replaced manager; install the current cluster.toml: address={}",
            manager.address);
      }
      return check_manager_list(editor_.get_config(), survey_);
    }
    if (config.managers.size() == 1) {
      MINITX_RETURN_IF_ERROR(check_manager_list(editor_.get_config(), survey_));
      return options_.accepts_data_loss ? Status()
                                        : check_replica_quorums(editor_.get_config(), survey_);
    }
    Status status = editor_.get_client().reconfigure_managers(
        {list_manager_addresses(config.managers), options_.accepts_data_loss});
    if (status.code() != StatusCode::kUnavailable) return status;
    if (options_.accepts_data_loss) {
      // Managers that start later take the new list from the file.
      const std::vector<ManagerStatus> managers = editor_.get_client().poll_managers().managers;
      return std::ranges::count(managers, ManagerRole::kDown, &ManagerStatus::role) ==
                     std::ssize(managers)
                 ? Status()
                 : status;
    }
    return make_error(
        status.code(),
        "{}; a majority of the managers must approve the move, and may still do so; start them "
        "and repeat the command or, if they are lost for good, pass --accept-data-loss",
        status.message());
  }

  // A failure does not end the move, because a leader with the new file stores them too.
  void send_former_addresses(const ManagerConfig& manager) {
    AdministrationClient& client = editor_.get_client();
    if (manager.former_addresses.empty() ||
        (client.poll_managers().has_leader() &&
         client.apply_change(RecordManagers{{manager.address}, manager.former_addresses}).ok())) {
      return;
    }
    fmt::print("no leader has stored the move yet; keep the old manager stopped\n");
  }

  // The file may be older than earlier moves of `manager`, whose addresses the replicas know.
  void record_former_addresses(const ClusterProcess& manager, ClusterConfig& config) {
    const auto record_address = [&](const std::string& address) {
      for (const ManagerConfig& entry : config.managers) {
        if (entry.address == address || std::ranges::count(entry.former_addresses, address) != 0)
          return;
      }
      config.managers[manager.index].former_addresses.push_back(address);
    };
    record_address(manager.address);
    if (survey_.managers_by_replica.empty()) survey_ = editor_.survey_replicas();
    std::ranges::for_each(get_former_managers(survey_.membership), record_address);
    for (const auto& [replica_address, addresses] : survey_.managers_by_replica) {
      if (addresses.size() == config.managers.size()) record_address(addresses[manager.index]);
    }
  }

  // Returns whether the new manager has started. It needs no copy of the old one's directory.
  StatusOr<bool> replace_manager(ClusterProcess manager) {
    // Increasing ports avoid the manager's former addresses, also in a later move in which no
    // server can list them.
    const AddressAllocator allocate_address =
        skip_ports(editor_.create_allocator(), split_address(manager.address)->port);
    MINITX_ASSIGN_OR_RETURN(const ReplicaConfig destination,
                            plan_replacement(manager, allocate_address));
    ClusterConfig config = editor_.get_config();
    ManagerConfig& entry = config.managers[manager.index];
    entry.address = destination.address;
    if (config.managers.size() > 1) record_former_addresses(manager, config);
    entry.data_directory = destination.data_directory;
    MINITX_RETURN_IF_ERROR(editor_.validate_change(config));
    MINITX_RETURN_IF_ERROR(request_approval(config));
    MINITX_RETURN_IF_ERROR(editor_.save_managers(config.managers));
    record_move(manager, destination);
    editor_.announce_managers();
    if (!config.etcd_endpoints.empty()) send_former_addresses(entry);
    MINITX_ASSIGN_OR_RETURN(const size_t other_count, editor_.start_processes({manager}));
    fmt::print("next: copy {} to every server and client host\n",
               escape_text(editor_.get_cluster_file()));
    if (other_count > 0) {
      fmt::print("then: start the manager on {}\n", get_address_host(manager.address));
    }
    return other_count == 0;
  }

  // Polls while check_replacement expects to allow the move of one of `replicas` soon.
  ClusterReport wait_for_voters(const std::vector<ClusterProcess>& replicas) {
    const auto deadline = std::chrono::steady_clock::now() + kCatchUpTimeout;
    while (true) {
      ClusterReport report = editor_.get_client().get_cluster_report();
      const bool has_joining_voter = std::ranges::any_of(replicas, [&](const auto& replica) {
        const NodeStatus& node = report.status.nodes.at(*replica.node_id);
        return check_replacement(*replica.node_id, node.replicas, replica.index).code() ==
               StatusCode::kUnavailable;
      });
      if (!has_joining_voter || std::chrono::steady_clock::now() >= deadline) return report;
      std::this_thread::sleep_for(kCatchUpPollInterval);
    }
  }

  Status replace_replicas() {
    MINITX_RETURN_IF_ERROR(editor_.fetch_membership());
    MINITX_ASSIGN_OR_RETURN(auto replicas, select_processes(editor_.get_config(), options_.filter));
    std::erase_if(replicas, std::mem_fn(&ClusterProcess::is_manager));
    const ClusterReport report = wait_for_voters(replicas);
    const AddressAllocator allocate_address = editor_.create_allocator();
    std::vector<ReplaceReplica> requests;
    for (const ClusterProcess& replica : replicas) {
      NodeStatus node = report.status.nodes.at(*replica.node_id);
      // A node's only replica keeps serving when it has lost its link to the managers.
      if (node.replicas.size() == 1 && node.replicas[0].pid == 0) {
        node.replicas = editor_.get_client().poll_replicas({{*replica.node_id, replica.address}});
      }
      MINITX_RETURN_IF_ERROR(check_replica_move(replica, node, options_));
      MINITX_ASSIGN_OR_RETURN(ReplicaConfig destination,
                              plan_replacement(replica, allocate_address));
      ClusterProcess moved_replica = replica;
      moved_replica.address = destination.address;
      MINITX_RETURN_IF_ERROR(check_local_address_space(editor_.get_config(), {&moved_replica, 1}));
      requests.push_back(
          {*replica.node_id, replica.address, std::move(destination),
           options_.accepts_data_loss && node.replicas[replica.index].role == ReplicaRole::kDown});
    }
    for (size_t index = 0; index < replicas.size(); ++index) {
      ClusterProcess& replica = replicas[index];
      ClusterConfig config = editor_.get_config();
      config.nodes[*replica.node_id].replicas[replica.index] = requests[index].new_replica;
      MINITX_RETURN_IF_ERROR(editor_.apply_change(requests[index], config));
      record_move(replica, requests[index].new_replica);
    }
    return editor_.start_replicas(replicas, "");
  }

  const ReplaceOptions& options_;
  const std::vector<Host> hosts_;
  MembershipEditor editor_;
  // Empty if a manager leads.
  ReplicaSurvey survey_;
  size_t next_host_index_ = 0;
};

Status run_replace(const ReplaceOptions& options) {
  const ProcessFilter& filter = options.filter;
  if (!filter.host && !filter.manager_index && !(filter.node_id && filter.replica_index)) {
    return {StatusCode::kInvalidArgument, "pass --host, --manager, or both --node and --replica"};
  }
  std::vector<Host> hosts;
  for (const std::string& text : options.new_hosts) {
    MINITX_ASSIGN_OR_RETURN(hosts.emplace_back(), parse_host(text));
  }
  MINITX_ASSIGN_OR_RETURN(MembershipEditor editor,
                          MembershipEditor::create(options.cluster_file, options.skips_start));
  return Replacer(options, std::move(hosts), std::move(editor)).replace_processes();
}

}  // namespace

void register_replace_command(CLI::App& app) {
  auto options = std::make_shared<ReplaceOptions>();
  CLI::App& command =
      *app.add_subcommand("replace", "Move replicas and stopped managers to other hosts");
  add_cluster_option(command, options->cluster_file);
  add_process_filter_options(command, options->filter);
  command.add_option("--with", options->new_hosts, "New hosts, used in rotation")
      ->delimiter(',')
      ->type_name("HOST[@ZONE],")
      ->required();
  command.add_option("--data-directory", options->data_directory,
                     "Default: a new directory beside the old path");
  command.add_flag("--no-start", options->skips_start, "Do not start this machine's new processes");
  command.add_flag("--accept-data-loss", options->accepts_data_loss,
                   "Replace unreachable processes although no quorum remains; if they still run, "
                   "the cluster can split");
  set_action(command, [options] { return run_replace(*options); });
}

}  // namespace minitx::cli

// minitx add-nodes, enlarge, replace and force-recovery: changes that the manager stores. Each
// also brings the nodes in cluster.toml up to date.
#include <algorithm>
#include <filesystem>

#include "administration/administration_client.h"
#include "cli/cluster_options.h"
#include "cli/commands.h"
#include "config/address.h"
#include "config/cluster_file.h"
#include "config/files.h"
#include "config/units.h"
#include "server/local_addresses.h"
#include "server/local_cluster.h"

namespace minitx::cli {
namespace {

constexpr Duration kStartTimeout = 120s;

struct MembershipOptions {
  std::string cluster_file;
  PlacementOptions placement;
  ProcessFilter filter;
  std::vector<std::string> new_hosts;
  std::string data_directory;
  uint64_t size_bytes = 0;
  bool skips_start = false;
  bool accepts_data_loss = false;
};

// One change: starts from the manager's membership, and ends in cluster.toml.
class MembershipEditor {
 public:
  static StatusOr<MembershipEditor> create(const MembershipOptions& options) {
    MINITX_ASSIGN_OR_RETURN(auto client, AdministrationClient::create(options.cluster_file));
    MINITX_RETURN_IF_ERROR(client->get_manager_state().status());
    return MembershipEditor(options, std::move(client));
  }

  Status add_nodes() {
    ClusterConfig config = client_->get_config();
    const auto first_node_id = static_cast<NodeId>(config.nodes.size());
    PlacementOptions placement = options_.placement;
    const NodeConfig& last_node = config.nodes.back();
    if (placement.replica_count == 0) placement.replica_count = last_node.replicas.size();
    if (placement.node_size_bytes == 0) placement.node_size_bytes = last_node.size_bytes;
    if (placement.hosts.empty()) placement.hosts = list_replica_hosts(config);
    if (placement.data_root.empty()) {
      placement.data_root = get_parent_directory(last_node.replicas.front().data_directory);
    }
    MINITX_RETURN_IF_ERROR(place_nodes(placement, create_allocator(), config));
    MINITX_RETURN_IF_ERROR(apply_change(
        AddNodes{first_node_id, {config.nodes.begin() + first_node_id, config.nodes.end()}},
        config));
    fmt::print("added node ids {} to {}\n", first_node_id, config.nodes.size() - 1);

    std::vector<ClusterProcess> added = list_processes(config);
    std::erase_if(added, [&](const auto& process) { return process.node_id < first_node_id; });
    MINITX_RETURN_IF_ERROR(format_new_replicas(config, keep_local_processes(added)).status());
    return start_replicas(added, " --format");
  }

  Status enlarge_nodes() {
    MINITX_RETURN_IF_ERROR(validate_node_size(options_.size_bytes));
    MINITX_ASSIGN_OR_RETURN(
        const auto first_replicas,
        select_processes(client_->get_config(),
                         {.node_id = options_.filter.node_id, .replica_index = 0}));
    for (const ClusterProcess& replica : first_replicas) {
      ClusterConfig config = client_->get_config();
      config.nodes[*replica.node_id].size_bytes = options_.size_bytes;
      MINITX_RETURN_IF_ERROR(
          apply_change(EnlargeNode{*replica.node_id, options_.size_bytes}, config));
    }
    fmt::print("enlarged {} to {}\n", format_count(first_replicas.size(), "node"),
               format_size(options_.size_bytes));
    return {};
  }

  Status replace_replicas() {
    const ProcessFilter& filter = options_.filter;
    if (!filter.host && !(filter.node_id && filter.replica_index)) {
      return {StatusCode::kInvalidArgument, "pass --host, or both --node and --replica"};
    }
    MINITX_ASSIGN_OR_RETURN(auto replicas, select_processes(client_->get_config(), filter));
    std::erase_if(replicas, [](const ClusterProcess& process) { return process.is_manager(); });
    if (replicas.empty() || (replicas.size() > 1 && !options_.data_directory.empty())) {
      return make_error(StatusCode::kInvalidArgument,
                        "{} replicas match; expected at least one, and with --data-directory "
                        "exactly one",
                        replicas.size());
    }
    const AddressAllocator allocate_address = create_allocator();
    std::vector<ReplaceReplica> requests;
    for (const ClusterProcess& replica : replicas) {
      MINITX_ASSIGN_OR_RETURN(ReplicaConfig new_replica,
                              plan_replacement(replica, allocate_address));
      requests.push_back({*replica.node_id, replica.address, std::move(new_replica)});
    }
    for (size_t index = 0; index < replicas.size(); ++index) {
      const ReplicaConfig& new_replica = requests[index].new_replica;
      ClusterProcess& replica = replicas[index];
      ClusterConfig config = client_->get_config();
      config.nodes[*replica.node_id].replicas[replica.index] = new_replica;
      MINITX_RETURN_IF_ERROR(apply_change(requests[index], config));
      fmt::print("replaced {} with {} in {}\n", replica.get_name(), new_replica.address,
                 new_replica.data_directory);
      replica.address = new_replica.address;
      replica.data_directory = new_replica.data_directory;
    }
    return start_replicas(replicas, "");
  }

  Status force_recovery() {
    const NodeId node_id = *options_.filter.node_id;
    if (!options_.accepts_data_loss) {
      return make_error(
          StatusCode::kInvalidArgument,
          "node {} would resume from its best running replica, which may lack durable "
          "updates; pass --accept-data-loss to confirm",
          node_id);
    }
    MINITX_RETURN_IF_ERROR(client_->apply_change(ForceRecovery{node_id}).status());
    fmt::print("forced the recovery of node {}\n", node_id);
    return {};
  }

 private:
  MembershipEditor(const MembershipOptions& options, std::unique_ptr<AdministrationClient> client)
      : options_(options),
        cluster_file_(resolve_cluster_file(options.cluster_file)),
        client_(std::move(client)),
        ports_(client_->get_config()) {}

  static std::vector<Host> list_replica_hosts(const ClusterConfig& config) {
    std::map<std::string, std::string> zones_by_host;
    for (const NodeConfig& node : config.nodes) {
      for (const ReplicaConfig& replica : node.replicas) {
        zones_by_host.emplace(get_address_host(replica.address), replica.zone);
      }
    }
    std::vector<Host> hosts;
    hosts.reserve(zones_by_host.size());
    for (const auto& [name, zone] : zones_by_host) hosts.push_back({name, zone});
    return hosts;
  }

  // Loopback hosts get free ports, and other hosts the ports after those in use.
  AddressAllocator create_allocator() {
    return [this, allocate_next = create_sequential_allocator(
                      client_->get_config(), kDefaultBasePort)](const std::string& host) {
      return is_loopback_host(host) ? ports_.reserve_address(host) : allocate_next(host);
    };
  }

  StatusOr<ReplicaConfig> plan_replacement(const ClusterProcess& old_replica,
                                           const AddressAllocator& allocate_address) {
    const NodeConfig& node = client_->get_config().nodes[*old_replica.node_id];
    if (node.replicas.size() == 1 && options_.data_directory.empty()) {
      return make_error(StatusCode::kInvalidArgument,
                        "{} is the only copy of its node; stop it, copy {} to the new host, and "
                        "pass that path as --data-directory",
                        old_replica.get_name(), old_replica.data_directory);
    }
    // Rotating through the candidates spreads the replicas of a lost host.
    for (size_t attempt = 0; attempt < options_.new_hosts.size(); ++attempt) {
      MINITX_ASSIGN_OR_RETURN(
          const Host host,
          parse_host(options_.new_hosts[next_host_index_++ % options_.new_hosts.size()]));
      const bool holds_other_replica =
          std::any_of(node.replicas.begin(), node.replicas.end(), [&](const ReplicaConfig& other) {
            return other.address != old_replica.address &&
                   get_address_host(other.address) == host.name;
          });
      if (holds_other_replica && !is_loopback_host(host.name)) continue;
      MINITX_ASSIGN_OR_RETURN(const std::string address, allocate_address(host.name));
      const std::string default_directory =
          fmt::format("{}/node-{}-{}-{}", get_parent_directory(old_replica.data_directory),
                      *old_replica.node_id, old_replica.index, split_address(address)->port);
      return ReplicaConfig{address,
                           options_.data_directory.empty()
                               ? default_directory
                               : std::filesystem::absolute(options_.data_directory).string(),
                           host.zone};
    }
    return make_error(StatusCode::kInvalidArgument,
                      "every host of --with already holds another replica of node {}",
                      *old_replica.node_id);
  }

  // Sends `request` only if `expected_config`, its result, is a valid cluster file.
  template <typename Request>
  Status apply_change(const Request& request, const ClusterConfig& expected_config) {
    const std::string text = format_cluster_config(expected_config, cluster_file_);
    if (const Status status = parse_cluster_config(text, cluster_file_).status(); !status.ok()) {
      return make_error(status.code(), "the change would make the file invalid: {}",
                        status.message());
    }
    MINITX_RETURN_IF_ERROR(client_->apply_change(request).status());
    const Status status = update_cluster_file(client_->get_config(), cluster_file_);
    if (status.ok()) return {};
    return make_error(status.code(),
                      "{}; the manager has stored the change, so run `minitx config --update`",
                      status.message());
  }

  Status start_replicas(const std::vector<ClusterProcess>& replicas, std::string_view up_options) {
    const std::vector<ClusterProcess> local_replicas =
        options_.skips_start ? std::vector<ClusterProcess>() : keep_local_processes(replicas);
    if (!local_replicas.empty()) {
      MINITX_ASSIGN_OR_RETURN(const size_t count,
                              start_local_processes(cluster_file_, client_->get_config(),
                                                    local_replicas, kStartTimeout));
      fmt::print("started {}\n", format_count(count, "replica"));
    }
    if (local_replicas.size() < replicas.size()) {
      fmt::print(
          "next: run on the hosts of the other {0}:\n"
          "  minitx config --update --cluster {2} && minitx up{1} --cluster {2}\n",
          format_count(replicas.size() - local_replicas.size(), "replica"), up_options,
          cluster_file_);
    }
    return {};
  }

  const MembershipOptions& options_;
  std::string cluster_file_;
  std::unique_ptr<AdministrationClient> client_;
  PortReservations ports_;
  size_t next_host_index_ = 0;
};

CLI::App& add_membership_command(CLI::App& app, const std::string& name,
                                 const std::string& description,
                                 const std::shared_ptr<MembershipOptions>& options,
                                 Status (MembershipEditor::*run_change)()) {
  CLI::App& command = *app.add_subcommand(name, description);
  add_cluster_option(command, options->cluster_file);
  set_action(command, [options, run_change]() -> Status {
    MINITX_ASSIGN_OR_RETURN(MembershipEditor editor, MembershipEditor::create(*options));
    return (editor.*run_change)();
  });
  return command;
}

}  // namespace

void register_membership_commands(CLI::App& app) {
  auto options = std::make_shared<MembershipOptions>();
  options->placement = {.replica_count = 0, .node_size_bytes = 0};

  CLI::App& add = add_membership_command(app, "add-nodes", "Add nodes to a running cluster",
                                         options, &MembershipEditor::add_nodes);
  add_node_options(add, options->placement)->required();
  add_host_options(add, options->placement);
  add.footer("By default, new nodes are like the last node and go to the least loaded hosts.");

  CLI::App& enlarge = add_membership_command(app, "enlarge", "Enlarge the address space of nodes",
                                             options, &MembershipEditor::enlarge_nodes);
  enlarge.add_option("--node", options->filter.node_id, "Node id; default: every node");
  add_size_option(enlarge, "--size", options->size_bytes, "New size")->required();

  CLI::App& replace = add_membership_command(app, "replace", "Move replicas to other hosts",
                                             options, &MembershipEditor::replace_replicas);
  add_replica_filter_options(replace, options->filter);
  replace.add_option("--with", options->new_hosts, "New hosts, used in rotation")
      ->delimiter(',')
      ->type_name("HOST[@ZONE],")
      ->required();
  replace.add_option("--data-directory", options->data_directory,
                     "Default: a new directory beside the old path");
  for (CLI::App* command : {&add, &replace}) {
    command->add_flag("--no-start", options->skips_start,
                      "Do not start this machine's new replicas");
  }

  CLI::App& force =
      add_membership_command(app, "force-recovery", "Resume a node that waits for a lost replica",
                             options, &MembershipEditor::force_recovery);
  force.add_option("--node", options->filter.node_id, "Node id")->required();
  force.add_flag("--accept-data-loss", options->accepts_data_loss,
                 "Confirm that durable updates may be lost");
}

}  // namespace minitx::cli

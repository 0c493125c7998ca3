// minitx add-nodes, add-managers and enlarge: changes of a running cluster.
#include <map>

#include "cli/cluster_options.h"
#include "cli/commands.h"
#include "cli/membership_editor.h"
#include "config/address.h"
#include "config/cluster_file.h"
#include "config/files.h"
#include "config/text.h"
#include "config/units.h"
#include "server/address_space.h"
#include "server/local_cluster.h"

namespace minitx::cli {
namespace {

struct MembershipOptions {
  std::string cluster_file;
  PlacementOptions placement{.replica_count = 0, .node_size_bytes = 0};
  std::vector<std::string> manager_hosts;
  std::optional<NodeId> node_id;
  uint64_t size_bytes = 0;
  bool skips_start = false;
  bool cancels_plan = false;
};

std::vector<Host> list_replica_hosts(const ClusterConfig& config) {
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

Status cancel_planned_nodes(MembershipEditor& editor) {
  const Membership& membership = editor.get_membership();
  if (membership.planned_nodes.empty()) {
    return make_error(StatusCode::kFailedPrecondition, "no node is planned: node_count={}",
                      membership.nodes.size());
  }
  std::vector<NodeConfig> nodes = editor.get_config().nodes;
  nodes.resize(membership.nodes.size());
  // The file changes first, because a repeated command could not tell its nodes from lost ones.
  MINITX_RETURN_IF_ERROR(editor.save_nodes(nodes));
  MINITX_RETURN_IF_ERROR(
      editor.apply_change(AddNodes{static_cast<NodeId>(nodes.size())}, editor.get_config()));
  fmt::print("canceled {}\nnext: copy {} to every host that has fetched the plan\n",
             format_count(membership.planned_nodes.size(), "planned node"),
             escape_text(editor.get_cluster_file()));
  return {};
}

// Returns whether `placement` could have produced `nodes`.
bool matches_placement(const std::vector<NodeConfig>& nodes, const PlacementOptions& placement) {
  const auto has_listed_host = [&](const ReplicaConfig& replica) {
    return placement.hosts.empty() ||
           std::ranges::count(placement.hosts, get_address_host(replica.address), &Host::name) != 0;
  };
  // The first nodes of the plan may have joined.
  return nodes.size() <= placement.node_count &&
         std::ranges::all_of(nodes, [&](const NodeConfig& node) {
           return node.size_bytes == placement.node_size_bytes &&
                  node.replicas.size() == placement.replica_count &&
                  std::ranges::all_of(node.replicas, has_listed_host);
         });
}

// Returns the editor's configuration with the new nodes, which an earlier command may have planned.
StatusOr<ClusterConfig> plan_nodes(PlacementOptions placement, MembershipEditor& editor) {
  ClusterConfig config = editor.get_config();
  const NodeConfig& last_node = config.nodes.back();
  if (placement.replica_count == 0) placement.replica_count = last_node.replicas.size();
  if (placement.node_size_bytes == 0) placement.node_size_bytes = last_node.size_bytes;
  if (const std::vector<NodeConfig>& nodes = editor.get_membership().planned_nodes;
      !nodes.empty()) {
    if (!matches_placement(nodes, placement)) {
      return make_error(StatusCode::kFailedPrecondition,
                        "an earlier command has planned {} with other options; repeat that "
                        "command, or run `minitx add-nodes --cancel`",
                        format_count(nodes.size(), "node"));
    }
    fmt::print("continuing the earlier plan of {}\n", format_count(nodes.size(), "node"));
    return config;
  }
  if (placement.hosts.empty()) placement.hosts = list_replica_hosts(config);
  if (placement.data_root.empty()) {
    placement.data_root = get_parent_directory(last_node.replicas.front().data_directory);
  }
  MINITX_RETURN_IF_ERROR(place_nodes(placement, editor.create_allocator(), config));
  return config;
}

Status add_nodes(const MembershipOptions& options, MembershipEditor& editor) {
  if (options.cancels_plan) return cancel_planned_nodes(editor);
  const auto first_node_id = static_cast<NodeId>(editor.get_config().nodes.size() -
                                                 editor.get_membership().planned_nodes.size());
  MINITX_ASSIGN_OR_RETURN(const ClusterConfig config, plan_nodes(options.placement, editor));
  std::vector<ClusterProcess> added = list_processes(config);
  std::erase_if(added, [&](const auto& process) { return process.node_id < first_node_id; });
  MINITX_RETURN_IF_ERROR(check_local_address_space(config, added));
  MINITX_RETURN_IF_ERROR(editor.apply_change(
      AddNodes{first_node_id, {config.nodes.begin() + first_node_id, config.nodes.end()}}, config));
  MINITX_RETURN_IF_ERROR(format_new_replicas(config, keep_local_processes(added)).status());
  MINITX_RETURN_IF_ERROR(editor.start_replicas(added, " --format"));
  if (!options.skips_start) MINITX_RETURN_IF_ERROR(editor.fetch_membership());
  if (editor.get_membership().nodes.size() >= config.nodes.size()) {
    fmt::print("added node ids {} to {}\n", first_node_id, config.nodes.size() - 1);
  } else {
    fmt::print("planned node ids {} to {}; each joins once all its replicas run\n", first_node_id,
               config.nodes.size() - 1);
  }
  return {};
}

// Returns two hosts of replicas, in other zones than the manager if possible.
StatusOr<std::vector<std::string>> choose_added_manager_hosts(const ClusterConfig& config) {
  const std::string first_host = get_address_host(config.managers.front().address);
  std::vector<Host> hosts = list_replica_hosts(config);
  std::stable_partition(hosts.begin(), hosts.end(),
                        [&](const Host& host) { return host.name == first_host; });
  std::vector<std::string> names = choose_manager_hosts(hosts, kDefaultManagerCount);
  std::erase(names, first_host);
  if (names.size() < kDefaultManagerCount - 1 && !is_loopback_host(first_host)) {
    return make_error(StatusCode::kInvalidArgument,
                      "the replicas have too few other hosts; pass --hosts: host_count={} "
                      "required_count={}",
                      names.size(), kDefaultManagerCount - 1);
  }
  names.resize(kDefaultManagerCount - 1, first_host);
  return names;
}

Status place_added_managers(const MembershipOptions& options, MembershipEditor& editor,
                            ClusterConfig& config) {
  std::vector<std::string> hosts = options.manager_hosts;
  AddressAllocator allocate_address = editor.create_allocator();
  // An interrupted command has stored its managers, but has not written them to the file.
  if (const std::vector<std::string>& addresses = editor.get_membership().managers;
      addresses.size() > 1) {
    hosts.clear();
    std::ranges::transform(std::span(addresses).subspan(1), std::back_inserter(hosts),
                           get_address_host);
    allocate_address = [addresses, index = size_t{0}](const std::string&) mutable {
      return addresses[++index];
    };
  }
  if (hosts.empty()) {
    MINITX_ASSIGN_OR_RETURN(hosts, choose_added_manager_hosts(config));
  }
  if (hosts.size() % 2 != 0) {
    return make_error(StatusCode::kInvalidArgument,
                      "--hosts requires an even number of hosts, so that the total is odd: "
                      "host_count={}",
                      hosts.size());
  }
  return place_managers(hosts, get_parent_directory(config.managers.front().data_directory),
                        allocate_address, config);
}

// The running manager learns of the others when the first of them connects, and leads alone until
// then. They elect nobody without it, because they have no state.
Status add_managers(const MembershipOptions& options, MembershipEditor& editor) {
  ClusterConfig config = editor.get_config();
  // The file may be older than an earlier addition.
  const ClusterReport report = editor.get_client().poll_managers();
  // Release 0.4.0 wrote added managers only to the file, until one of them had connected.
  const size_t recorded_count =
      editor.get_membership().managers.size() == 1 ? 1 : config.managers.size();
  const size_t manager_count = std::max<size_t>(recorded_count, report.status.manager_count);
  if (manager_count == 1 && !report.has_leader()) {
    return make_error(StatusCode::kUnavailable, "the manager does not lead: {}",
                      report.managers.front().problem);
  }
  if (manager_count > 1) {
    return make_error(StatusCode::kFailedPrecondition,
                      "the cluster already has several managers: manager_count={}", manager_count);
  }
  if (config.managers.size() == 1) {
    MINITX_RETURN_IF_ERROR(place_added_managers(options, editor, config));
  }
  MINITX_RETURN_IF_ERROR(editor.validate_change(config));
  MINITX_RETURN_IF_ERROR(editor.get_client()
                             .apply_change(AddManagers{list_manager_addresses(config.managers)})
                             .status());
  MINITX_RETURN_IF_ERROR(editor.save_managers(config.managers));
  std::vector<ClusterProcess> added = list_processes(config);
  std::erase_if(added, [](const auto& process) { return !process.is_manager() || !process.index; });
  for (const ClusterProcess& manager : added) fmt::print("added {}\n", manager.get_name());
  MINITX_ASSIGN_OR_RETURN(const size_t other_count, editor.start_processes(added));
  fmt::print("next: copy {} to every server and client host\n",
             escape_text(editor.get_cluster_file()));
  if (other_count > 0) fmt::print("then: run `minitx up` on the hosts of the new managers\n");
  if (!config.etcd_endpoints.empty()) fmt::print("then: restart the old manager\n");
  return {};
}

Status enlarge_nodes(const MembershipOptions& options, MembershipEditor& editor) {
  MINITX_RETURN_IF_ERROR(validate_node_size(options.size_bytes));
  MINITX_ASSIGN_OR_RETURN(
      const auto first_replicas,
      select_processes(editor.get_config(), {.node_id = options.node_id, .replica_index = 0}));
  // Nodes never shrink, so a request that fails for one node must change none.
  std::vector<NodeId> growing_node_ids;
  for (const ClusterProcess& replica : first_replicas) {
    const uint64_t current_bytes = editor.get_config().nodes[*replica.node_id].size_bytes;
    if (current_bytes < options.size_bytes) growing_node_ids.push_back(*replica.node_id);
    if (current_bytes <= options.size_bytes) continue;
    return make_error(StatusCode::kInvalidArgument,
                      "a node cannot shrink: node_id={} size={} current_size={}", *replica.node_id,
                      format_size(options.size_bytes), format_size(current_bytes));
  }
  MINITX_RETURN_IF_ERROR(editor.get_client().check_node_size(growing_node_ids, options.size_bytes));
  for (const ClusterProcess& replica : first_replicas) {
    ClusterConfig config = editor.get_config();
    config.nodes[*replica.node_id].size_bytes = options.size_bytes;
    MINITX_RETURN_IF_ERROR(
        editor.apply_change(EnlargeNode{*replica.node_id, options.size_bytes}, config));
  }
  fmt::print("enlarged {} to {}\n", format_count(first_replicas.size(), "node"),
             format_size(options.size_bytes));
  return {};
}

CLI::App& add_membership_command(CLI::App& app, const std::string& name,
                                 const std::string& description,
                                 const std::shared_ptr<MembershipOptions>& options,
                                 Status (*run_change)(const MembershipOptions&,
                                                      MembershipEditor&)) {
  CLI::App& command = *app.add_subcommand(name, description);
  add_cluster_option(command, options->cluster_file);
  set_action(command, [options, run_change]() -> Status {
    if (run_change == add_nodes && options->placement.node_count == 0 && !options->cancels_plan) {
      return {StatusCode::kInvalidArgument, "--nodes is required, unless --cancel is given"};
    }
    MINITX_ASSIGN_OR_RETURN(MembershipEditor editor,
                            MembershipEditor::create(options->cluster_file, options->skips_start));
    MINITX_RETURN_IF_ERROR(editor.fetch_membership());
    return run_change(*options, editor);
  });
  return command;
}

}  // namespace

void register_membership_commands(CLI::App& app) {
  auto options = std::make_shared<MembershipOptions>();

  CLI::App& add = add_membership_command(app, "add-nodes", "Add nodes to a running cluster",
                                         options, add_nodes);
  CLI::Option* nodes = add_node_options(add, options->placement);
  add.add_flag("--cancel", options->cancels_plan, "Remove the planned nodes that have not joined")
      ->excludes(nodes);
  add_host_options(add, options->placement);
  add.add_flag("--no-start", options->skips_start, "Do not start this machine's new replicas");
  add.footer(
      "By default, new nodes are like the last node and go to the least loaded hosts.\nA node "
      "joins once all its replicas run. Until then, this command continues that plan.");

  CLI::App& managers =
      add_membership_command(app, "add-managers", "Replicate the only manager of a running cluster",
                             options, add_managers);
  managers.add_option("--hosts", options->manager_hosts, "Default: two hosts of replicas")
      ->delimiter(',')
      ->type_name("HOST,");
  managers.add_flag("--no-start", options->skips_start, "Do not start this machine's new managers");

  CLI::App& enlarge = add_membership_command(app, "enlarge", "Enlarge the address space of nodes",
                                             options, enlarge_nodes);
  enlarge.add_option("--node", options->node_id, "Node id; default: every node");
  add_size_option(enlarge, "--size", options->size_bytes, "New size")->required();
}

}  // namespace minitx::cli

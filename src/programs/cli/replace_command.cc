// minitx replace: moves replicas and stopped managers to other hosts.
#include <algorithm>

#include "cli/cluster_options.h"
#include "cli/commands.h"
#include "cli/manager_move.h"
#include "cli/replica_move.h"
#include "config/names.h"

namespace minitx::cli {
namespace {

struct ReplaceOptions {
  std::string cluster_file;
  ProcessFilter filter;
  std::vector<std::string> new_hosts;
  std::string data_directory;
  bool skips_start = false;
  bool has_removed_override = false;
};

// Selects the processes, and moves them in an order in which each move finds what it needs.
class Replacer {
 public:
  Replacer(const ReplaceOptions& options, std::vector<Host> hosts, MembershipEditor editor)
      : options_(options), planner_(std::move(hosts)), editor_(std::move(editor)) {}

  Status replace_processes() {
    ClusterReport report = editor_.get_client().poll_managers();
    bool awaits_added_managers = false;
    if (report.has_leader()) {
      MINITX_RETURN_IF_ERROR(editor_.fetch_membership());
    } else {
      editor_.survey_replicas();
      MINITX_ASSIGN_OR_RETURN(awaits_added_managers, fetch_added_managers(editor_));
      if (awaits_added_managers) report = editor_.get_client().poll_managers();
    }
    MINITX_ASSIGN_OR_RETURN(const auto processes,
                            select_processes(editor_.get_config(), options_.filter));
    MINITX_RETURN_IF_ERROR(check_selection(processes, report));
    if (processes.back().is_manager()) return move_managers(processes, report).status();
    // The move of a manager needs a majority of every node, which may include the new replicas.
    if (report.has_leader() || is_sole_replica(processes.back())) {
      MINITX_RETURN_IF_ERROR(move_replicas());
      return move_managers(processes, report).status();
    }
    MINITX_ASSIGN_OR_RETURN(const bool have_started, move_managers(processes, report));
    if (!have_started || awaits_added_managers) {
      return {StatusCode::kUnavailable,
              "no replica has moved yet; start the new manager, and repeat this command"};
    }
    MINITX_RETURN_IF_ERROR(editor_.fetch_membership());
    return move_replicas();
  }

 private:
  bool is_sole_replica(const ClusterProcess& process) const {
    return process.node_id && editor_.get_config().nodes[*process.node_id].replicas.size() == 1;
  }

  Status check_selection(const std::vector<ClusterProcess>& processes,
                         const ClusterReport& report) const {
    const ClusterProcess& last = processes.back();
    if (last.is_manager() && report.managers[last.index].role != ManagerRole::kDown) {
      return make_error(StatusCode::kFailedPrecondition,
                        "{} is running; first stop it with `minitx down --manager {}`",
                        last.get_name(), last.index);
    }
    if (const Membership& membership = editor_.get_membership();
        !membership.planned_nodes.empty() && last.node_id >= membership.nodes.size()) {
      return make_error(StatusCode::kFailedPrecondition,
                        "{} is only planned; first run `minitx add-nodes --cancel`",
                        last.get_name());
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

  // Returns whether every moved manager has started.
  StatusOr<bool> move_managers(const std::vector<ClusterProcess>& processes,
                               const ClusterReport& report) {
    // With --host, the directory is that of the one replica.
    const std::string data_directory = options_.filter.manager_index ? options_.data_directory : "";
    bool have_started = true;
    for (const ClusterProcess& process : processes) {
      if (!process.is_manager()) break;
      if (report.managers[process.index].role == ManagerRole::kDown) {
        MINITX_ASSIGN_OR_RETURN(const bool has_started,
                                move_manager(editor_, planner_, process, data_directory));
        have_started = have_started && has_started;
      } else {
        fmt::print("kept {}, which is running; to move it, stop it and pass --manager {}\n",
                   process.get_name(), process.index);
      }
    }
    return have_started;
  }

  Status move_replicas() {
    MINITX_ASSIGN_OR_RETURN(auto replicas, select_processes(editor_.get_config(), options_.filter));
    std::erase_if(replicas, std::mem_fn(&ClusterProcess::is_manager));
    for (const ClusterProcess& replica : replicas) {
      // With --data-directory, no other replica is selected. Without it, this fails.
      if (!is_sole_replica(replica)) continue;
      return move_sole_replica(editor_, planner_, replica, options_.data_directory);
    }
    return replace_replicas(editor_, planner_, std::move(replicas), options_.data_directory);
  }

  const ReplaceOptions& options_;
  MovePlanner planner_;
  MembershipEditor editor_;
};

Status run_replace(const ReplaceOptions& options) {
  if (options.has_removed_override) {
    return {StatusCode::kInvalidArgument,
            "replace --accept-data-loss was removed: lost managers move without it, `minitx "
            "resume` continues without destroyed disks, and `minitx salvage` recovers from a loss "
            "of data"};
  }
  const ProcessFilter& filter = options.filter;
  if (!filter.host && !filter.manager_index && !(filter.node_id && filter.replica_index)) {
    return {StatusCode::kInvalidArgument, "pass --host, --manager, or both --node and --replica"};
  }
  MINITX_RETURN_IF_ERROR(validate_name("directory", options.data_directory));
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
  // The empty group hides the option from --help.
  command.add_flag("--accept-data-loss", options->has_removed_override)->group("");
  set_action(command, [options] { return run_replace(*options); });
}

}  // namespace minitx::cli

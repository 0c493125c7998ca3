// minitx resume: serves the nodes that wait for servers whose disks are destroyed.
#include <fmt/format.h>

#include <algorithm>
#include <thread>

#include "administration/recovery_advice.h"
#include "cli/commands.h"
#include "config/server_names.h"
#include "config/text.h"

namespace minitx::cli {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Duration kPollInterval = 100ms;

struct ResumeOptions {
  std::string cluster_file;
  std::vector<std::string> server_names;
  bool are_disks_destroyed = false;
  Duration timeout = 60s;
};

// Returns whether the node may still become available without another command.
bool is_resuming(const NodeStatus& node, const ResumeNodes& request) {
  if (!node.resume_addresses.empty()) {
    return std::ranges::includes(request.destroyed_addresses, node.resume_addresses);
  }
  return node.wait_kind != WaitKind::kNone && is_transient(node.wait_kind) &&
         !needs_replacement(node);
}

// Repeats the request, because a reconnection or a new leading manager ends its effect.
StatusOr<ClusterReport> resume_nodes(AdministrationClient& client, const ResumeNodes& request,
                                     Clock::time_point deadline) {
  while (true) {
    const Duration timeout =
        std::min<Duration>(deadline - Clock::now(), AdministrationClient::kChangeTimeout);
    const Status status = client.apply_change(request, timeout).status();
    if (!status.ok() && status.code() != StatusCode::kFailedPrecondition) return status;
    ClusterReport report = client.get_cluster_report();
    const auto is_pending = [&](const NodeStatus& node) { return is_resuming(node, request); };
    if (Clock::now() >= deadline ||
        (report.has_leader() && std::ranges::none_of(report.status.nodes, is_pending))) {
      return report;
    }
    std::this_thread::sleep_for(kPollInterval);
  }
}

Status print_result(const ClusterReport& report) {
  const std::vector<NodeStatus>& nodes = report.status.nodes;
  const size_t available_count = std::ranges::count_if(nodes, &NodeStatus::is_available);
  fmt::print("{}/{} nodes available\n", available_count, nodes.size());
  if (available_count == nodes.size()) {
    fmt::print("next: `minitx status` shows how to replace the destroyed servers\n");
    return {};
  }
  const std::string resume_command = format_resume_command(report);
  for (NodeId node_id = 0; node_id < nodes.size(); ++node_id) {
    if (nodes[node_id].is_available) continue;
    write_diagnostic(fmt::format("node {}: {}\n  next: {}", node_id,
                                 escape_text(nodes[node_id].wait_reason),
                                 escape_text(advise_on_wait(nodes[node_id], resume_command))));
  }
  return make_error(StatusCode::kUnavailable, "some nodes still wait: waiting_node_count={}",
                    nodes.size() - available_count);
}

Status run_resume(const ResumeOptions& options) {
  if (!options.are_disks_destroyed) {
    return make_error(StatusCode::kInvalidArgument,
                      "bring back {} if that is possible, because those disks may hold the only "
                      "current copy of an update; if they are destroyed, pass --disks-destroyed",
                      fmt::format("{}", fmt::join(options.server_names, ",")));
  }
  const Clock::time_point deadline = Clock::now() + options.timeout;
  MINITX_ASSIGN_OR_RETURN(const auto client, AdministrationClient::create(options.cluster_file));
  // The membership may be newer than the file.
  MINITX_RETURN_IF_ERROR(
      client->get_manager_state(std::min(options.timeout, AdministrationClient::kChangeTimeout))
          .status());
  ResumeNodes request;
  MINITX_ASSIGN_OR_RETURN(request.destroyed_addresses,
                          resolve_server_names(client->get_config(), options.server_names));
  MINITX_ASSIGN_OR_RETURN(const ClusterReport report, resume_nodes(*client, request, deadline));
  return print_result(report);
}

}  // namespace

void register_resume_command(CLI::App& app) {
  auto options = std::make_shared<ResumeOptions>();
  CLI::App& command =
      *app.add_subcommand("resume", "Serve the nodes that wait for a destroyed host or zone");
  add_cluster_option(command, options->cluster_file);
  command.add_option("--without", options->server_names, "Hosts, zones or server addresses")
      ->delimiter(',')
      ->type_name("NAME,")
      ->required();
  command.add_flag("--disks-destroyed", options->are_disks_destroyed,
                   "Confirm that their data directories will never return");
  add_duration_option(command, "--timeout", options->timeout, "Limit of the wait for the nodes");
  set_action(command, [options] { return run_resume(*options); });

  // The empty group hides the command from --help.
  CLI::App& removed = *app.add_subcommand("force-recovery")->group("")->allow_extras();
  removed.set_help_flag();
  set_action(removed, []() -> Status {
    return {
        StatusCode::kInvalidArgument,
        "force-recovery was removed: `minitx resume` continues without destroyed disks, "
        "`minitx salvage` recovers from a loss of data, and `minitx status` tells which applies"};
  });
}

}  // namespace minitx::cli

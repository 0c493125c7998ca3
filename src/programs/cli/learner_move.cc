#include "cli/learner_move.h"

#include <algorithm>
#include <thread>

#include "cli/command.h"
#include "config/units.h"
#include "server/directory_ownership.h"
#include "server/launcher.h"

namespace minitx::cli {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Duration kPollInterval = 200ms;
constexpr Duration kProgressInterval = 5s;

Status run_learner(MembershipEditor& editor, const ClusterProcess& learner) {
  const ClusterConfig config = editor.get_config();
  ProcessLauncher launcher(editor.get_cluster_file(), config, {&learner, 1});
  MINITX_RETURN_IF_ERROR(launcher.start_stopped_processes());
  // The leader cancels a move without progress, so this deadline applies only while none is listed.
  Clock::time_point deadline = Clock::now() + AdministrationClient::kChangeTimeout;
  Clock::time_point progress_time = Clock::now() + kProgressInterval;
  while (Clock::now() < deadline) {
    std::this_thread::sleep_for(kPollInterval);
    MINITX_RETURN_IF_ERROR(launcher.check_started_processes());
    const ClusterStatus status = editor.get_client().poll_managers().status;
    if (*learner.node_id >= status.nodes.size()) continue;
    const auto move = std::ranges::find_if(status.moves, [&](const MoveStatus& other) {
      return other.move.destination.address == learner.address;
    });
    if (move == status.moves.end()) {
      const NodeStatus& node = status.nodes[*learner.node_id];
      if (node.config.replicas[learner.index].address != learner.address) {
        return make_error(StatusCode::kUnavailable,
                          "the managers have canceled the move to {}; read {}.log", learner.address,
                          learner.data_directory);
      }
      if (node.is_available) return {};
      continue;
    }
    deadline = Clock::now() + AdministrationClient::kChangeTimeout;
    if (Clock::now() < progress_time) continue;
    progress_time = Clock::now() + kProgressInterval;
    write_diagnostic(fmt::format("waiting for {}: copied_bytes={} total_bytes={}",
                                 learner.get_name(),
                                 format_approximate_size(move->learner.copied_bytes),
                                 format_approximate_size(move->learner.copy_total_bytes)));
  }
  return make_error(StatusCode::kUnavailable,
                    "no manager reports that node {} serves; see `minitx status`, and run `minitx "
                    "config --update` once the move to {} has ended",
                    *learner.node_id, learner.address);
}

}  // namespace

Status move_through_learner(MembershipEditor& editor, const ClusterProcess& replica,
                            const ReplicaConfig& destination) {
  ClusterProcess learner = replica;
  learner.address = destination.address;
  learner.data_directory = destination.data_directory;
  // The learner takes its address from the file, and its role from the managers.
  ClusterConfig config = editor.get_config();
  config.nodes[*replica.node_id].replicas[replica.index] = destination;
  MINITX_RETURN_IF_ERROR(editor.validate_change(config));
  MINITX_RETURN_IF_ERROR(check_directory_ownership(config, {&learner, 1}));
  // No move starts if the file cannot be written.
  MINITX_RETURN_IF_ERROR(editor.save_nodes(editor.get_config().nodes));
  const MoveReplica request{*replica.node_id, replica.address, destination};
  MINITX_RETURN_IF_ERROR(editor.get_client().apply_change(request).status());
  MINITX_RETURN_IF_ERROR(editor.save_nodes(config.nodes));
  Status status = run_learner(editor, learner);
  // The source may have remained the member.
  if (!status.ok() && editor.get_client().poll_managers().has_leader()) {
    MINITX_RETURN_IF_ERROR(editor.save_nodes(editor.get_config().nodes));
  }
  return status;
}

}  // namespace minitx::cli

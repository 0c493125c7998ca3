// minitx backup, restore and inspect.
#include <absl/time/clock.h>

#include <filesystem>
#include <nlohmann/json.hpp>
#include <set>

#include "backup/backup.h"
#include "backup/restore.h"
#include "backup/verification.h"
#include "base/errors.h"
#include "base/node_ids.h"
#include "cli/cluster_options.h"
#include "cli/commands.h"
#include "cli/etcd_state.h"
#include "cli/progress_printer.h"
#include "cli/salvage_command.h"
#include "config/cluster_file.h"
#include "config/files.h"
#include "config/text.h"
#include "config/units.h"
#include "manager/cluster_state.h"
#include "server/address_space.h"
#include "server/directory_ownership.h"
#include "server/heap_trimmer.h"
#include "server/local_addresses.h"

namespace minitx::cli {
namespace {

struct BackupCommandOptions {
  std::string cluster_file;
  BackupOptions backup;
};

struct RestoreOptions {
  std::string backup_directory;
  std::string cluster_file;
  uint32_t replica_count = 3;
  ProcessFilter filter;
};

struct InspectOptions {
  std::string directory;
  bool prints_json = false;
};

// Verifies those of `node_ids` that are not in `reports`, and adds them.
Status verify_nodes(const std::string& directory, const Catalog& catalog,
                    std::vector<NodeId> node_ids, InspectionDepth depth, NodeReports& reports) {
  std::erase_if(node_ids, [&](NodeId node_id) { return reports.contains(node_id); });
  ProgressPrinter progress("verified", node_ids.size(), "node");
  return verify_backup(directory, catalog, node_ids, depth,
                       [&](NodeId node_id, const NodeReport& report) {
                         reports.emplace(node_id, report);
                         progress.count_item();
                       });
}

Status verify_all_nodes(const std::string& directory, const Catalog& catalog,
                        NodeReports& reports) {
  return verify_nodes(directory, catalog, list_node_ids(catalog.nodes.size()),
                      InspectionDepth::kFull, reports);
}

// Returns the size of the checkpoints and log records.
uint64_t sum_verified_bytes(const NodeReports& reports) {
  uint64_t total_bytes = 0;
  for (const auto& [node_id, report] : reports) {
    total_bytes += report.storage.extent_bytes + report.storage.record_bytes;
  }
  return total_bytes;
}

Status run_backup(BackupCommandOptions options) {
  configure_heap();
  MINITX_ASSIGN_OR_RETURN(const ClusterConfig config, load_cluster_config(options.cluster_file));
  const absl::Time start_time = absl::Now();
  const auto get_seconds = [&] { return absl::ToDoubleSeconds(absl::Now() - start_time); };
  options.backup.report_progress = make_copy_progress_printer();
  const std::string& directory = options.backup.output_directory;
  MINITX_ASSIGN_OR_RETURN(const Catalog catalog, copy_cluster(config, options.backup));
  const double copy_seconds = get_seconds();
  NodeReports reports;
  MINITX_RETURN_IF_ERROR(verify_all_nodes(directory, catalog, reports));
  MINITX_RETURN_IF_ERROR(save_catalog(catalog, directory));
  fmt::print("backed up {} as of {} to {}: {} copied in {:.2f} s and verified in {:.2f} s\n",
             format_count(catalog.nodes.size(), "node"), catalog.time, escape_text(directory),
             format_approximate_size(sum_verified_bytes(reports)), copy_seconds,
             get_seconds() - copy_seconds);
  return {};
}

StatusOr<ClusterConfig> plan_restored_cluster(const Catalog& catalog, uint32_t replica_count,
                                              const std::string& directory) {
  PortReservations ports;
  const PlacementOptions placement{.node_count = static_cast<uint32_t>(catalog.nodes.size()),
                                   .replica_count = replica_count,
                                   .data_root = directory};
  MINITX_ASSIGN_OR_RETURN(ClusterConfig config, plan_loopback_cluster(placement, ports));
  config.restored_node_count = config.nodes.size();
  for (const NodeId node_id : list_node_ids(catalog.nodes.size())) {
    config.nodes[node_id].size_bytes = catalog.nodes[node_id].size_bytes;
  }
  return config;
}

StatusOr<RestorePlan> verify_and_plan_restore(const std::string& directory, const Catalog& catalog,
                                              ClusterId target_id,
                                              std::span<const ClusterProcess> replicas) {
  std::set<NodeId> node_ids;
  for (const ClusterProcess& replica : replicas) node_ids.insert(*replica.node_id);
  NodeReports reports;
  MINITX_RETURN_IF_ERROR(verify_nodes(directory, catalog, {node_ids.begin(), node_ids.end()},
                                      InspectionDepth::kWithoutExtents, reports));
  for (const auto& [node_id, report] : reports) {
    if (list_backup_ids(target_id, report.restore_markers).empty()) continue;
    return make_error(StatusCode::kInvalidArgument,
                      "the backup descends from the target: cluster_id={:016x}; create a new "
                      "cluster with `minitx init --for-restore`, so that old clients are refused",
                      target_id);
  }
  if (requires_all_reports(catalog, reports)) {
    if (const Status status = verify_all_nodes(directory, catalog, reports); !status.ok()) {
      return make_error(status.code(),
                        "a backup of release 0.2.1 or earlier with open votes needs the "
                        "directories of all its nodes: {}",
                        status.message());
    }
  }
  RestorePlan plan = plan_restore(catalog, reports);
  if (plan.undecided_attempts.empty()) return plan;
  return make_error(
      StatusCode::kFailedPrecondition,
      "the backup, of release 0.2.1 or earlier, does not record the outcome of {} in "
      "progress at its cut; `minitx salvage --from {} --output DIRECTORY` lists each, "
      "and converts the backup",
      format_count(plan.undecided_attempts.size(), "update"), directory);
}

StatusOr<ClusterState> load_etcd_state(const ClusterConfig& config) {
  MINITX_ASSIGN_OR_RETURN(const StateValues values, load_etcd_values(config));
  return decode_state(config.cluster_id, values);
}

// Fails if etcd records that a node of `replicas` has served since the backup, because the managers
// would treat the restored directories as old disks. Other hosts may have started already, so etcd
// need not be empty, but it must record no other backup.
Status check_etcd_state(const Catalog& catalog, uint64_t backup_id, const ClusterConfig& config,
                        std::span<const ClusterProcess> replicas) {
  if (config.etcd_endpoints.empty()) return {};
  const StatusOr<ClusterState> state = load_etcd_state(config);
  if (!state.ok()) {
    // Only the managers' hosts need access to etcd.
    fmt::print(stderr,
               "warning: cannot check whether etcd holds an earlier run of the target: {}\n",
               escape_text(state.status().message()));
    return {};
  }
  const std::string remedy = fmt::format(
      "create a new cluster with `minitx init --for-restore`, or stop all servers and delete the "
      "etcd keys with the prefix /minitx/v1/{:016x}/",
      config.cluster_id);
  for (const uint64_t recorded_id :
       list_backup_ids(config.cluster_id, state->failure_log.get_entries_after(0))) {
    if (recorded_id == backup_id) continue;
    return make_error(StatusCode::kFailedPrecondition,
                      "etcd records that the target was restored from another backup: "
                      "backup_id={:016x} expected_backup_id={:016x}; {}",
                      backup_id, recorded_id, remedy);
  }
  for (const ClusterProcess& replica : replicas) {
    const FailureEntry* entry = state->failure_log.find_latest_entry(*replica.node_id);
    const Ballot backup_ballot = get_lsn_ballot(catalog.nodes[*replica.node_id].last_lsn);
    if (entry == nullptr || entry->ballot <= backup_ballot) continue;
    return make_error(StatusCode::kFailedPrecondition,
                      "etcd records that the target has served: node_id={} ballot={} "
                      "backup_ballot={}; {}",
                      *replica.node_id, entry->ballot, backup_ballot, remedy);
  }
  return {};
}

Status run_restore(const CLI::App& command, const RestoreOptions& options) {
  MINITX_ASSIGN_OR_RETURN(const Catalog catalog, load_catalog(options.backup_directory));
  const std::filesystem::path path = resolve_cluster_file(options.cluster_file);
  const bool creates_cluster = !std::filesystem::exists(path);
  if (!creates_cluster && command.count("--replicas") > 0) {
    return make_error(StatusCode::kInvalidArgument, "{} exists, so --replicas does not apply",
                      path.native());
  }
  for (const char* option : {"--node", "--replica", "--host"}) {
    if (!creates_cluster || command.count(option) == 0) continue;
    return make_error(StatusCode::kInvalidArgument, "{} does not exist, so {} does not apply",
                      path.native(), option);
  }
  MINITX_ASSIGN_OR_RETURN(
      const ClusterConfig config,
      creates_cluster ? plan_restored_cluster(catalog, options.replica_count, path.parent_path())
                      : load_cluster_config(path));
  MINITX_ASSIGN_OR_RETURN(auto replicas, select_local_processes(config, options.filter));
  MINITX_RETURN_IF_ERROR(check_directory_ownership(config, replicas));
  MINITX_RETURN_IF_ERROR(check_restore_target(catalog, config, replicas));
  MINITX_RETURN_IF_ERROR(check_local_address_space(config, replicas));
  std::erase_if(replicas, [](const ClusterProcess& process) { return process.is_manager(); });
  MINITX_ASSIGN_OR_RETURN(
      const RestorePlan plan,
      verify_and_plan_restore(options.backup_directory, catalog, config.cluster_id, replicas));
  MINITX_RETURN_IF_ERROR(check_etcd_state(catalog, plan.backup_id, config, replicas));
  ProgressPrinter progress("restored", replicas.size(), "replica");
  MINITX_RETURN_IF_ERROR(restore_replicas(options.backup_directory, catalog, plan,
                                          config.cluster_id, replicas, progress.make_callbacks()));
  if (creates_cluster) MINITX_RETURN_IF_ERROR(save_cluster_config(config, path));
  fmt::print("restored {} as of {}\nnext: minitx up --cluster {}\n",
             format_count(replicas.size(), "replica"), catalog.time, escape_text(path.native()));
  return {};
}

StatusOr<nlohmann::ordered_json> inspect_backup(const std::string& directory) {
  MINITX_ASSIGN_OR_RETURN(const Catalog catalog, load_catalog(directory));
  NodeReports reports;
  MINITX_RETURN_IF_ERROR(verify_all_nodes(directory, catalog, reports));
  std::vector<std::string> notes;
  for (NodeId node_id = 0; node_id < catalog.nodes.size(); ++node_id) {
    for (const std::string& note : reports.at(node_id).storage.notes) {
      notes.push_back(fmt::format("node {}: {}", node_id, note));
    }
  }
  return nlohmann::ordered_json{
      {"kind", "backup"},
      {"cluster_id", fmt::format("{:016x}", catalog.cluster_id)},
      {"time", catalog.time},
      {"failure_epoch", catalog.failure_epoch},
      {"node_count", catalog.nodes.size()},
      {"undecided_update_count", plan_restore(catalog, reports).undecided_attempts.size()},
      {"verified_bytes", sum_verified_bytes(reports)},
      {"notes", notes}};
}

StatusOr<nlohmann::ordered_json> inspect_replica(const std::string& directory) {
  MINITX_ASSIGN_OR_RETURN(const NodeReport report, inspect_node_directory(directory));
  const DirectoryReport& storage = report.storage;
  const auto format_lsn = [](Lsn lsn) { return fmt::format("{:#x}", lsn); };
  return nlohmann::ordered_json{{"kind", "replica"},
                                {"cluster_id", fmt::format("{:016x}", storage.metadata.cluster_id)},
                                {"node_id", storage.metadata.node_id},
                                {"is_complete", storage.metadata.replica_state.empty()},
                                {"promised_ballot", storage.metadata.promised_ballot},
                                {"failure_epoch", report.failure_epoch},
                                {"image_bytes", report.image_bytes},
                                {"open_vote_count", report.open_votes.size()},
                                {"checkpoint_lsn", format_lsn(storage.checkpoint_lsn)},
                                {"snapshot_bytes", storage.snapshot_bytes},
                                {"extent_count", storage.extent_count},
                                {"extent_bytes", storage.extent_bytes},
                                {"last_lsn", format_lsn(storage.last_lsn)},
                                {"segment_count", storage.segment_count},
                                {"record_count", storage.record_count},
                                {"record_bytes", storage.record_bytes},
                                {"notes", storage.notes}};
}

Status run_inspect(const InspectOptions& options) {
  const bool is_backup = std::filesystem::exists(get_node_directory(options.directory, 0));
  MINITX_ASSIGN_OR_RETURN(
      const nlohmann::ordered_json report,
      is_backup ? inspect_backup(options.directory) : inspect_replica(options.directory));
  if (options.prints_json) {
    fmt::print("{}\n", report.dump(2));
    return {};
  }
  for (const auto& field : report.items()) {
    const auto& value = field.value();
    fmt::print("{:<16} {}\n", field.key(),
               value.is_string() ? value.get<std::string>() : value.dump());
  }
  fmt::print("{} is intact\n", escape_text(options.directory));
  return {};
}

void register_backup_command(CLI::App& app) {
  auto options = std::make_shared<BackupCommandOptions>();
  BackupOptions& backup = options->backup;
  CLI::App& command = *app.add_subcommand("backup", "Copy a consistent cut of a running cluster");
  add_cluster_option(command, options->cluster_file);
  command.add_option("--output", backup.output_directory, "An empty or new directory")->required();
  command.add_option("--parallel", backup.copy.parallel_node_count, "Checkpoints copied at a time")
      ->check(CLI::Range(1U, kMaxNodeCount))
      ->capture_default_str();
  add_size_option(command, "--max-rate", backup.copy.max_bytes_per_second,
                  "Bytes per second, in total");
  add_duration_option(command, "--timeout", backup.copy.timeout,
                      "Wait for a node that makes no progress");
  set_action(command, [options] { return run_backup(*options); });
}

void register_restore_command(CLI::App& app) {
  auto options = std::make_shared<RestoreOptions>();
  CLI::App& command = *app.add_subcommand(
      "restore",
      "Fill this machine's replicas of a new cluster from a backup; creates a loopback cluster if "
      "there is no cluster.toml");
  command.add_option("--from", options->backup_directory, "The backup")->required();
  add_directory_option(command, options->cluster_file);
  command.add_option("--replicas", options->replica_count, "Replicas of a loopback cluster")
      ->check(CLI::Range(size_t{1}, kMaxReplicaCount))
      ->capture_default_str();
  add_replica_filter_options(command, options->filter);
  set_action(command, [&command, options] { return run_restore(command, *options); });
}

void register_inspect_command(CLI::App& app) {
  auto options = std::make_shared<InspectOptions>();
  CLI::App& command =
      *app.add_subcommand("inspect", "Verify a backup, or the data directory of a stopped replica");
  command.add_option("directory", options->directory)->required()->check(CLI::ExistingDirectory);
  command.add_flag("--json", options->prints_json, "Print JSON");
  set_action(command, [options] { return run_inspect(*options); });
}

}  // namespace

void register_backup_commands(CLI::App& app) {
  register_backup_command(app);
  register_restore_command(app);
  register_inspect_command(app);
  register_salvage_command(app);
}

}  // namespace minitx::cli

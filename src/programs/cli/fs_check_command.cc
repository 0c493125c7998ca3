#include "cli/fs_check_command.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "administration/administration_client.h"
#include "backup/backup.h"
#include "base/errors.h"
#include "cli/file_system_access.h"
#include "cli/progress_printer.h"
#include "config/cluster_file.h"
#include "fs/status.h"
#include "fs/volume.h"
#include "fs_journal/journal.h"
#include "minitx/fs/check.h"
#include "runtime/temporary_directory.h"
#include "runtime/temporary_file.h"
#include "salvage/backup_client.h"
#include "server/heap_trimmer.h"

namespace minitx::cli {
namespace {

struct CheckCommandOptions {
  std::string cluster_file;
  std::string backup_directory;
  std::string temporary_directory = get_default_temporary_directory();
  std::string journal_path;
  bool is_online = false;
  bool is_offline = false;
  bool reclaims_abandoned_state = false;
  bool prints_json = false;
};

fs::CheckProgressCallback make_progress_printer() {
  using Clock = std::chrono::steady_clock;
  constexpr Duration kInterval = std::chrono::seconds(2);
  return [=, next_time = Clock::now() + kInterval](uint64_t checked_bytes,
                                                   uint64_t total_bytes) mutable {
    if (Clock::now() < next_time) return;
    next_time = Clock::now() + kInterval;
    fmt::print(stderr, "checked {}% of {} MiB\n", checked_bytes * 100 / total_bytes,
               total_bytes >> 20);
  };
}

void print_json_report(const fs::CheckReport& report, uint64_t verified_file_count) {
  nlohmann::ordered_json json = {{"consistent", report.is_consistent()},
                                 {"inode_count", report.inode_count},
                                 {"directory_count", report.directory_count},
                                 {"entry_count", report.entry_count},
                                 {"block_count", report.block_count},
                                 {"xattr_count", report.xattr_count},
                                 {"pool_count", report.pool_count},
                                 {"extent_count", report.extent_count},
                                 {"unpublished_extent_count", report.unpublished_extent_count},
                                 {"unlinked_inode_count", report.unlinked_inodes.size()},
                                 {"client_count", report.client_count},
                                 {"hold_count", report.hold_count},
                                 {"lock_count", report.lock_count},
                                 {"journal_file_count", verified_file_count},
                                 {"modified_during_check", report.was_modified},
                                 {"problem_counts", nlohmann::json::object()},
                                 {"problems", nlohmann::json::array()}};
  for (const auto& [kind, count] : report.problem_counts) {
    json["problem_counts"][std::string(get_problem_name(kind))] = count;
  }
  for (const fs::Problem& problem : report.problems) {
    json["problems"].push_back(
        {{"kind", get_problem_name(problem.kind)}, {"message", problem.message}});
  }
  // A message can have a name, which can be any bytes.
  fmt::print("{}\n", json.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace));
}

void print_text_report(const fs::CheckReport& report, uint64_t verified_file_count) {
  for (const fs::Problem& problem : report.problems) {
    fmt::print("{}: {}\n", get_problem_name(problem.kind), problem.message);
  }
  for (const auto& [kind, count] : report.problem_counts) {
    fmt::print("{}: {} in total\n", get_problem_name(kind), count);
  }
  fmt::print("{}: {} inodes, {} directories, {} entries, {} blocks\n",
             report.is_consistent() ? "consistent" : "NOT consistent", report.inode_count,
             report.directory_count, report.entry_count, report.block_count);
  if (report.pool_count > 0) {
    fmt::print("external: {} pools, {} extents, {} unpublished extents\n", report.pool_count,
               report.extent_count, report.unpublished_extent_count);
  }
  if (report.client_count + report.hold_count + report.lock_count > 0 ||
      !report.unlinked_inodes.empty()) {
    fmt::print("in use: {} clients, {} open files, {} locks, {} inodes without a name\n",
               report.client_count, report.hold_count, report.lock_count,
               report.unlinked_inodes.size());
  }
  if (verified_file_count > 0) fmt::print("{} files match the journal\n", verified_file_count);
}

StatusOr<fs::CheckReport> check_metadata(const CheckCommandOptions& options,
                                         fs::FileSystem& file_system) {
  return make_status_or(file_system.wait(
      check_file_system(file_system, make_progress_printer(), {options.temporary_directory})));
}

StatusOr<fs::CheckReport> check_backup(const CheckCommandOptions& options,
                                       const std::string& backup_directory) {
  MINITX_ASSIGN_OR_RETURN(const Catalog catalog, load_catalog(backup_directory));
  ProgressPrinter progress("recovered", catalog.nodes.size(), "node");
  MINITX_ASSIGN_OR_RETURN(
      const auto client,
      open_backup(backup_directory, options.temporary_directory, progress.make_callbacks()));
  MINITX_ASSIGN_OR_RETURN(const auto file_system, make_status_or(fs::FileSystem::open(
                                                      *client, {.use_background_thread = false})));
  return check_metadata(options, *file_system);
}

StatusOr<fs::CheckReport> check_snapshot(const CheckCommandOptions& options) {
  configure_heap();
  MINITX_ASSIGN_OR_RETURN(const ClusterConfig config, load_cluster_config(options.cluster_file));
  MINITX_ASSIGN_OR_RETURN(const auto directory,
                          TemporaryDirectory::create(options.temporary_directory));
  MINITX_ASSIGN_OR_RETURN(const Catalog catalog,
                          copy_cluster(config, {.output_directory = directory->get_path(),
                                                .report_progress = make_copy_progress_printer()}));
  MINITX_RETURN_IF_ERROR(save_catalog(catalog, directory->get_path()));
  return check_backup(options, directory->get_path());
}

// By node, values of which one changes with each change of its bytes. The LSN would also change
// with the arrival of a reader. It lacks the nodes without a serving primary.
using UpdateCounters = std::map<NodeId, std::array<uint64_t, 3>>;

UpdateCounters read_update_counters(AdministrationClient& client) {
  const ClusterStatus status = client.get_availability_report().status;
  std::vector<std::pair<NodeId, std::string>> targets;
  for (NodeId node_id = 0; node_id < status.nodes.size(); ++node_id) {
    const NodeStatus& node = status.nodes[node_id];
    if (const ReplicaStatus* primary = find_primary(node))
      targets.emplace_back(node_id, node.config.replicas[primary - node.replicas.data()].address);
  }
  // The manager's copy of a replica's status can be old.
  const std::vector<ReplicaStatus> primaries = client.poll_replicas(targets);
  UpdateCounters counters;
  for (size_t index = 0; index < targets.size(); ++index) {
    const ReplicaStatus& primary = primaries[index];
    if (!primary.is_serving) continue;
    counters[targets[index].first] = {primary.ballot, get_statistic(primary, "commit_count"),
                                      get_statistic(primary, "undone_count")};
  }
  return counters;
}

// A racing update can hide damage from a scan, as well as feign it. So the result of a scan counts
// only if no node has changed meanwhile.
StatusOr<fs::CheckReport> check_cluster(const CheckCommandOptions& options,
                                        fs::FileSystem& file_system) {
  if (options.is_online) return check_snapshot(options);
  if (options.is_offline) return check_metadata(options, file_system);
  MINITX_ASSIGN_OR_RETURN(const auto client, AdministrationClient::create(options.cluster_file));
  const UpdateCounters initial_counters = read_update_counters(*client);
  MINITX_ASSIGN_OR_RETURN(fs::CheckReport report, check_metadata(options, file_system));
  if (report.is_consistent() &&
      initial_counters.size() >= file_system.get_volume().channel.get_node_count() &&
      initial_counters == read_update_counters(*client)) {
    return report;
  }
  fmt::print(stderr,
             "the scan met damage or concurrent updates, so the check repeats on a snapshot; "
             "if no client runs, --offline needs none\n");
  return check_snapshot(options);
}

Status print_report(const CheckCommandOptions& options, const fs::CheckReport& report,
                    uint64_t verified_file_count) {
  (options.prints_json ? print_json_report : print_text_report)(report, verified_file_count);
  if (report.was_modified) {
    return {StatusCode::kUnavailable,
            "the file system changed during the check; repeat it without --offline"};
  }
  if (!report.is_consistent()) return {StatusCode::kCorruption, "the file system is damaged"};
  return {};
}

Status run_cluster_check(const CheckCommandOptions& options, fs::FileSystem& file_system) {
  uint64_t verified_file_count = 0;
  if (!options.journal_path.empty()) {
    MINITX_ASSIGN_OR_RETURN(const auto journal, fs_bench::Journal::open(options.journal_path));
    MINITX_ASSIGN_OR_RETURN(verified_file_count, journal->verify(file_system));
  }
  MINITX_ASSIGN_OR_RETURN(const fs::CheckReport report, check_cluster(options, file_system));
  MINITX_RETURN_IF_ERROR(print_report(options, report, verified_file_count));
  if (!options.reclaims_abandoned_state) return {};
  return make_status(file_system.wait(file_system.reclaim_abandoned()).error());
}

Status run_check(const CheckCommandOptions& options) {
  // An unusable directory would otherwise fail only after a long scan.
  MINITX_RETURN_IF_ERROR(TemporaryFile::create(options.temporary_directory).status());
  if (!options.backup_directory.empty()) {
    MINITX_ASSIGN_OR_RETURN(const fs::CheckReport report,
                            check_backup(options, options.backup_directory));
    return print_report(options, report, 0);
  }
  if (options.cluster_file.empty())
    return {StatusCode::kInvalidArgument, "--cluster or --backup is required"};
  return use_file_system(options.cluster_file, std::nullopt, [&](fs::FileSystem& file_system) {
    return run_cluster_check(options, file_system);
  });
}

}  // namespace

void register_fs_check_command(CLI::App& parent) {
  auto options = std::make_shared<CheckCommandOptions>();
  CLI::App& command =
      *parent.add_subcommand("check", "Verify the metadata of a cluster or a backup");
  add_cluster_option(command, options->cluster_file);
  command.get_option("--cluster")->required(false);
  CLI::Option* backup = command.add_option("--backup", options->backup_directory,
                                           "Check this backup instead of a cluster");
  CLI::Option* online =
      command
          .add_flag("--online", options->is_online,
                    "Clients run: check a snapshot without scanning the nodes first")
          ->excludes(backup);
  command
      .add_flag("--offline", options->is_offline,
                "No client runs: report problems without taking a snapshot")
      ->excludes(backup, online);
  command
      .add_option("--temporary-directory", options->temporary_directory,
                  "For the sorted records and the snapshot")
      ->capture_default_str();
  command
      .add_option("--journal", options->journal_path,
                  "Also verify the acknowledged updates of `bench fs --journal`")
      ->excludes(backup);
  command
      .add_flag("--reclaim", options->reclaims_abandoned_state,
                "Then release what dead processes held, without waiting for another client")
      ->excludes(backup);
  command.add_flag("--json", options->prints_json, "Print JSON");
  set_action(command, [options] { return run_check(*options); });
}

}  // namespace minitx::cli

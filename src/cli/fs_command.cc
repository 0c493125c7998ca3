// minitx fs: format, check and mount.
#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "base/errors.h"
#include "cli/commands.h"
#include "cli/file_system_access.h"
#include "cli/snapshot.h"
#include "config/cluster_file.h"
#include "fs/status.h"
#include "fs/volume.h"
#include "fs_journal/journal.h"
#include "minitx/fs/check.h"
#include "mount/mount.h"
#include "mount/mount_point.h"
#include "runtime/temporary_file.h"

namespace minitx::cli {
namespace {

struct CheckOptions {
  std::string cluster_file;
  std::string backup_directory;
  std::string temporary_directory = get_default_temporary_directory();
  std::string journal_path;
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
  fmt::print("{}\n", json.dump());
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

Status check_and_print(const CheckOptions& options, fs::FileSystem& file_system) {
  uint64_t verified_file_count = 0;
  if (!options.journal_path.empty()) {
    MINITX_ASSIGN_OR_RETURN(const auto journal, fs_bench::Journal::open(options.journal_path));
    MINITX_ASSIGN_OR_RETURN(verified_file_count, journal->verify(file_system));
  }
  MINITX_ASSIGN_OR_RETURN(
      const fs::CheckReport report,
      make_status_or(file_system.wait(
          check_file_system(file_system, make_progress_printer(), {options.temporary_directory}))));
  (options.prints_json ? print_json_report : print_text_report)(report, verified_file_count);
  if (report.was_modified) {
    return {StatusCode::kUnavailable,
            "the file system changed during the check; stop its clients, or check a snapshot, "
            "which needs the cluster credential"};
  }
  if (!report.is_consistent()) return {StatusCode::kCorruption, "the file system is damaged"};
  return {};
}

Status check_snapshot(const CheckOptions& options, StatusOr<std::unique_ptr<Client>> snapshot) {
  MINITX_RETURN_IF_ERROR(snapshot.status());
  return use_file_system(**snapshot, {}, std::bind_front(check_and_print, options));
}

Status check_cluster(const CheckOptions& options, fs::FileSystem& file_system) {
  if (options.is_offline) return check_and_print(options, file_system);
  MINITX_ASSIGN_OR_RETURN(const ClusterConfig config, load_cluster_config(options.cluster_file));
  if (const Status status = check_snapshot_credential(config); !status.ok()) {
    fmt::print(stderr,
               "checking as with --offline, because a snapshot needs the cluster credential: {}\n",
               status.message());
    return check_and_print(options, file_system);
  }
  auto snapshot = take_snapshot(config, options.temporary_directory);
  if (!snapshot.ok()) {
    return make_error(snapshot.status().code(), "cannot take a snapshot (--offline needs none): {}",
                      snapshot.status().message());
  }
  return check_snapshot(options, std::move(snapshot));
}

Status run_check(const CheckOptions& options) {
  if (!options.backup_directory.empty()) {
    return check_snapshot(
        options, open_backup_snapshot(options.backup_directory, options.temporary_directory));
  }
  if (options.cluster_file.empty()) {
    return {StatusCode::kInvalidArgument, "--cluster or --backup is required"};
  }
  return use_file_system(options.cluster_file, {}, [&](fs::FileSystem& file_system) {
    MINITX_RETURN_IF_ERROR(check_cluster(options, file_system));
    if (!options.reclaims_abandoned_state) return Status();
    return make_status(file_system.wait(file_system.reclaim_abandoned()).error());
  });
}

void register_check_command(CLI::App& parent) {
  auto options = std::make_shared<CheckOptions>();
  CLI::App& command =
      *parent.add_subcommand("check", "Verify a snapshot of the metadata, while clients run");
  add_cluster_option(command, options->cluster_file)->required(false);
  CLI::Option* backup = command
                            .add_option("--backup", options->backup_directory,
                                        "Check this backup, and not the cluster")
                            ->type_name("DIRECTORY");
  command
      .add_flag("--offline", options->is_offline,
                "Read the nodes without a snapshot; no client may update them meanwhile")
      ->excludes(backup);
  command
      .add_option("--temporary-directory", options->temporary_directory,
                  "For the snapshot, which is as large as the cluster's data")
      ->type_name("DIRECTORY")
      ->capture_default_str();
  command.add_option("--journal", options->journal_path,
                     "Also verify the acknowledged updates of `bench fs --journal`");
  command
      .add_flag("--reclaim", options->reclaims_abandoned_state,
                "Then release what dead processes held, without waiting for another client")
      ->excludes(backup);
  command.add_flag("--json", options->prints_json, "Print JSON");
  set_action(command, [options] { return run_check(*options); });
}

Status print_usage(fs::FileSystem& file_system) {
  MINITX_ASSIGN_OR_RETURN(const fs::Usage usage,
                          make_status_or(file_system.wait(file_system.get_usage())));
  fmt::print("{} of {} inodes and {} of {} blocks are free\n", usage.free_inode_count,
             usage.inode_count, usage.free_block_count, usage.block_count);
  return {};
}

Status check_geometry(fs::FileSystem& file_system, const fs::FormatOptions& options) {
  const uint64_t inodes_per_group =
      file_system.get_volume().geometry[fs::Table::kInodes].unit_count;
  if (inodes_per_group == options.inodes_per_group) return {};
  return make_error(
      StatusCode::kInvalidArgument,
      "the file system exists with inodes_per_group={}, so --inodes-per-group {} does not apply",
      inodes_per_group, options.inodes_per_group);
}

void register_format_command(CLI::App& parent) {
  auto cluster_file = std::make_shared<std::string>();
  auto options = std::make_shared<fs::FormatOptions>();
  CLI::App& command =
      *parent.add_subcommand("format", "Create the file system, or extend it over new space");
  add_cluster_option(command, *cluster_file);
  const CLI::Option* inode_option =
      command
          .add_option("--inodes-per-group", options->inodes_per_group,
                      "Inodes in each 4 MiB; a multiple of 64 up to 8192")
          ->capture_default_str();
  command.add_flag_callback(
      "--overwrite", [options] { options->may_overwrite = [](ByteView) { return true; }; },
      "Erase other data above the first 4 MiB of each node; never erases a file system");
  set_action(command, [=] {
    return use_file_system(*cluster_file, {.format = *options}, [&](fs::FileSystem& file_system) {
      if (inode_option->count() > 0) MINITX_RETURN_IF_ERROR(check_geometry(file_system, *options));
      MINITX_RETURN_IF_ERROR(make_status(
          file_system.wait(file_system.get_volume().groups.adopt_all_groups(*options)).error()));
      return print_usage(file_system);
    });
  });
}

void register_mount_command(CLI::App& parent) {
  auto cluster_file = std::make_shared<std::string>();
  auto options = std::make_shared<mount::MountOptions>();
  CLI::App& command =
      *parent.add_subcommand("mount", "Mount the file system with FUSE, in the foreground");
  add_cluster_option(command, *cluster_file);
  command.add_option("mount-point", options->mount_point, "An existing directory")->required();
  command.add_flag_callback(
      "--sync", [options] { options->ack = Acknowledgment::kDurable; },
      "Make every change durable before it returns, not only at fsync");
  add_duration_option(
      command, "--cache-timeout", options->cache_timeout,
      "Let the kernel cache names and attributes, hiding other mounts' changes for this long");
  add_duration_option(command, "--timeout", options->timeout,
                      "Wait for an unavailable node, before EIO");
  add_duration_option(command, "--client-timeout", options->client_timeout,
                      "Let other mounts release this one's locks and open files after this long "
                      "without a heartbeat");
  command.add_flag("--read-only", options->is_read_only,
                   "Change nothing; implied by read-only.pem");
  command.add_flag("--allow-other", options->allows_other_users, "Give other users access");
  command.add_flag("--page-cache", options->uses_page_cache,
                   "Read through the kernel's page cache, revalidated before each read call");
  set_action(command, [=]() -> Status {
    MINITX_RETURN_IF_ERROR(mount::prepare_mount_point(options->mount_point));
    return mount::run_mount(*cluster_file, *options);
  });
}

}  // namespace

void register_fs_command(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("fs", "Use the file system in a cluster");
  command.require_subcommand(1);
  register_format_command(command);
  register_check_command(command);
  register_mount_command(command);
  register_fs_inspection_commands(command);
  register_fs_pool_commands(command);
}

}  // namespace minitx::cli

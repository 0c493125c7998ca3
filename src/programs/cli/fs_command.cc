// minitx fs: format, check and mount.
#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "base/errors.h"
#include "cli/commands.h"
#include "cli/file_system_access.h"
#include "cli/fs_usage_command.h"
#include "cli/logging.h"
#include "config/files.h"
#include "fs/status.h"
#include "fs/volume.h"
#include "fs_journal/journal.h"
#include "minitx/fs/check.h"
#include "mount/mount.h"
#include "mount/mount_point.h"

namespace minitx::cli {
namespace {

struct CheckOptions {
  std::string cluster_file;
  std::string journal_path;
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

Status run_check(const CheckOptions& options, fs::FileSystem& file_system) {
  uint64_t verified_file_count = 0;
  if (!options.journal_path.empty()) {
    MINITX_ASSIGN_OR_RETURN(const auto journal, fs_bench::Journal::open(options.journal_path));
    MINITX_ASSIGN_OR_RETURN(verified_file_count, journal->verify(file_system));
  }
  MINITX_ASSIGN_OR_RETURN(
      const fs::CheckReport report,
      make_status_or(file_system.wait(check_file_system(file_system, make_progress_printer()))));
  (options.prints_json ? print_json_report : print_text_report)(report, verified_file_count);
  if (report.was_modified) {
    return {StatusCode::kUnavailable,
            "the file system changed during the check; stop its clients and repeat it"};
  }
  if (!report.is_consistent()) return {StatusCode::kCorruption, "the file system is damaged"};
  if (!options.reclaims_abandoned_state) return {};
  return make_status(file_system.wait(file_system.reclaim_abandoned()).error());
}

void register_check_command(CLI::App& parent) {
  auto options = std::make_shared<CheckOptions>();
  CLI::App& command =
      *parent.add_subcommand("check", "Verify the metadata; no client may update it meanwhile");
  add_cluster_option(command, options->cluster_file);
  command.add_option("--journal", options->journal_path,
                     "Also verify the acknowledged updates of `bench fs --journal`");
  command.add_flag("--reclaim", options->reclaims_abandoned_state,
                   "Then release what dead processes held, without waiting for another client");
  command.add_flag("--json", options->prints_json, "Print JSON");
  set_action(command, [options] {
    return use_file_system(options->cluster_file, std::nullopt, [&](fs::FileSystem& file_system) {
      return run_check(*options, file_system);
    });
  });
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
    return use_file_system(*cluster_file, *options, [&](fs::FileSystem& file_system) {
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
  command.add_flag("--sync")->description("Has no effect: each change is durable when it returns");
  add_duration_option(
      command, "--cache-timeout", options->cache_timeout,
      "Let the kernel cache names and attributes, hiding other mounts' changes for this long");
  add_duration_option(command, "--timeout", options->timeout,
                      "Wait for an unavailable node, before EIO");
  add_duration_option(command, "--client-timeout", options->client_timeout,
                      "Let other mounts release this one's locks and open files after this long "
                      "without a heartbeat");
  command.add_flag("--allow-other", options->allows_other_users, "Give other users access");
  command.add_flag("--page-cache")->description("Has no effect; see --shared-mappings");
  command.add_flag("--shared-mappings", options->allows_shared_mappings,
                   "Allow read-only MAP_SHARED of writable files; while a file is open for reading "
                   "here, its writers get ETXTBSY");
  set_action(command, [=]() -> Status {
    MINITX_RETURN_IF_ERROR(log_to_stderr_in_background());
    if (apply_to_path(options->mount_point, [](int, const char*, int) { return 0; }) != 0 &&
        errno == ELOOP) {
      return make_system_error("mount on", options->mount_point);
    }
    MINITX_RETURN_IF_ERROR(mount::prepare_mount_point(options->mount_point));
    MINITX_ASSIGN_OR_RETURN(const auto client,
                            Client::connect(*cluster_file, {.use_background_thread = false}));
    return mount::run_mount(*client, *options);
  });
}

}  // namespace

void register_fs_command(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("fs", "Use the file system in a cluster");
  command.require_subcommand(1);
  register_format_command(command);
  register_check_command(command);
  register_mount_command(command);
  register_fs_pool_commands(command);
  register_fs_usage_command(command);
}

}  // namespace minitx::cli

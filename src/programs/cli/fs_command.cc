// minitx fs: format and mount.
#include <fmt/core.h>

#include "base/errors.h"
#include "cli/commands.h"
#include "cli/file_system_access.h"
#include "cli/fs_check_command.h"
#include "cli/fs_usage_command.h"
#include "cli/logging.h"
#include "fs/status.h"
#include "fs/volume.h"
#include "mount/mount.h"
#include "mount/mount_point.h"

namespace minitx::cli {
namespace {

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
      "Let the kernel cache the attributes of files, hiding other mounts' changes for this long");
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
    MINITX_ASSIGN_OR_RETURN(const FileDescriptor directory,
                            mount::prepare_mount_point(options->mount_point));
    MINITX_ASSIGN_OR_RETURN(const auto client,
                            Client::connect(*cluster_file, {.use_background_thread = false}));
    return mount::run_mount(*client, directory, *options);
  });
}

}  // namespace

void register_fs_command(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("fs", "Use the file system in a cluster");
  command.require_subcommand(1);
  register_format_command(command);
  register_fs_check_command(command);
  register_mount_command(command);
  register_fs_pool_commands(command);
  register_fs_usage_command(command);
}

}  // namespace minitx::cli

// minitx release: gives the data directory of a stopped replica another address.
#include "base/errors.h"
#include "cli/commands.h"
#include "cli/replica_move.h"
#include "config/address.h"
#include "config/cluster_file.h"
#include "config/text.h"
#include "server/stopped_directory.h"

namespace minitx::cli {
namespace {

struct ReleaseOptions {
  std::string directory;
  std::string cluster_file;
  DirectoryRelease release;
  bool is_source_gone = false;
};

Status run_release(ReleaseOptions options) {
  std::string& address = options.release.destination.address;
  MINITX_ASSIGN_OR_RETURN(const HostAndPort parts, split_address(address));
  address = join_address(parts.host, parts.port);
  if (!options.is_source_gone) {
    if (options.cluster_file.empty()) {
      return {
          StatusCode::kInvalidArgument,
          "--cluster is required, to verify that this host starts the replica on that directory"};
    }
    MINITX_ASSIGN_OR_RETURN(const ClusterConfig config, load_cluster_config(options.cluster_file));
    MINITX_RETURN_IF_ERROR(check_not_proxy_port(config, address));
    MINITX_RETURN_IF_ERROR(check_source_directory(options.directory, config));
  }
  MINITX_RETURN_IF_ERROR(release_stopped_directory(options.directory, options.release));
  fmt::print("released {} to {}\n", escape_text(options.directory), address);
  return {};
}

}  // namespace

void register_release_command(CLI::App& app) {
  auto options = std::make_shared<ReleaseOptions>();
  CLI::App& command = *app.add_subcommand(
      "release", "Give a stopped replica's data directory a new address, before it is moved");
  command.add_option("directory", options->directory, "The source, not a copy of it")->required();
  add_cluster_option(command, options->cluster_file)->required(false);
  command.add_option("--to", options->release.destination.address, "The new address")
      ->type_name("HOST:PORT")
      ->required();
  command
      .add_option("--from", options->release.corrected_address,
                  "The address of a mistaken release, at which no copy has started")
      ->type_name("HOST:PORT");
  command.add_flag("--source-gone", options->is_source_gone,
                   "State that no other copy can start, as when the disk itself has moved");
  command.footer("Then copy the directory, and run `minitx replace --data-directory` there.");
  set_action(command, [options] { return run_release(*options); });
}

}  // namespace minitx::cli

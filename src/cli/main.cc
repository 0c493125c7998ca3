// The `minitx` program.
#include <fmt/core.h>

#include "cli/commands.h"
#include "cli/logging.h"

namespace minitx::cli {
namespace {

// In the order of --help.
void register_commands(CLI::App& app) {
  register_lifecycle_commands(app);
  register_status_command(app);
  register_transaction_commands(app);
  register_load_command(app);
  register_init_command(app);
  register_server_commands(app);
  register_fs_command(app);
  register_bench_command(app);
  register_config_command(app);
  register_membership_commands(app);
  register_replace_command(app);
  register_monitoring_commands(app);
  register_backup_commands(app);
}

int run_program(int argument_count, char** arguments) {
  log_to_stderr();

  CLI::App app("A distributed memory store with minitransactions", "minitx");
  app.set_version_flag("--version", "minitx " MINITX_VERSION);
  app.require_subcommand(0, 1);
  register_commands(app);
  configure_options(app);
  try {
    app.parse(argument_count, arguments);
  } catch (const CLI::RuntimeError& error) {
    return error.get_exit_code();
  } catch (const CLI::ParseError& error) {
    return static_cast<int>(app.exit(error) == 0 ? ExitCode::kSuccess : ExitCode::kInvalidArgument);
  } catch (const std::system_error& error) {
    fmt::print(stderr, "minitx: {}\n", error.what());
    return static_cast<int>(ExitCode::kFailure);
  }
  if (!app.get_subcommands().empty()) return static_cast<int>(ExitCode::kSuccess);
  fmt::print(stderr, "{}", app.help());
  return static_cast<int>(ExitCode::kInvalidArgument);
}

}  // namespace
}  // namespace minitx::cli

int main(int argument_count, char** arguments) {
  return minitx::cli::run_program(argument_count, arguments);
}

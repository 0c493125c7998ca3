// The `minitx` program.
#include <fmt/core.h>

#include <array>

#include "cli/commands.h"
#include "cli/logging.h"
#include "config/text.h"

namespace minitx::cli {
namespace {

// In the order of --help.
constexpr std::array kRegistrationFunctions = {
    register_lifecycle_commands,  register_status_command,  register_transaction_commands,
    register_load_command,        register_init_command,    register_server_commands,
    register_fs_command,          register_bench_command,   register_config_command,
    register_membership_commands, register_replace_command, register_monitoring_commands,
    register_backup_commands};

// Stops after the command `name`, since the options of all commands take longer to build than a
// minitransaction takes to run; see journal/commands-and-mount.md.
void register_commands(CLI::App& app, const std::string& name) {
  for (const auto register_group : kRegistrationFunctions) {
    register_group(app);
    const auto has_name = [&](const CLI::App* command) { return command->get_name() == name; };
    if (!app.get_subcommands(has_name).empty()) return;
  }
}

int run_program(int argument_count, char** arguments) {
  log_to_stderr();

  CLI::App app("A distributed memory store with minitransactions", "minitx");
  app.set_version_flag("--version", "minitx " MINITX_VERSION);
  app.require_subcommand(0, 1);
  register_commands(app, argument_count > 1 ? arguments[1] : "");
  configure_options(app);
  try {
    app.parse(argument_count, arguments);
  } catch (const CLI::RuntimeError& error) {
    return error.get_exit_code();
  } catch (const CLI::ParseError& error) {
    return static_cast<int>(app.exit(error) == 0 ? ExitCode::kSuccess : ExitCode::kInvalidArgument);
  } catch (const std::system_error& error) {
    fmt::print(stderr, "minitx: {}\n", escape_text(error.what()));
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

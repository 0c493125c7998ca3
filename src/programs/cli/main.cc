// The `minitx` program.
#include <fmt/core.h>
#include <unistd.h>

#include <array>

#include "cli/commands.h"
#include "cli/logging.h"
#include "cli/program.h"
#include "config/files.h"
#include "config/text.h"
#include "server/program_paths.h"

namespace minitx::cli {
namespace {

// Only for --help: run_program does not parse the arguments of `bench`.
void register_bench_command(CLI::App& app) {
  app.add_subcommand("bench", "Measure a cluster, checking every answer");
}

// Replaces this process. `arguments` starts with "bench". Returns the exit code of a failure.
int execute_bench_program(char** arguments) {
  std::string path = get_bench_program_path();
  arguments[0] = path.data();
  execv(path.c_str(), arguments);
  fmt::print(stderr, "minitx: {}\n", escape_text(make_system_error("start", path).message()));
  return static_cast<int>(ExitCode::kFailure);
}

// In the order of --help.
constexpr std::array kRegistrationFunctions = {
    register_lifecycle_commands,  register_status_command,      register_transaction_commands,
    register_load_command,        register_init_command,        register_server_commands,
    register_fs_command,          register_bench_command,       register_config_command,
    register_membership_commands, register_replace_command,     register_release_command,
    register_resume_command,      register_monitoring_commands, register_backup_commands};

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
  const std::string command_name = argument_count > 1 ? arguments[1] : "";
  if (command_name == "bench") return execute_bench_program(arguments + 1);
  log_to_stderr();

  CLI::App app("A distributed memory store with minitransactions", "minitx");
  app.set_version_flag("--version", "minitx " MINITX_VERSION);
  register_commands(app, command_name);
  return run_command_line(app, argument_count, arguments);
}

}  // namespace
}  // namespace minitx::cli

int main(int argument_count, char** arguments) {
  return minitx::cli::run_program(argument_count, arguments);
}

#include "cli/program.h"

#include <cstdio>

#include "config/text.h"

namespace minitx::cli {

int run_command_line(CLI::App& app, int argument_count, char** arguments) {
  app.require_subcommand(0, 1);
  configure_options(app);
  try {
    app.parse(argument_count, arguments);
  } catch (const CLI::RuntimeError& error) {
    return error.get_exit_code();
  } catch (const CLI::ParseError& error) {
    return static_cast<int>(app.exit(error) == 0 ? ExitCode::kSuccess : ExitCode::kInvalidArgument);
  } catch (const std::system_error& error) {
    write_diagnostic("minitx: " + escape_text(error.what()));
    return static_cast<int>(ExitCode::kFailure);
  }
  if (!app.get_subcommands().empty()) return static_cast<int>(ExitCode::kSuccess);
  std::fputs(app.help().c_str(), stderr);
  return static_cast<int>(ExitCode::kInvalidArgument);
}

}  // namespace minitx::cli

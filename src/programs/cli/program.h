// What the `minitx` and `minitx-bench` programs share.
#pragma once

#include "cli/command.h"

namespace minitx::cli {

// Runs the subcommand of `app` that `arguments` name, and returns the exit code.
int run_command_line(CLI::App& app, int argument_count, char** arguments);

}  // namespace minitx::cli

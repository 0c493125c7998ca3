// Each function adds one command, or one group of commands, to the `minitx` program.
#pragma once

#include "cli/command.h"

namespace minitx::cli {

void register_config_command(CLI::App& app);

}  // namespace minitx::cli

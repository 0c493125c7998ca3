// minitx salvage, which belongs to the group of register_backup_commands.
#pragma once

#include "cli/command.h"

namespace minitx::cli {

void register_salvage_command(CLI::App& app);

}  // namespace minitx::cli

// minitx fs check.
#pragma once

#include "cli/commands.h"

namespace minitx::cli {

void register_fs_check_command(CLI::App& parent);

}  // namespace minitx::cli

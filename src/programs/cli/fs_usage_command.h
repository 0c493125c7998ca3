// minitx fs usage.
#pragma once

#include "cli/commands.h"

namespace minitx::cli {

void register_fs_usage_command(CLI::App& parent);

}  // namespace minitx::cli

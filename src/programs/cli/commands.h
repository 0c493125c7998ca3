// Each function adds one command, or one group of commands, to the `minitx` program.
#pragma once

#include "cli/command.h"

namespace minitx::cli {

void register_backup_commands(CLI::App& app);
void register_config_command(CLI::App& app);
void register_fs_command(CLI::App& app);
void register_fs_pool_commands(CLI::App& parent);
void register_init_command(CLI::App& app);
void register_lifecycle_commands(CLI::App& app);
void register_load_command(CLI::App& app);
void register_membership_commands(CLI::App& app);
void register_release_command(CLI::App& app);
void register_replace_command(CLI::App& app);
void register_resume_command(CLI::App& app);
void register_monitoring_commands(CLI::App& app);
void register_server_commands(CLI::App& app);
void register_status_command(CLI::App& app);
void register_transaction_commands(CLI::App& app);

}  // namespace minitx::cli

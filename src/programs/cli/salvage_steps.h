// The actions of `minitx salvage` and of its subcommands.
#pragma once

#include "server/process_filter.h"

namespace minitx::cli {

struct SalvageOptions {
  std::string cluster_file;
  std::string backup_directory;
  std::vector<std::string> summary_paths;
  std::string plan_path;
  std::string output_path;
  ProcessFilter filter;
  std::vector<std::string> destroyed_names;
  std::vector<std::string> chosen_addresses;
  std::vector<NodeId> zeroed_node_ids;
  bool aborts_undecided = false;
  bool accepts_data_loss = false;
  bool verifies_checkpoints = false;
  bool is_dry_run = false;
  bool prints_json = false;
};

Status run_summarize_step(const SalvageOptions& options);
Status run_plan_step(const SalvageOptions& options);
Status run_export_step(const SalvageOptions& options);
Status run_cutover_step(const SalvageOptions& options);
// Salvages a backup, or a cluster whose surviving disks are all on this machine.
Status run_all_steps(const SalvageOptions& options);

}  // namespace minitx::cli

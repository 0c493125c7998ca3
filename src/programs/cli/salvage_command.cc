#include "cli/salvage_command.h"

#include "cli/cluster_options.h"
#include "cli/salvage_steps.h"

namespace minitx::cli {
namespace {

// The steps take their own --cluster, so the parser cannot require it here.
void add_source_options(CLI::App& command, SalvageOptions& options) {
  add_directory_option(command, options.cluster_file);
  command.get_option("--cluster")->required(false);
  command
      .add_option("--from", options.backup_directory, "Convert this backup instead of a cluster")
      ->type_name("BACKUP");
}

void add_verify_option(CLI::App& command, SalvageOptions& options) {
  command.add_flag("--verify", options.verifies_checkpoints,
                   "Read every checkpoint, so that the plan avoids or reports its damage");
}

void add_plan_options(CLI::App& command, SalvageOptions& options) {
  command.add_flag("--accept-data-loss", options.accepts_data_loss,
                   "Continue although the report names incomplete nodes or doubtful updates");
  command.add_option("--without", options.destroyed_names, "Servers whose disks are destroyed")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->type_name("HOST|ZONE|ADDRESS|etcd,");
  command.add_option("--use", options.chosen_addresses, "Take their nodes from these replicas")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->type_name("ADDRESS,");
  command.add_option("--zero-node", options.zeroed_node_ids, "Nodes without a copy become zeros")
      ->delimiter(',')
      ->allow_extra_args(false);
  command.add_flag("--abort-undecided", options.aborts_undecided,
                   "Omit an undecided update even if all its votes survive");
  command.add_flag("--json", options.prints_json, "Print the report as JSON");
}

CLI::App& add_step(CLI::App& parent, const std::shared_ptr<SalvageOptions>& options,
                   Status (*run_step)(const SalvageOptions&), const char* name,
                   const char* description) {
  CLI::App& command = *parent.add_subcommand(name, description);
  add_directory_option(command, options->cluster_file);
  set_action(command, [options, run_step] { return run_step(*options); });
  return command;
}

void register_steps(CLI::App& parent) {
  const auto options = std::make_shared<SalvageOptions>();
  CLI::App& summarize = add_step(parent, options, run_summarize_step, "summarize",
                                 "Step 1, on every host: summarize its data directories");
  summarize.add_option("--output", options->output_path, "The summary file")->required();
  add_verify_option(summarize, *options);

  CLI::App& plan = add_step(parent, options, run_plan_step, "plan",
                            "Step 2, on one host: print the report, and write the plan");
  plan.add_option("summaries", options->summary_paths, "The summary files of all hosts")
      ->required();
  plan.add_option("--output", options->output_path, "The plan file")->required();
  add_plan_options(plan, *options);

  CLI::App& export_step = add_step(parent, options, run_export_step, "export",
                                   "Step 3, on every host: write its nodes of the backup");
  export_step.add_option("--output", options->output_path, "The backup directory")->required();

  CLI::App& cutover = add_step(parent, options, run_cutover_step, "cutover",
                               "Step 4, on every host: keep the old servers from starting again");
  for (CLI::App* command : {&export_step, &cutover}) {
    command->add_option("--plan", options->plan_path, "The plan file")->required();
  }
  for (CLI::App* command : {&summarize, &export_step, &cutover}) {
    command->add_option("--host", options->filter.host,
                        "Only this host, spelled as in cluster.toml");
  }
}

}  // namespace

void register_salvage_command(CLI::App& app) {
  const auto options = std::make_shared<SalvageOptions>();
  CLI::App& command = *app.add_subcommand(
      "salvage", "Write a backup from the data directories of a stopped cluster that cannot serve");
  add_source_options(command, *options);
  command.add_option("--output", options->output_path, "The backup directory");
  command.add_flag("--dry-run", options->is_dry_run, "Only print the report");
  add_plan_options(command, *options);
  add_verify_option(command, *options);
  command.require_subcommand(0, 1);
  register_steps(command);
  set_action(command, [&command, options] {
    return command.get_subcommands().empty() ? run_all_steps(*options) : Status();
  });
  // A step would silently ignore an option that precedes its name.
  for (CLI::App* step : command.get_subcommands({})) {
    for (CLI::Option* option : command.get_options()) {
      if (!option->check_lname("cluster")) step->excludes(option);
    }
  }
}

}  // namespace minitx::cli

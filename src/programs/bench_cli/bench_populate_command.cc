// minitx bench populate.
#include "base/errors.h"
#include "bench_cli/bench_command.h"
#include "fs_bench/populated/populate.h"
#include "runtime/tcp_network.h"

namespace minitx::cli {
namespace {

std::string format_report(const fs_bench::PopulateReport& report, bool as_json) {
  if (as_json) {
    const nlohmann::ordered_json json = {{"directory_count", report.layer_count},
                                         {"file_count", report.file_count},
                                         {"created_file_count", report.created_file_count},
                                         {"exchanges_per_create", report.exchanges_per_create},
                                         {"duration_seconds", report.duration_seconds}};
    return json.dump() + "\n";
  }
  return fmt::format(
      "{} files in {} directories; created {} in {:.1f} s, with {:.2f} exchanges each\n",
      report.file_count, report.layer_count, report.created_file_count, report.duration_seconds,
      report.exchanges_per_create);
}

}  // namespace

void register_populate_command(CLI::App& bench) {
  auto options = std::make_shared<fs_bench::PopulateOptions>();
  CLI::App& command = *bench.add_subcommand(
      "populate", "Fill the file system for `fs --scenario populated`; formats an empty cluster");
  add_cluster_option(command, options->common.cluster_file);
  CLI::Option* fill_option = command
                                 .add_option("--fill", options->fill_fraction,
                                             "Fraction of all inodes that the tree takes")
                                 ->check(create_range_validator(0, 0.999));
  CLI::Option* seed_option =
      command.add_option("--seed", options->common.seed, "Determines the names and the sizes")
          ->capture_default_str();
  command.add_flag("--repair", options->repairs_tree, "Undo the changes of an interrupted run")
      ->excludes(fill_option, seed_option);
  add_client_options(command, options->common);
  command.add_flag("--overwrite", options->common.overwrites_data,
                   "Format the cluster even if it has other data");
  const CLI::Option* json_flag = command.add_flag("--json")->description("Print JSON");
  set_action(command, [options, fill_option, json_flag] {
    if (fill_option->count() == 0 && !options->repairs_tree) {
      return Status(StatusCode::kInvalidArgument, "pass --fill, such as --fill 0.9, or --repair");
    }
    raise_descriptor_limit();
    MINITX_ASSIGN_OR_RETURN(const auto report, fs_bench::populate_tree(*options));
    return write_output(format_report(report, json_flag->count() > 0));
  });
}

}  // namespace minitx::cli

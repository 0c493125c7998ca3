#include "cli/salvage_steps.h"

#include <fmt/format.h>

#include "base/errors.h"
#include "cli/etcd_state.h"
#include "cli/progress_printer.h"
#include "config/address.h"
#include "config/cluster_file.h"
#include "config/server_names.h"
#include "config/text.h"
#include "salvage/backup_sources.h"
#include "salvage/local_directories.h"
#include "salvage/node_export.h"
#include "salvage/report.h"
#include "salvage/step_files.h"
#include "server/directory_ownership.h"
#include "server/process_lock.h"
#include "server/tombstone.h"

namespace minitx::cli {
namespace {

// Stands for the managers' state in etcd, in --without and as the address of its summary.
constexpr char kEtcdName[] = "etcd";

Status check_stopped(std::span<const ClusterProcess> processes) {
  for (const ClusterProcess& process : processes) {
    if (const std::optional<pid_t> pid = find_process_id(process)) {
      return make_error(StatusCode::kFailedPrecondition,
                        "{} is running: pid={}; first run `minitx down` on every host",
                        process.get_name(), *pid);
    }
  }
  return {};
}

StatusOr<SalvageSources> load_cluster_sources(const SalvageOptions& options) {
  SalvageSources sources;
  MINITX_ASSIGN_OR_RETURN(sources.config, load_cluster_config(options.cluster_file));
  MINITX_ASSIGN_OR_RETURN(sources.processes,
                          select_local_processes(sources.config, options.filter));
  MINITX_RETURN_IF_ERROR(check_directory_ownership(sources.config, sources.processes));
  MINITX_RETURN_IF_ERROR(check_stopped(sources.processes));
  return sources;
}

Status parse_choices(const SalvageOptions& options, SalvageSources& sources) {
  SalvageChoices& choices = sources.choices;
  for (const std::string& name : options.destroyed_names) {
    // The stored membership can have an address that cluster.toml lacks.
    if (split_address(name).ok() || (name == kEtcdName && !sources.config.etcd_endpoints.empty())) {
      choices.destroyed_addresses.insert(name);
      continue;
    }
    MINITX_ASSIGN_OR_RETURN(const auto addresses, resolve_server_names(sources.config, {&name, 1}));
    choices.destroyed_addresses.insert(addresses.begin(), addresses.end());
  }
  choices.chosen_addresses = {options.chosen_addresses.begin(), options.chosen_addresses.end()};
  choices.zeroed_node_ids = {options.zeroed_node_ids.begin(), options.zeroed_node_ids.end()};
  choices.aborts_undecided = options.aborts_undecided;
  return {};
}

StatusOr<std::vector<SourceSummary>> summarize_sources(const SalvageSources& sources,
                                                       bool verifies_checkpoints) {
  std::vector<ClusterProcess> processes = sources.processes;
  std::erase_if(processes, [&](const ClusterProcess& process) {
    return sources.choices.destroyed_addresses.contains(process.address);
  });
  ProgressPrinter progress("summarized", processes.size(), "source");
  return summarize_directories(sources.config, processes, verifies_checkpoints,
                               progress.make_callbacks());
}

StatusOr<SourceSummary> summarize_etcd(const ClusterConfig& config) {
  StatusOr<StateValues> values = load_etcd_values(config);
  if (!values.ok()) {
    return make_error(values.status().code(),
                      "{}; plan with --without etcd if its data is destroyed",
                      values.status().message());
  }
  return summarize_manager_state({.address = kEtcdName, .cluster_id = config.cluster_id},
                                 *std::move(values));
}

// Only a manager's host is known to reach etcd, so the others check it only if none survives.
Status check_etcd_unchanged(const SalvagePlan& plan, const SalvageSources& sources) {
  const auto source = std::ranges::find(plan.sources, kEtcdName, &SourceReport::address);
  const auto is_planned = [&](const ManagerConfig& manager) {
    return std::ranges::count(plan.sources, manager.address, &SourceReport::address) > 0;
  };
  if (source == plan.sources.end() ||
      (std::ranges::none_of(sources.processes, &ClusterProcess::is_manager) &&
       std::ranges::any_of(sources.config.managers, is_planned))) {
    return {};
  }
  MINITX_ASSIGN_OR_RETURN(const SourceSummary summary, summarize_etcd(sources.config));
  if (summary.copy.fingerprint == source->fingerprint) return {};
  return {StatusCode::kFailedPrecondition,
          "the managers' state in etcd has changed since its summary; repeat the salvage from its "
          "first step"};
}

StatusOr<SalvagePlan> make_plan(const SalvageSources& sources,
                                std::vector<SourceSummary> summaries) {
  const ClusterConfig& config = sources.config;
  if (!config.etcd_endpoints.empty() && !sources.choices.destroyed_addresses.contains(kEtcdName)) {
    MINITX_ASSIGN_OR_RETURN(summaries.emplace_back(), summarize_etcd(config));
  }
  MINITX_ASSIGN_OR_RETURN(SalvagePlan plan, plan_salvage(config, summaries, sources.choices));
  plan.time = sources.backup_time.value_or(
      absl::FormatTime(absl::RFC3339_sec, absl::Now(), absl::UTCTimeZone()));
  return plan;
}

Status print_report(const SalvageOptions& options, const SalvagePlan& plan) {
  return write_output(options.prints_json ? format_json_report(plan) : format_text_report(plan));
}

// Prints the report if it fails.
Status check_accepted(const SalvageOptions& options, const SalvagePlan& plan) {
  if (plan.is_lossless() || options.accepts_data_loss) return {};
  MINITX_RETURN_IF_ERROR(print_report(options, plan));
  return {StatusCode::kFailedPrecondition,
          "the result may lack updates, or hold partial or aborted ones; return the missing disks, "
          "or pass --accept-data-loss"};
}

Status export_sources(const SalvagePlan& plan, const SalvageSources& sources,
                      const std::string& output_directory) {
  MINITX_RETURN_IF_ERROR(check_etcd_unchanged(plan, sources));
  ProgressPrinter progress("exported", list_local_nodes(plan, sources.processes).size(), "node");
  return export_local_nodes(plan, sources.processes, output_directory, progress.make_callbacks());
}

// Returns whether the tombstone beside the directory of `process` is on the disk of its copy.
bool has_planned_copy(const SalvagePlan& plan, const ClusterProcess& process) {
  return std::ranges::any_of(plan.sources, [&](const SourceReport& source) {
    return source.address == process.address && source.fingerprint != 0;
  });
}

// Either tombstone stops a server, so one of the two disks may be read-only.
Status write_tombstones(const SalvagePlan& plan, const std::string& cluster_file,
                        std::span<const ClusterProcess> processes) {
  const Status cluster_status = write_cluster_tombstone(cluster_file, plan.cluster_id);
  Status first_error;
  for (const ClusterProcess& process : processes) {
    const Status status = write_tombstone(process);
    if (!status.ok()) write_diagnostic("warning: " + escape_text(status.message()));
    const bool has_own_tombstone =
        status.ok() && (process.is_manager() || has_planned_copy(plan, process));
    if (!has_own_tombstone && first_error.ok()) first_error = cluster_status;
  }
  if (first_error.ok() && !cluster_status.ok()) {
    write_diagnostic("warning: " + escape_text(cluster_status.message()));
  }
  return first_error;
}

// The checks follow the tombstones, so no server can start between the two.
Status cut_over(const SalvagePlan& plan, const std::string& cluster_file,
                const SalvageSources& sources) {
  const std::vector<ClusterProcess>& processes = sources.processes;
  MINITX_RETURN_IF_ERROR(write_tombstones(plan, cluster_file, processes));
  MINITX_RETURN_IF_ERROR(check_stopped(processes));
  MINITX_RETURN_IF_ERROR(check_sources_unchanged(plan, processes));
  return check_etcd_unchanged(plan, sources);
}

StatusOr<SalvagePlan> plan_and_export(const SalvageOptions& options, const SalvageSources& sources,
                                      bool verifies_checkpoints) {
  MINITX_ASSIGN_OR_RETURN(auto summaries, summarize_sources(sources, verifies_checkpoints));
  MINITX_ASSIGN_OR_RETURN(SalvagePlan plan, make_plan(sources, std::move(summaries)));
  if (options.is_dry_run) return plan;
  MINITX_RETURN_IF_ERROR(check_accepted(options, plan));
  const Status status = export_sources(plan, sources, options.output_path);
  if (status.code() == StatusCode::kCorruption && !verifies_checkpoints) {
    write_diagnostic("verifying every checkpoint, because " + escape_text(status.message()));
    return plan_and_export(options, sources, /*verifies_checkpoints=*/true);
  }
  MINITX_RETURN_IF_ERROR(status);
  return plan;
}

}  // namespace

Status run_summarize_step(const SalvageOptions& options) {
  MINITX_ASSIGN_OR_RETURN(const SalvageSources sources, load_cluster_sources(options));
  MINITX_RETURN_IF_ERROR(check_outside_sources(options.output_path, sources.processes));
  MINITX_ASSIGN_OR_RETURN(const auto summaries,
                          summarize_sources(sources, options.verifies_checkpoints));
  MINITX_RETURN_IF_ERROR(save_summaries(summaries, options.output_path));
  fmt::print("summarized {} in {}\n", format_count(summaries.size(), "source"),
             escape_text(options.output_path));
  return {};
}

Status run_plan_step(const SalvageOptions& options) {
  SalvageSources sources;
  MINITX_ASSIGN_OR_RETURN(sources.config, load_cluster_config(options.cluster_file));
  MINITX_RETURN_IF_ERROR(
      check_outside_sources(options.output_path, list_processes(sources.config)));
  MINITX_RETURN_IF_ERROR(parse_choices(options, sources));
  std::vector<SourceSummary> summaries;
  for (const std::string& path : options.summary_paths) {
    MINITX_ASSIGN_OR_RETURN(auto host_summaries, load_summaries(path));
    std::ranges::move(host_summaries, std::back_inserter(summaries));
  }
  MINITX_ASSIGN_OR_RETURN(const SalvagePlan plan, make_plan(sources, std::move(summaries)));
  MINITX_RETURN_IF_ERROR(check_accepted(options, plan));
  MINITX_RETURN_IF_ERROR(save_plan(plan, options.output_path));
  MINITX_RETURN_IF_ERROR(print_report(options, plan));
  if (options.prints_json) return {};
  std::vector<std::string> addresses;
  for (const SourceReport& source : plan.sources) {
    if (source.address != kEtcdName) addresses.push_back(source.address);
  }
  write_diagnostic(escape_text(
      fmt::format("the report is final once `minitx salvage cutover` has succeeded on hosts={}",
                  fmt::join(list_hosts(addresses), ","))));
  return {};
}

Status run_export_step(const SalvageOptions& options) {
  MINITX_ASSIGN_OR_RETURN(const SalvageSources sources, load_cluster_sources(options));
  MINITX_ASSIGN_OR_RETURN(const SalvagePlan plan,
                          load_plan(options.plan_path, sources.config.cluster_id));
  const Status status = export_sources(plan, sources, options.output_path);
  if (status.code() == StatusCode::kCorruption) {
    return make_error(status.code(),
                      "{}; run `minitx salvage summarize --verify` on this host, and plan again",
                      status.message());
  }
  MINITX_RETURN_IF_ERROR(status);
  MINITX_RETURN_IF_ERROR(save_catalog(make_catalog(plan), options.output_path));
  fmt::print("exported {} of {} to {}\n", list_local_nodes(plan, sources.processes).size(),
             format_count(plan.nodes.size(), "node"), escape_text(options.output_path));
  return {};
}

Status run_cutover_step(const SalvageOptions& options) {
  MINITX_ASSIGN_OR_RETURN(const SalvageSources sources, load_cluster_sources(options));
  MINITX_ASSIGN_OR_RETURN(const SalvagePlan plan,
                          load_plan(options.plan_path, sources.config.cluster_id));
  MINITX_RETURN_IF_ERROR(cut_over(plan, options.cluster_file, sources));
  fmt::print("wrote {}\n", format_count(sources.processes.size(), "tombstone"));
  return {};
}

Status run_all_steps(const SalvageOptions& options) {
  const bool is_backup = !options.backup_directory.empty();
  if (!is_backup && options.cluster_file.empty()) {
    return {StatusCode::kInvalidArgument, "--cluster or --from is required"};
  }
  if (is_backup && !options.destroyed_names.empty()) {
    return {StatusCode::kInvalidArgument, "--without does not apply to a backup"};
  }
  if (options.output_path.empty() && !options.is_dry_run) {
    return {StatusCode::kInvalidArgument, "--output or --dry-run is required"};
  }
  MINITX_ASSIGN_OR_RETURN(
      SalvageSources sources,
      is_backup ? load_backup_sources(options.backup_directory) : load_cluster_sources(options));
  MINITX_RETURN_IF_ERROR(parse_choices(options, sources));
  MINITX_ASSIGN_OR_RETURN(const SalvagePlan plan,
                          plan_and_export(options, sources, options.verifies_checkpoints));
  // Neither a crash nor a closed standard output may leave a backup without tombstones.
  const Status cutover_status =
      is_backup || options.is_dry_run ? Status() : cut_over(plan, options.cluster_file, sources);
  if (!options.is_dry_run) {
    MINITX_RETURN_IF_ERROR(save_catalog(make_catalog(plan), options.output_path));
  }
  MINITX_RETURN_IF_ERROR(print_report(options, plan));
  MINITX_RETURN_IF_ERROR(cutover_status);
  if (options.is_dry_run || options.prints_json) return {};
  fmt::print("salvaged {0} to {1}{2}\nnext: minitx restore --from {1} --dir NEW_DIRECTORY\n",
             format_count(plan.nodes.size(), "node"), escape_text(options.output_path),
             is_backup ? "" : "; the old servers have tombstones, and will not start again");
  return {};
}

}  // namespace minitx::cli

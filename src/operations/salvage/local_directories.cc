#include "salvage/local_directories.h"

#include <unistd.h>

#include <filesystem>
#include <regex>

#include "backup/free_space.h"
#include "backup/parallel_jobs.h"
#include "base/errors.h"
#include "config/files.h"
#include "runtime/directory_sync.h"
#include "runtime/linux_disk.h"
#include "salvage/node_export.h"
#include "salvage/report.h"
#include "salvage/stored_copy.h"
#include "storage/checksum.h"

namespace minitx {
namespace {

// The summaries of a whole cluster list about this many closed attempts, which bounds the memory of
// the plan step.
constexpr size_t kClusterAttemptCount = size_t{1} << 20;
constexpr char kStagingPrefix[] = "export-";

const ClusterProcess* find_process(std::span<const ClusterProcess> processes,
                                   const std::string& address) {
  const auto process = std::ranges::find(processes, address, &ClusterProcess::address);
  return process == processes.end() ? nullptr : &*process;
}

// Returns the result of `function` for the read-only Disk of `directory`.
template <typename Function>
std::invoke_result_t<Function, Disk&> read_directory(const std::string& directory,
                                                     Function function) {
  MINITX_ASSIGN_OR_RETURN(const auto loop, EventLoop::create());
  MINITX_ASSIGN_OR_RETURN(const auto disk, open_disk(*loop, directory, OpenMode::kReadOnly));
  return function(*disk);
}

// The report's name also marks a directory as the output of this cluster's salvage.
std::string get_report_name(const SalvagePlan& plan) {
  return fmt::format("salvage-{:016x}.json", plan.cluster_id);
}

// Holds a node while the directory of that node has the export of another plan.
std::string get_staging_directory(const std::string& output_directory, NodeId node_id,
                                  Lsn exported_lsn) {
  return fmt::format("{}/{}{}-{:016x}", output_directory, kStagingPrefix, node_id, exported_lsn);
}

std::string get_staging_directory(const std::string& output_directory, const NodePlan& plan) {
  return get_staging_directory(output_directory, plan.node_id, compute_exported_lsn(plan));
}

bool has_export(const NodePlan& plan, const std::string& directory) {
  const auto is_exported = read_directory(
      directory, [&](Disk& disk) { return StatusOr<bool>(is_node_exported(plan, disk)); });
  return is_exported.ok() && *is_exported;
}

bool has_staged_export(const NodePlan& plan, const std::string& output_directory) {
  return has_export(plan, get_staging_directory(output_directory, plan));
}

// A finished node may be the only copy of its destroyed source. Only a complete node of `plan` is
// known to have all its updates. The check covers the nodes of other hosts too, so that an export
// does not replace one part of a backup whose other part must stay.
Status check_finished_nodes(const SalvagePlan& plan, const std::string& output_directory) {
  return run_parallel_jobs(plan.nodes.size(), [&](size_t index) -> Status {
    const NodePlan& node = plan.nodes[index];
    if (node.is_complete() || has_staged_export(node, output_directory)) return {};
    const std::string directory = get_node_directory(output_directory, node.node_id);
    const StatusOr<bool> has_data =
        read_directory(directory, [&](Disk& disk) { return has_data_of_other_plan(node, disk); });
    // kFailedPrecondition: another export has locked the directory, and is writing it.
    if (is_missing_copy(has_data.status()) ||
        has_data.status().code() == StatusCode::kFailedPrecondition) {
      return {};
    }
    MINITX_RETURN_IF_ERROR(has_data.status());
    if (!*has_data) return {};
    return make_error(StatusCode::kFailedPrecondition,
                      "directory={} is the finished export of another plan, and may hold updates "
                      "that this plan lacks, since its node {} is incomplete; continue with the "
                      "earlier plan, or choose another --output",
                      directory, node.node_id);
  });
}

Status check_output_directory(const SalvagePlan& plan, const std::string& directory) {
  if (!std::filesystem::exists(directory)) return {};
  // Another host may be writing the report under a temporary name.
  const auto is_report = [&](const std::filesystem::directory_entry& entry) {
    return entry.path().filename().native().starts_with(get_report_name(plan));
  };
  if (!std::filesystem::is_directory(directory) ||
      !(std::filesystem::is_empty(directory) ||
        std::ranges::any_of(std::filesystem::directory_iterator(directory), is_report))) {
    return make_error(StatusCode::kInvalidArgument,
                      "output_directory={} is neither empty nor from a salvage of this cluster",
                      directory);
  }
  MINITX_RETURN_IF_ERROR(check_finished_nodes(plan, directory));
  const StatusOr<Catalog> catalog = load_catalog(directory);
  if (!catalog.ok() || std::ranges::equal(catalog->nodes, make_catalog(plan).nodes, {},
                                          &CatalogNode::last_lsn, &CatalogNode::last_lsn)) {
    return {};
  }
  return make_error(StatusCode::kFailedPrecondition,
                    "output_directory={} holds the backup of another plan; remove its backup.json "
                    "to replace the nodes that differ",
                    directory);
}

// Holds the chunks of a repair whose source is on another host than the source of its node.
// Its name has a hash of the repair, so that the export of another plan never replaces it: its
// source may have been destroyed since.
std::string get_repair_directory(const std::string& output_directory, const NodePlan& repair_plan) {
  return fmt::format("{}/repair-{}-{:016x}", output_directory, repair_plan.node_id,
                     compute_checksum(encode(repair_plan)));
}

// Adds the directory from which the image reads to `disks`.
StatusOr<std::unique_ptr<SalvagedImage>> load_repair_image(
    const NodePlan& node, size_t repair_index, std::span<const ClusterProcess> processes,
    const std::string& output_directory, EventLoop& loop,
    std::vector<std::unique_ptr<Disk>>& disks) {
  const NodePlan plan = make_repair_plan(node, node.repairs[repair_index]);
  if (const ClusterProcess* source = find_process(processes, plan.source_address)) {
    MINITX_ASSIGN_OR_RETURN(disks.emplace_back(),
                            open_disk(loop, source->data_directory, OpenMode::kReadOnly));
    return SalvagedImage::load(plan, disks.back().get());
  }
  StatusOr<std::unique_ptr<Disk>> disk =
      open_disk(loop, get_repair_directory(output_directory, plan), OpenMode::kReadOnly);
  auto image =
      disk.ok() ? load_exported_image(plan, *disks.emplace_back(*std::move(disk))) : disk.status();
  if (image.ok()) return image;
  return make_error(StatusCode::kFailedPrecondition,
                    "node {} needs chunks of the replica {}: {}; run the export on its host, copy "
                    "that directory here, and repeat this export",
                    node.node_id, plan.source_address, image.status().message());
}

struct ExportJob {
  NodePlan plan;
  std::string directory;
};

// The metadata goes first, so a partly removed directory does not count as finished.
Status remove_export(Disk& disk, EventLoop& loop) {
  MINITX_RETURN_IF_ERROR(BlockingWriter(loop, disk, make_wait_function(loop)).remove_files());
  const std::string& directory = disk.get_directory();
  return rmdir(directory.c_str()) == 0 ? Status() : make_system_error("remove", directory);
}

Status rename_export(const std::string& old_path, const std::string& new_path) {
  if (rename(old_path.c_str(), new_path.c_str()) != 0) {
    return make_system_error("rename", old_path + " to " + new_path);
  }
  return sync_directory_tree(new_path);
}

// Makes the finished `staging` the node's directory, which `output` has locked. A backup needs all
// nodes of one plan, and the source of another plan's node may be destroyed, so that node stays.
Status replace_export(const NodePlan& plan, Disk& staging, Disk& output, EventLoop& loop) {
  const std::string& directory = output.get_directory();
  if (const auto copy = StoredCopy::open(output, plan.cluster_id, plan.node_id); copy.ok()) {
    MINITX_RETURN_IF_ERROR(
        rename_export(directory, get_staging_directory(get_parent_directory(directory),
                                                       plan.node_id, copy->get_last_lsn())));
  } else {
    MINITX_RETURN_IF_ERROR(remove_export(output, loop));
  }
  return rename_export(staging.get_directory(), directory);
}

// Puts back the node of `plan` that another plan has replaced, or that a killed export has staged.
Status reuse_staged_export(const NodePlan& plan, const std::string& output_directory) {
  if (!has_staged_export(plan, output_directory)) return {};
  MINITX_ASSIGN_OR_RETURN(const auto loop, EventLoop::create());
  MINITX_ASSIGN_OR_RETURN(const auto output,
                          open_disk(*loop, get_node_directory(output_directory, plan.node_id),
                                    OpenMode::kCreateIfMissing));
  const auto staging =
      open_disk(*loop, get_staging_directory(output_directory, plan), OpenMode::kExisting);
  // Another host may have done this meanwhile.
  if (staging.status().code() == StatusCode::kNotFound || is_node_exported(plan, *output))
    return {};
  MINITX_RETURN_IF_ERROR(staging.status());
  return replace_export(plan, **staging, *output, *loop);
}

Status run_export_job(const ExportJob& job, std::span<const ClusterProcess> processes,
                      const std::string& output_directory, const ByteCounter& count_bytes) {
  MINITX_ASSIGN_OR_RETURN(const auto loop, EventLoop::create());
  std::unique_ptr<Disk> source_disk;
  if (const ClusterProcess* source = find_process(processes, job.plan.source_address)) {
    MINITX_ASSIGN_OR_RETURN(source_disk,
                            open_disk(*loop, source->data_directory, OpenMode::kReadOnly));
  }
  std::vector<std::unique_ptr<Disk>> repair_disks;
  SalvagedImage::RepairImages repair_images;
  for (size_t index = 0; index < job.plan.repairs.size(); ++index) {
    MINITX_ASSIGN_OR_RETURN(
        repair_images.emplace_back(),
        load_repair_image(job.plan, index, processes, output_directory, *loop, repair_disks));
  }
  MINITX_ASSIGN_OR_RETURN(const auto output,
                          open_disk(*loop, job.directory, OpenMode::kCreateIfMissing));
  const auto export_to = [&](Disk& disk) {
    return export_node(job.plan, source_disk.get(), disk, *loop, make_wait_function(*loop),
                       count_bytes, std::move(repair_images));
  };
  // A concurrent export may have held the lock.
  if (is_node_exported(job.plan, *output)) return {};
  if (!StoredCopy::open(*output, job.plan.cluster_id, job.plan.node_id).ok()) {
    return export_to(*output);
  }
  MINITX_ASSIGN_OR_RETURN(const auto staging,
                          open_disk(*loop, get_staging_directory(output_directory, job.plan),
                                    OpenMode::kCreateIfMissing));
  if (Status status = export_to(*staging); !status.ok()) {
    std::ignore = remove_export(*staging, *loop);
    return status;
  }
  return replace_export(job.plan, *staging, *output, *loop);
}

// Returns the repairs that `processes` contribute to the nodes of other hosts.
std::vector<ExportJob> list_repair_jobs(const SalvagePlan& plan,
                                        std::span<const ClusterProcess> processes,
                                        const std::string& output_directory) {
  std::vector<ExportJob> jobs;
  for (const NodePlan& node : plan.nodes) {
    if (find_process(processes, node.source_address) != nullptr) continue;
    for (const ChunkRepair& repair : node.repairs) {
      if (find_process(processes, repair.source_address) == nullptr) continue;
      const NodePlan repair_plan = make_repair_plan(node, repair);
      jobs.push_back({repair_plan, get_repair_directory(output_directory, repair_plan)});
    }
  }
  return jobs;
}

bool is_job_finished(const ExportJob& job) { return has_export(job.plan, job.directory); }

// Does nothing unless `output_directory` has every node of `plan`, and all are complete. A failure
// costs only space.
void remove_staged_exports(const SalvagePlan& plan, const std::string& output_directory) {
  std::vector<std::string> directories;
  std::error_code error;
  const std::regex name_pattern(fmt::format("{}[0-9]+-[0-9a-f]{{16}}", kStagingPrefix));
  for (const auto& entry : std::filesystem::directory_iterator(output_directory, error)) {
    if (std::regex_match(entry.path().filename().native(), name_pattern)) {
      directories.push_back(entry.path());
    }
  }
  const auto is_final = [&](const NodePlan& node) {
    return node.is_complete() &&
           has_export(node, get_node_directory(output_directory, node.node_id));
  };
  if (directories.empty() || !std::ranges::all_of(plan.nodes, is_final)) return;
  const auto loop = EventLoop::create();
  if (!loop.ok()) return;
  for (const std::string& directory : directories) {
    const auto disk = open_disk(**loop, directory, OpenMode::kExisting);
    if (disk.ok()) std::ignore = remove_export(**disk, **loop);
  }
}

}  // namespace

StatusOr<std::vector<SourceSummary>> summarize_directories(
    const ClusterConfig& config, std::span<const ClusterProcess> processes,
    bool verifies_checkpoints, const ProgressCallbacks& progress) {
  const SummaryOptions options{kClusterAttemptCount / list_processes(config).size(),
                               verifies_checkpoints};
  std::vector<SourceSummary> summaries(processes.size());
  MINITX_RETURN_IF_ERROR(run_parallel_jobs(
      processes.size(), progress, [&](size_t index, const ByteCounter&) -> Status {
        const ClusterProcess& process = processes[index];
        StatusOr<SourceSummary> summary = read_directory(process.data_directory, [&](Disk& disk) {
          return summarize_source(process, disk, options);
        });
        if (summary.status().code() == StatusCode::kNotFound) {
          summary = summarize_missing_source(process, summary.status().message());
        }
        MINITX_ASSIGN_OR_RETURN(summaries[index], std::move(summary));
        return {};
      }));
  return summaries;
}

std::vector<const NodePlan*> list_local_nodes(const SalvagePlan& plan,
                                              std::span<const ClusterProcess> processes) {
  std::vector<const NodePlan*> nodes;
  for (const NodePlan& node : plan.nodes) {
    if (node.source_address.empty() || find_process(processes, node.source_address) != nullptr) {
      nodes.push_back(&node);
    }
  }
  return nodes;
}

Status export_local_nodes(const SalvagePlan& plan, std::span<const ClusterProcess> processes,
                          const std::string& output_directory, const ProgressCallbacks& progress) {
  MINITX_RETURN_IF_ERROR(check_outside_sources(output_directory, processes));
  MINITX_RETURN_IF_ERROR(check_output_directory(plan, output_directory));
  MINITX_RETURN_IF_ERROR(check_sources_unchanged(plan, processes));
  MINITX_RETURN_IF_ERROR(run_parallel_jobs(plan.nodes.size(), [&](size_t index) {
    return reuse_staged_export(plan.nodes[index], output_directory);
  }));
  std::vector<ExportJob> repair_jobs = list_repair_jobs(plan, processes, output_directory);
  std::erase_if(repair_jobs, is_job_finished);
  std::vector<ExportJob> node_jobs;
  for (const NodePlan* node : list_local_nodes(plan, processes)) {
    ExportJob job{*node, get_node_directory(output_directory, node->node_id)};
    if (is_job_finished(job)) {
      progress.count_job();
    } else {
      node_jobs.push_back(std::move(job));
    }
  }
  std::vector<SpaceDemand> demands;
  for (const auto* jobs : {&repair_jobs, &node_jobs}) {
    for (const ExportJob& job : *jobs) demands.push_back({job.directory, job.plan.export_bytes});
  }
  MINITX_RETURN_IF_ERROR(check_free_space(demands));
  MINITX_RETURN_IF_ERROR(create_directory(output_directory));
  MINITX_RETURN_IF_ERROR(
      replace_file(output_directory + "/" + get_report_name(plan), format_json_report(plan)));
  // The repairs come first, so two hosts that need each other's do not both fail again.
  MINITX_RETURN_IF_ERROR(run_parallel_jobs(repair_jobs.size(), [&](size_t index) {
    return run_export_job(repair_jobs[index], processes, output_directory, nullptr);
  }));
  const auto run_export = [&](size_t index, const ByteCounter& count_bytes) {
    return run_export_job(node_jobs[index], processes, output_directory, count_bytes);
  };
  MINITX_RETURN_IF_ERROR(run_parallel_jobs(node_jobs.size(), progress, run_export));
  remove_staged_exports(plan, output_directory);
  return {};
}

Status check_sources_unchanged(const SalvagePlan& plan, std::span<const ClusterProcess> processes) {
  return run_parallel_jobs(plan.sources.size(), [&](size_t index) -> Status {
    const SourceReport& source = plan.sources[index];
    const ClusterProcess* process = find_process(processes, source.address);
    if (process == nullptr) return {};
    Status status = read_directory(process->data_directory, [&](Disk& disk) -> Status {
      if (process->is_manager()) {
        MINITX_ASSIGN_OR_RETURN(const SourceSummary summary, summarize_source(*process, disk));
        if (summary.copy.fingerprint == 0) return {StatusCode::kNotFound, "it has no valid state"};
        return compare_fingerprints(disk, summary.copy.fingerprint, source.fingerprint);
      }
      MINITX_ASSIGN_OR_RETURN(const StoredCopy copy,
                              StoredCopy::open(disk, plan.cluster_id, *process->node_id));
      return copy.check_fingerprint(source.fingerprint);
    });
    if (!is_missing_copy(status)) return status;
    if (source.fingerprint == 0) return {};
    return make_error(StatusCode::kFailedPrecondition,
                      "{} had a copy at its summary, and may have served since: {}; mount its "
                      "disk, or plan again with --without {} if it is destroyed",
                      process->get_name(), status.message(), source.address);
  });
}

Status check_outside_sources(const std::string& path, std::span<const ClusterProcess> processes) {
  const auto resolve_path = [](const std::string& name) {
    std::error_code error;
    const auto resolved = std::filesystem::weakly_canonical(make_absolute_path(name), error);
    return error ? name : (resolved / "").native();
  };
  const std::string output = resolve_path(path);
  for (const ClusterProcess& process : processes) {
    const std::string source = resolve_path(process.data_directory);
    if (!output.starts_with(source) && !source.starts_with(output)) continue;
    return make_error(StatusCode::kInvalidArgument, "the output {} overlaps the source {}", path,
                      process.data_directory);
  }
  return {};
}

}  // namespace minitx

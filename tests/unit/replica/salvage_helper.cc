#include "unit/replica/salvage_helper.h"

#include "backup/verification.h"
#include "base/errors.h"
#include "salvage/node_export.h"
#include "salvage/stored_copy.h"

namespace minitx {
namespace {

StatusOr<Bytes> read_exported_image(const Catalog& catalog, NodeId node_id, Disk& disk) {
  MINITX_ASSIGN_OR_RETURN(const NodeReport report, inspect_node_disk(disk));
  MINITX_RETURN_IF_ERROR(check_cut(catalog, node_id, report));
  MINITX_ASSIGN_OR_RETURN(const StoredCopy copy,
                          StoredCopy::open(disk, catalog.cluster_id, node_id));
  const Manifest& manifest = copy.get_manifest();
  Bytes image(manifest.image_bytes + manifest.chunk_bytes, '\0');
  for (const ChunkRecord& chunk : manifest.chunks) {
    MINITX_RETURN_IF_ERROR(copy.apply_extents(
        chunk.chunk_index, {},
        {image.data() + chunk.chunk_index * manifest.chunk_bytes, manifest.chunk_bytes}));
  }
  image.resize(manifest.image_bytes);
  return image;
}

}  // namespace

StatusOr<SalvageResult> salvage_machines(SimulatedWorld& world, const ClusterConfig& config,
                                         std::deque<TestMachine>& machines,
                                         const SalvageChoices& choices,
                                         const SummaryOptions& options) {
  for (TestMachine& machine : machines) machine.kill();
  SimulatedProcess process(world, "salvage");
  std::map<std::string, std::unique_ptr<Disk>> mounts;
  std::vector<SourceSummary> summaries;
  for (TestMachine& machine : machines) {
    if (choices.destroyed_addresses.contains(machine.address)) continue;
    Disk& disk = *(mounts[machine.address] = machine.disk.mount(process));
    const ClusterProcess source{
        .node_id = machine.node_id, .address = machine.address, .cluster_id = config.cluster_id};
    MINITX_ASSIGN_OR_RETURN(summaries.emplace_back(), summarize_source(source, disk, options));
  }
  SalvageResult result;
  MINITX_ASSIGN_OR_RETURN(result.plan, plan_salvage(config, summaries, choices));
  const auto wait_until = [&](absl::FunctionRef<bool()> is_done) {
    MINITX_CHECK(world.run_until(is_done, 30s), "a disk is stalled");
  };
  for (const NodePlan& node : result.plan.nodes) {
    SimulatedDisk output(world, get_node_directory("/backup", node.node_id));
    const std::unique_ptr<Disk> mount = output.mount(process);
    const auto find_disk = [&](const std::string& address) { return mounts[address].get(); };
    MINITX_ASSIGN_OR_RETURN(auto repairs, SalvagedImage::load_repairs(node, find_disk));
    MINITX_RETURN_IF_ERROR(export_node(node, find_disk(node.source_address), *mount, process,
                                       wait_until, nullptr, std::move(repairs)));
    MINITX_ASSIGN_OR_RETURN(result.images.emplace_back(),
                            read_exported_image(make_catalog(result.plan), node.node_id, *mount));
    result.directories.push_back(output.take_snapshot());
  }
  return result;
}

}  // namespace minitx

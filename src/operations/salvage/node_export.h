// The third step of a salvage: writes one node of a backup, which has the node's bytes and no
// other state.
#pragma once

#include "backup/blocking_writer.h"
#include "backup/catalog.h"
#include "salvage/salvaged_image.h"

namespace minitx {

// The index is a hash of the plan. A restore compares it with the catalog, and therefore refuses a
// directory from another plan.
Lsn compute_exported_lsn(const NodePlan& plan);

Catalog make_catalog(const SalvagePlan& plan);

// Returns whether `output` holds the finished export of `plan`.
bool is_node_exported(const NodePlan& plan, Disk& output);

// Returns whether `output` holds a finished export of another plan that has a nonzero byte.
StatusOr<bool> has_data_of_other_plan(const NodePlan& plan, Disk& output);

// Returns the image that export_node has written to `output`, which must outlive it. Fails with
// kNotFound unless is_node_exported.
StatusOr<std::unique_ptr<SalvagedImage>> load_exported_image(const NodePlan& plan, Disk& output);

// Replaces the files of `output`. See SalvagedImage::load for `source` and `repair_images`.
// `wait_until` runs `scheduler`, on which both disks complete. `count_bytes` gets the size of each
// write.
Status export_node(const NodePlan& plan, Disk* source, Disk& output, Scheduler& scheduler,
                   const WaitFunction& wait_until, const ByteCounter& count_bytes = nullptr,
                   SalvagedImage::RepairImages repair_images = {});

}  // namespace minitx

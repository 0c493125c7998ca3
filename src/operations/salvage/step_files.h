// The files that carry summaries and the plan between the hosts of a salvage. They are checksummed,
// and valid only within one release.
#pragma once

#include "salvage/plan.h"

namespace minitx {

// Both functions replace only a file of their own kind, atomically.
Status save_summaries(const std::vector<SourceSummary>& summaries, const std::string& path);
Status save_plan(const SalvagePlan& plan, const std::string& path);

StatusOr<std::vector<SourceSummary>> load_summaries(const std::string& path);
StatusOr<SalvagePlan> load_plan(const std::string& path, ClusterId expected_cluster_id);

}  // namespace minitx

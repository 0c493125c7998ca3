#include "fs_bench/populated/visit_schedule.h"

#include "bench/zipf.h"

namespace minitx::fs_bench {
namespace {

// A prime, so multiplying by it permutes the layers, and adjacent ranks are in different shots.
constexpr uint64_t kRankStride = 2'654'435'761;

}  // namespace

VisitSchedule::VisitSchedule(const TreeShape& shape, const bench::BenchOptions& options,
                             uint32_t visit_count, double zipf_exponent, uint64_t run_key)
    : visits_(options.client_count), assigned_counts_(shape.get_layer_count()) {
  bench::RandomEngine random(run_key);
  frame_rotation_ = random() >> 32;
  const uint64_t hottest_index = random() % shape.get_layer_count();
  const bench::ZipfDistribution ranks(shape.get_layer_count(), zipf_exponent);
  // Earlier visits of all clients come first, because a closed loop may not reach the later ones.
  for (uint64_t step = 0; step < uint64_t{visit_count} * options.total_client_count; ++step) {
    const Layer layer = shape.get_layer(
        (hottest_index + ranks.generate_rank(random) * kRankStride) % shape.get_layer_count());
    uint16_t& assigned_count = assigned_counts_[layer.index];
    const Visit visit = {layer.index, assigned_count,
                         static_cast<uint16_t>(std::min(kMaxAssignedFramesPerVisit,
                                                        layer.frame_count / 2 - assigned_count))};
    assigned_count += visit.assigned_count;
    // The difference wraps for the clients of earlier hosts.
    const uint64_t local_index = step % options.total_client_count - options.first_client_index;
    if (local_index < visits_.size()) visits_[local_index].push_back(visit);
  }
}

}  // namespace minitx::fs_bench

// The directories in which the clients of a run work, and the frames that each may change.
//
// Every host computes the same schedule for all clients. A frame is assigned to at most one visit,
// and only that visit's client uses it, so each answer has exactly one right value although the
// clients share the directories and never communicate.
#pragma once

#include <span>
#include <vector>

#include "bench/workload.h"
#include "fs_bench/populated/tree_shape.h"

namespace minitx::fs_bench {

inline constexpr uint32_t kMeanOperationsPerVisit = 36;
inline constexpr uint32_t kMaxAssignedFramesPerVisit = 4;

// Consecutive operations of one client in one layer.
struct Visit {
  uint32_t layer_index = 0;
  // The positions of the assigned frames; see VisitSchedule::get_frame_index.
  uint16_t first_position = 0;
  uint16_t assigned_count = 0;
};

class VisitSchedule {
 public:
  // Draws `visit_count` layers for each client from a Zipf distribution. `run_key` chooses the
  // ranks of the layers, the draws and the order of the frames. Keeps this host's visits only.
  VisitSchedule(const TreeShape& shape, const bench::BenchOptions& options, uint32_t visit_count,
                double zipf_exponent, uint64_t run_key);

  // `local_index` counts this host's clients from 0.
  std::span<const Visit> get_visits(uint32_t local_index) const { return visits_[local_index]; }
  // The positions below this count are assigned. It is at most half of the layer's frames.
  uint32_t get_assigned_count(const Layer& layer) const { return assigned_counts_[layer.index]; }
  uint32_t get_frame_index(const Layer& layer, uint32_t position) const {
    return (frame_rotation_ + position) % layer.frame_count;
  }

 private:
  uint64_t frame_rotation_ = 0;
  std::vector<std::vector<Visit>> visits_;
  std::vector<uint16_t> assigned_counts_;
};

}  // namespace minitx::fs_bench

// One client process of `minitx bench fs --scenario populated`.
#pragma once

#include <array>
#include <memory>
#include <span>

#include "fs_bench/populated/visit_schedule.h"
#include "fs_bench/workload.h"
#include "fs_journal/journal.h"

namespace minitx::fs_bench {

inline constexpr std::array kPopulatedCounterNames = {"populated_files_taken"};
inline constexpr uint32_t kTakenFramesCounter = 0;

// What the parent process needs to restore the frames of a visit, even if their client was killed.
struct VisitChanges {
  InodeId directory;
  std::array<bool, kMaxAssignedFramesPerVisit> is_changed;
};

// What set-up gives to one client. It refers to objects that outlive the worker.
struct PopulatedShare {
  TreeShape shape;
  const VisitSchedule* schedule = nullptr;
  std::span<const Visit> visits;
  std::span<VisitChanges> changes;  // One for each visit.
  const Journal* journal = nullptr;
  std::span<FileRecord> records;
};

StatusOr<std::unique_ptr<bench::Worker>> create_populated_worker(bench::ClientContext& context,
                                                                 const FsOptions& options,
                                                                 const PopulatedShare& share);

}  // namespace minitx::fs_bench

// The operations of the benchmark: how one is chosen, executed and checked.
#pragma once

#include <array>
#include <optional>
#include <random>
#include <vector>

#include "bench/zipf.h"
#include "fs_journal/journal.h"

namespace minitx::fs_bench {

enum class Operation : uint8_t {
  kCreate,
  kMkdir,
  kSymlink,
  kLink,
  kUnlink,
  kRmdir,
  kRename,
  kSetattr,
  kAllocate,
  kFree,
  kAllocateRename,  // Only external files have this.
  // The reads.
  kLookup,
  kGetattr,
  kReadlink,
  kReaddir,
  // Only the populated scenario reports these separately.
  kLookupAbsent,
  kResolvePath,
};
inline constexpr std::array kOperationNames = {
    "create",  "mkdir",    "symlink",  "link",          "unlink",          "rmdir",
    "rename",  "setattr",  "allocate", "free",          "allocate_rename", "lookup",
    "getattr", "readlink", "readdir",  "lookup_absent", "resolve_path"};
constexpr bool is_update(Operation operation) { return operation < Operation::kLookup; }
std::vector<bench::OperationKind> list_operation_kinds();

// Limit on the plans that a client draws to find one with a given number of nodes.
inline constexpr int kMaxDrawCount = 200;

// The external pool of a run.
struct PoolShare {
  fs::PoolId id;
  uint32_t block_bytes = 0;
  uint32_t max_blocks_per_file = 0;
};

struct Plan {
  Operation operation = Operation::kCreate;
  FileRecord* record = nullptr;
  FileState next_state;
  // The name that the operation adds, removes or looks up.
  Location location;
  // The node of the new inode, or of the new blocks.
  NodeId node_id = 0;
  uint64_t bitmap_index = 0;
  // This is set for a new external file.
  std::optional<fs::PoolId> pool;
  // The expected number of participants.
  size_t node_count = 1;
  // The owner of the new inode.
  uint32_t user_id = 0;
  uint32_t group_id = 0;
};

// Chooses the operations of one client.
class Planner {
 public:
  // Draws directories uniformly from `directories`, which may have repetitions.
  Planner(std::vector<InodeId> directories, uint32_t node_count, double zipf_exponent,
          bench::RandomEngine& random, std::optional<PoolShare> pool = std::nullopt);

  // All further names are in `directory`.
  void set_directory(InodeId directory) { directories_ = {directory}; }

  // Returns any update that applies to the file. It adds at most `spare_block_count` blocks.
  Plan plan_update(FileRecord& record, int64_t spare_block_count);
  // Removes the file, or creates a regular one: on a random node if `is_remote`.
  Plan plan_create_or_unlink(FileRecord& record, bool is_remote = false);
  Plan plan_read(FileRecord& record);

 private:
  bool draw_chance(uint32_t percent) { return random_() % 100 < percent; }
  Location draw_location(FileState& state);
  void plan_creation(Plan& plan, Operation operation, bool is_remote);
  void plan_removal(Plan& plan);
  void plan_rename(Plan& plan);
  void plan_allocation(Plan& plan, int64_t spare_block_count);
  void plan_external_allocation(Plan& plan);

  std::vector<InodeId> directories_;
  uint32_t node_count_;
  bench::ZipfDistribution local_bitmaps_;
  bench::ZipfDistribution all_bitmaps_;
  bench::RandomEngine& random_;
  std::optional<PoolShare> pool_;
};

// Returns an empty string for an error of the cluster and for ENOSPC, which are no wrong answers.
std::string describe_wrong_error(const fs::Error& error);

// Executes `plan`, and keeps its record up to date. Returns a description of a wrong answer, or an
// empty string. Fails only with an error of the cluster or with ENOSPC.
Task<std::string> execute_plan(fs::FileSystem& file_system, FileKey key, const Plan& plan);

}  // namespace minitx::fs_bench

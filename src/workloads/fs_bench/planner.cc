#include <sys/stat.h>

#include <algorithm>
#include <chrono>
#include <set>

#include "fs_bench/operations.h"

namespace minitx::fs_bench {
namespace {

constexpr uint32_t kBitmapsPerNode = 15;
constexpr int64_t kMaxAllocatedBlockCount = 3;
// All clients move on to the next bitmaps together, so that the hottest ones do not stay full.
constexpr Duration kBitmapRotationPeriod = std::chrono::milliseconds(50);

size_t count_distinct(NodeId first, NodeId second, NodeId third) {
  return 1 + (second != first ? 1 : 0) + (third != first && third != second ? 1 : 0);
}
size_t count_distinct(NodeId first, NodeId second) { return first == second ? 1 : 2; }

NodeId get_node_id(const Location& location) { return location.directory.get_node_id(); }

}  // namespace

Planner::Planner(std::vector<InodeId> directories, uint32_t node_count, double zipf_exponent,
                 bench::RandomEngine& random, std::optional<PoolShare> pool)
    : directories_(std::move(directories)),
      node_count_(node_count),
      local_bitmaps_(kBitmapsPerNode, zipf_exponent),
      all_bitmaps_(kBitmapsPerNode * node_count, zipf_exponent),
      random_(random),
      pool_(pool) {}

Location Planner::draw_location(FileState& state) {
  return {directories_[random_() % directories_.size()], ++state.last_sequence};
}

Plan Planner::plan_update(FileRecord& record, int64_t spare_block_count) {
  Plan plan = {.record = &record, .next_state = record.get_state()};
  FileState& state = plan.next_state;
  const NodeId inode_node_id = state.inode.get_node_id();
  const uint64_t choice = random_() % 100;
  if (!state.name.exists()) {
    const bool makes_directory = choice < 6 && spare_block_count > 0;
    plan_creation(plan,
                  makes_directory ? Operation::kMkdir
                  : choice >= 96  ? Operation::kSymlink
                                  : Operation::kCreate,
                  draw_chance(makes_directory ? 50 : 10));
  } else if (choice < 35) {
    plan_removal(plan);
  } else if (choice < 58) {
    plan_rename(plan);
  } else if (choice < 66 || state.type != S_IFREG || (choice < 70 && state.link.exists()) ||
             (choice >= 70 && state.data_block_count == 0 && spare_block_count <= 0 && !pool_)) {
    plan.operation = Operation::kSetattr;
    state.permissions = (state.permissions + 1) & ACCESSPERMS;
  } else if (choice < 70) {
    plan.operation = Operation::kLink;
    plan.location = state.link = draw_location(state);
    plan.node_count = count_distinct(inode_node_id, get_node_id(state.link));
  } else if (state.data_block_count == 0 && pool_) {
    plan_external_allocation(plan);
  } else if (state.data_block_count == 0) {
    plan_allocation(plan, spare_block_count);
  } else {
    plan.operation = Operation::kFree;
    plan.node_count = count_distinct(inode_node_id, state.block_node_id);
    state.data_block_count = 0;
  }
  return plan;
}

Plan Planner::plan_create_or_unlink(FileRecord& record, bool is_remote) {
  Plan plan = {.record = &record, .next_state = record.get_state()};
  if (plan.next_state.name.exists()) {
    plan_removal(plan);
  } else {
    plan_creation(plan, Operation::kCreate, is_remote);
  }
  return plan;
}

void Planner::plan_creation(Plan& plan, Operation operation, bool is_remote) {
  FileState& state = plan.next_state;
  plan.operation = operation;
  plan.location = state.name = draw_location(state);
  plan.node_id = is_remote ? random_() % node_count_ : get_node_id(state.name);
  plan.node_count = count_distinct(get_node_id(state.name), plan.node_id);
  state.type = operation == Operation::kCreate  ? S_IFREG
               : operation == Operation::kMkdir ? S_IFDIR
                                                : S_IFLNK;
  state.permissions = 0644;
  if (pool_ && operation == Operation::kCreate) {
    plan.pool = pool_->id;
    state.pool_block_bytes = pool_->block_bytes;
  }
}

void Planner::plan_removal(Plan& plan) {
  FileState& state = plan.next_state;
  const NodeId inode_node_id = state.inode.get_node_id();
  plan.operation = state.type == S_IFDIR ? Operation::kRmdir : Operation::kUnlink;
  if (state.link.exists()) {
    plan.location = std::exchange(state.link, {});
    plan.node_count = count_distinct(inode_node_id, get_node_id(plan.location));
    return;
  }
  plan.location = state.name;
  plan.node_count =
      count_distinct(inode_node_id, get_node_id(state.name),
                     state.data_block_count > 0 ? state.block_node_id : inode_node_id);
  state = {.last_sequence = state.last_sequence};
}

void Planner::plan_rename(Plan& plan) {
  FileState& state = plan.next_state;
  plan.operation = Operation::kRename;
  plan.location = std::exchange(state.name, draw_location(state));
  // Moving a directory elsewhere would also compare its new ancestors.
  if (state.type == S_IFDIR || draw_chance(50)) state.name.directory = plan.location.directory;
  plan.node_count = count_distinct(state.inode.get_node_id(), get_node_id(plan.location),
                                   get_node_id(state.name));
}

void Planner::plan_allocation(Plan& plan, int64_t spare_block_count) {
  FileState& state = plan.next_state;
  plan.operation = Operation::kAllocate;
  if (draw_chance(50)) {
    plan.node_id = state.inode.get_node_id();
    plan.bitmap_index = local_bitmaps_.generate_rank(random_);
  } else {
    const uint64_t rank = all_bitmaps_.generate_rank(random_);
    plan.node_id = rank % node_count_;
    plan.bitmap_index = rank / node_count_;
  }
  plan.bitmap_index += std::chrono::system_clock::now().time_since_epoch() / kBitmapRotationPeriod;
  plan.node_count = count_distinct(state.inode.get_node_id(), plan.node_id);
  state.data_block_count = 1 + random_() % std::min(spare_block_count, kMaxAllocatedBlockCount);
  state.block_node_id = plan.node_id;
}

void Planner::plan_external_allocation(Plan& plan) {
  FileState& state = plan.next_state;
  plan.operation = Operation::kAllocate;
  state.data_block_count = 1 + random_() % pool_->max_blocks_per_file;
  // The library chooses the bitmap, which is usually on another node.
  state.block_node_id = (state.inode.get_node_id() + 1) % node_count_;
  plan.node_count = count_distinct(state.inode.get_node_id(), state.block_node_id);
  if (draw_chance(50)) return;
  plan.operation = Operation::kAllocateRename;
  plan.location = std::exchange(state.name, draw_location(state));
  plan.node_count = std::set{state.inode.get_node_id(), state.block_node_id,
                             get_node_id(plan.location), get_node_id(state.name)}
                        .size();
}

Plan Planner::plan_read(FileRecord& record) {
  Plan plan = {
      .operation = Operation::kLookup, .record = &record, .next_state = record.get_state()};
  const FileState& state = record.get_state();
  if (!state.name.exists()) {
    plan.location = draw_location(plan.next_state);
  } else if (draw_chance(40)) {
    plan.location = state.name;
  } else if (state.type == S_IFREG) {
    plan.operation = Operation::kGetattr;
  } else {
    plan.operation = state.type == S_IFDIR ? Operation::kReaddir : Operation::kReadlink;
  }
  return plan;
}

}  // namespace minitx::fs_bench

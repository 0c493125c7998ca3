#include <fmt/core.h>

#include "fs_bench/operations.h"

namespace minitx::fs_bench {
namespace {

Task<fs::Attributes> create_inode(fs::FileSystem& file_system, FileKey key, const Plan& plan) {
  const fs::CreateOptions options = {.permissions = plan.next_state.permissions,
                                     .user_id = plan.user_id,
                                     .group_id = plan.group_id,
                                     .node_id = plan.node_id,
                                     .pool = plan.pool};
  const InodeId directory = plan.location.directory;
  std::string name = make_name(key, plan.location);
  switch (plan.operation) {
    case Operation::kMkdir:
      return file_system.make_directory(directory, std::move(name), options);
    case Operation::kSymlink:
      return file_system.make_symlink(directory, std::move(name), make_link_target(key), options);
    default:
      return file_system.create(directory, std::move(name), options);
  }
}

Task<> allocate_and_publish(fs::FileSystem& file_system, FileKey key, const Plan& plan,
                            std::vector<fs::WrittenExtent>& extents) {
  const FileState& state = plan.next_state;
  for (uint64_t offset = 0; offset < state.get_external_bytes(); offset += extents.back().length) {
    const fs::ExtentAllocation allocation =
        co_await file_system.allocate_extent(state.inode, state.get_external_bytes() - offset);
    extents.push_back({allocation, offset, allocation.length});
  }
  if (plan.operation == Operation::kAllocate)
    co_return co_await file_system.publish_extents(state.inode, extents);
  const std::string old_name = make_name(key, plan.location);
  const std::string new_name = make_name(key, state.name);
  co_return co_await file_system.publish_and_rename(state.inode, extents, plan.location.directory,
                                                    old_name, state.name.directory, new_name,
                                                    fs::RenameMode::kNoReplace);
}

// The pool has no disk, so nothing is written between the two steps.
Task<> fill_external_file(fs::FileSystem& file_system, FileKey key, const Plan& plan) {
  std::vector<fs::WrittenExtent> extents;
  const fs::Result<> filled =
      co_await allocate_and_publish(file_system, key, plan, extents).capture();
  if (filled.ok()) co_return fs::kDone;
  for (const fs::WrittenExtent& extent : extents) {
    (void)co_await file_system.cancel_extent(extent.allocation).capture();
  }
  co_return filled.error();
}

Task<> change_file(fs::FileSystem& file_system, FileKey key, const Plan& plan) {
  const FileState& state = plan.next_state;
  const InodeId directory = plan.location.directory;
  switch (plan.operation) {
    case Operation::kLink:
      return file_system.link(state.inode, directory, make_name(key, plan.location));
    case Operation::kUnlink:
      return file_system.unlink(directory, make_name(key, plan.location));
    case Operation::kRmdir:
      return file_system.remove_directory(directory, make_name(key, plan.location));
    case Operation::kRename:
      return file_system.rename(directory, make_name(key, plan.location), state.name.directory,
                                make_name(key, state.name), fs::RenameMode::kNoReplace);
    case Operation::kAllocate:
    case Operation::kAllocateRename:
      if (state.pool_block_bytes != 0) return fill_external_file(file_system, key, plan);
      return file_system.allocate_blocks(state.inode, 0, state.data_block_count,
                                         {plan.node_id, plan.bitmap_index});
    case Operation::kFree:
      return file_system.truncate(state.inode, 0);
    default:
      return file_system.set_attributes(state.inode, {.permissions = state.permissions});
  }
}

Task<std::string> run_update(fs::FileSystem& file_system, FileKey key, const Plan& plan) {
  FileState& pending = plan.record->begin_update(plan.next_state);
  std::string difference;
  if (plan.operation <= Operation::kSymlink) {
    const fs::Attributes created = co_await create_inode(file_system, key, plan);
    // A reader after a kill trusts the generation only if the number is set.
    pending.inode.generation = created.inode.generation;
    std::atomic_signal_fence(std::memory_order_seq_cst);
    pending.inode.number = created.inode.number;
    difference = compare_attributes(pending, created);
  } else {
    co_await change_file(file_system, key, plan);
  }
  plan.record->finish_update();
  co_return difference;
}

Task<std::string> run_read(fs::FileSystem& file_system, FileKey key, const Plan& plan) {
  const FileState& state = plan.record->get_state();
  if (plan.operation == Operation::kReadlink) {
    const std::string target = co_await file_system.read_link(state.inode);
    co_return target == make_link_target(key) ? "" : "wrong link target: " + target;
  }
  if (plan.operation == Operation::kReaddir) {
    const std::vector<fs::DirectoryEntry> entries =
        co_await file_system.read_directory(state.inode);
    co_return entries.empty() ? "" : "unexpected entry: " + entries[0].name;
  }
  if (plan.operation == Operation::kGetattr) {
    const fs::Attributes found = co_await file_system.get_attributes(state.inode);
    co_return compare_attributes(state, found);
  }
  const auto found =
      co_await file_system.lookup(plan.location.directory, make_name(key, plan.location)).capture();
  if (found.ok())
    co_return state.name.exists() ? compare_attributes(state, *found) : "unexpected entry";
  if (found.error().number != ENOENT || state.name.exists()) co_return found.error();
  co_return std::string();
}

}  // namespace

std::vector<bench::OperationKind> list_operation_kinds() {
  std::vector<bench::OperationKind> kinds;
  for (size_t index = 0; index < kOperationNames.size(); ++index) {
    kinds.push_back({kOperationNames[index], is_update(static_cast<Operation>(index))});
  }
  return kinds;
}

std::string describe_wrong_error(const fs::Error& error) {
  if (error.number == ETIMEDOUT || error.number == EINPROGRESS || error.number == ENOSPC) return {};
  return fmt::format("errno={}: {}", error.number, error.message);
}

Task<std::string> execute_plan(fs::FileSystem& file_system, FileKey key, const Plan& plan) {
  const auto run = is_update(plan.operation) ? run_update : run_read;
  auto result = co_await run(file_system, key, plan).capture();
  if (result.ok()) co_return *std::move(result);
  if (plan.record->is_pending() && result.error().number != EINPROGRESS)
    plan.record->cancel_update();
  std::string difference = describe_wrong_error(result.error());
  if (difference.empty()) co_return result.error();
  co_return difference;
}

}  // namespace minitx::fs_bench

#include "fs_bench/populated/tree_status.h"

#include <absl/strings/numbers.h>
#include <fmt/core.h>

#include <cstdio>
#include <map>
#include <set>

#include "fs_bench/tree.h"

namespace minitx::fs_bench {
namespace {

constexpr char kSeedName[] = "seed";
constexpr char kFilledName[] = "filled";
constexpr char kRunningName[] = "running";

struct FilledShare {
  uint32_t first_client_index = 0;
  uint32_t client_count = 0;
  uint32_t total_client_count = 0;
  uint32_t shot_count = 0;

  auto operator<=>(const FilledShare&) const = default;  // NOLINT(modernize-use-nullptr)
};

Task<InodeId> open_farm(fs::FileSystem& file_system) {
  InodeId directory = file_system.get_root();
  for (const char* name : kFarmPath)
    directory = co_await open_directory(file_system, directory, name);
  co_return directory;
}

Task<InodeId> open_status_directory(fs::FileSystem& file_system, const char* name) {
  const InodeId farm = co_await open_farm(file_system);
  co_return co_await open_directory(file_system, farm, name);
}

uint32_t find_filled_shot_count(const std::vector<fs::DirectoryEntry>& entries) {
  std::set<FilledShare> shares;
  for (const fs::DirectoryEntry& entry : entries) {
    FilledShare share;
    if (std::sscanf(entry.name.c_str(), "%9u.%9u.%9u.%9u", &share.first_client_index,
                    &share.client_count, &share.total_client_count, &share.shot_count) == 4) {
      shares.insert(share);
    }
  }
  // For each division of a tree, the clients below this index have finished.
  std::map<std::pair<uint32_t, uint32_t>, uint32_t> end_indexes;
  uint32_t shot_count = 0;
  for (const FilledShare& share : shares) {
    uint32_t& end_index = end_indexes[{share.shot_count, share.total_client_count}];
    if (share.first_client_index > end_index) continue;
    end_index = std::max(end_index, share.first_client_index + share.client_count);
    if (end_index == share.total_client_count) shot_count = std::max(shot_count, share.shot_count);
  }
  return shot_count;
}

std::string make_run_name(uint64_t run_key, uint32_t first_client_index) {
  return fmt::format("{}.{}", run_key, first_client_index);
}

fs::Error make_busy_error(const std::string& run_name) {
  return {EBUSY, fmt::format("another run is changing the tree: run={}; if it was interrupted, "
                             "run `minitx bench populate --repair`",
                             run_name)};
}

}  // namespace

Task<InodeId> create_farm(fs::FileSystem& file_system, uint64_t seed) {
  const InodeId farm = co_await open_farm(file_system);
  co_await open_directory(file_system, farm, kRunningName);
  const std::string seed_text = std::to_string(seed);
  const auto created = co_await file_system.make_symlink(farm, kSeedName, seed_text).capture();
  if (!created.ok() && created.error().number != EEXIST) co_return created.error();
  const fs::Attributes link = co_await file_system.lookup(farm, kSeedName);
  const std::string stored_text = co_await file_system.read_link(link.inode);
  if (stored_text == seed_text) co_return farm;
  co_return fs::Error{EINVAL, fmt::format("the cluster has a tree of another --seed: seed={} "
                                          "stored_seed={}",
                                          seed, stored_text)};
}

Task<> record_filled_share(fs::FileSystem& file_system, uint32_t shot_count,
                           const bench::BenchOptions& options) {
  const InodeId directory = co_await open_status_directory(file_system, kFilledName);
  const std::string name =
      fmt::format("{}.{}.{}.{}", options.first_client_index, options.client_count,
                  options.total_client_count, shot_count);
  const auto created = co_await file_system.create(directory, name).capture();
  if (!created.ok() && created.error().number != EEXIST) co_return created.error();
  co_return fs::kDone;
}

Task<TreeShape> find_filled_tree(fs::FileSystem& file_system) {
  const InodeId directory = co_await open_status_directory(file_system, kFilledName);
  const auto entries = co_await list_directory(file_system, directory);
  TreeShape shape = {.shot_count = find_filled_shot_count(entries)};
  if (shape.shot_count == 0) {
    co_return fs::Error{ENOENT,
                        "the cluster has no complete tree; run `minitx bench populate` to its end "
                        "on each of its hosts"};
  }
  const InodeId farm = co_await open_farm(file_system);
  const fs::Attributes link = co_await file_system.lookup(farm, kSeedName);
  const std::string seed_text = co_await file_system.read_link(link.inode);
  if (absl::SimpleAtoi(seed_text, &shape.seed)) co_return shape;
  co_return fs::Error{EIO, fmt::format("the stored seed is not a number: seed={}", seed_text)};
}

Task<> record_run_start(fs::FileSystem& file_system, uint64_t run_key,
                        uint32_t first_client_index) {
  const InodeId directory = co_await open_status_directory(file_system, kRunningName);
  const std::string name = make_run_name(run_key, first_client_index);
  // Creating before listing lets at least one of two concurrent runs see the other.
  const auto created = co_await file_system.create(directory, name).capture();
  if (!created.ok())
    co_return created.error().number == EEXIST ? make_busy_error(name) : created.error();
  const auto entries = co_await list_directory(file_system, directory);
  for (const fs::DirectoryEntry& entry : entries) {
    if (entry.name.starts_with(fmt::format("{}.", run_key))) continue;
    co_await file_system.unlink(directory, name);
    co_return make_busy_error(entry.name);
  }
  co_return fs::kDone;
}

Task<> record_run_end(fs::FileSystem& file_system, uint64_t run_key, uint32_t first_client_index) {
  const InodeId directory = co_await open_status_directory(file_system, kRunningName);
  co_return co_await file_system.unlink(directory, make_run_name(run_key, first_client_index));
}

Task<> record_repair(fs::FileSystem& file_system) {
  const InodeId directory = co_await open_status_directory(file_system, kRunningName);
  const auto entries = co_await list_directory(file_system, directory);
  for (const fs::DirectoryEntry& entry : entries)
    co_await remove_entry(file_system, directory, entry);
  co_return fs::kDone;
}

}  // namespace minitx::fs_bench

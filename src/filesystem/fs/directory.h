// The entries of a directory, inside a transaction.
#pragma once

#include <optional>
#include <string_view>
#include <vector>

#include "fs/block_map.h"
#include "fs/directory_format.h"

namespace minitx::fs {

// One block of a directory, and its index in the directory's block map.
struct Partition {
  uint64_t index = 0;
  Address block = 0;
};

// Finds the block for `hash`, and expects that no split has moved `hash` out of it.
Task<Partition> find_partition(BlockMap& map, uint64_t hash);
// Returns the number of hash bits that select `partition`. By default, expects that it does not
// split.
Task<size_t> find_partition_depth(BlockMap& map, Partition partition,
                                  BlockMap::Access access = BlockMap::Access::kRead);

// The result of a search for one name.
struct Probe {
  InodeId directory;
  std::string_view name;
  uint64_t hash = 0;
  uint64_t partition_index = 0;
  Address window_address = 0;
  // Known or guessed. The transaction expects the first `expected_slot_count`.
  std::array<Slot, kWindowSlotCount> window = {};
  size_t expected_slot_count = 0;
  // By the cached entry count, which lacks the recent updates of other clients.
  bool is_directory_overloaded = false;
  // If the name exists: its inode, its index in `window` and the address of its record.
  std::optional<InodeId> target;
  size_t slot_index = 0;
  Address record_address = 0;
};

Error make_missing_entry_error(InodeId directory, std::string_view name);
// Returns EINVAL or ENAMETOOLONG for a bad name.
std::optional<Error> check_name(std::string_view name);
// Searches `directory` for `name`, and expects what proves the answer. `name` must outlive the
// result. Fails with EINVAL or ENAMETOOLONG on a bad name, and like load_directory.
Task<Probe> probe_name(Transaction& transaction, InodeId directory, std::string_view name);
// Like find_entry, for a caller that has tried search_entry. Reads one object at a time.
Task<Probe> find_entry_without_search(Transaction& transaction, InodeId directory,
                                      std::string_view name);
// Also fails with ENOENT if the name does not exist, or with EEXIST if it does.
Task<Probe> find_entry(Transaction& transaction, InodeId directory, std::string_view name);
Task<Probe> probe_absent_name(Transaction& transaction, InodeId directory, std::string_view name);

// These functions do not change the directory's inode.
Task<> insert_entry(Transaction& transaction, const Probe& probe, InodeId target);
void replace_entry(Transaction& transaction, const Probe& probe, InodeId target);
void remove_entry(Transaction& transaction, const Probe& probe);

// Splits the block for `hash` if the window of `hash` is full.
Task<> split_full_block(Volume& volume, InodeId directory, uint64_t hash);
// Splits blocks, from the one for `hash` on, while the directory has too many entries for them.
Task<> grow_directory(Volume& volume, InodeId directory, uint64_t hash);

// See FileSystem::reserve_entries.
Task<> reserve_blocks(Volume& volume, InodeId directory, uint64_t entry_count);
// See FileSystem::read_directory.
Task<std::vector<DirectoryEntry>> list_entries(Volume& volume, InodeId directory, uint64_t cursor);

}  // namespace minitx::fs

// The benchmark's model. Each client owns a fixed number of files, so it knows every right answer
// about them although their directories and bitmaps are shared.
#pragma once

#include <cstdint>
#include <string>

#include "minitx/fs/file_system.h"

namespace minitx::fs_bench {

using fs::InodeId;
using fs::Task;

// Unique over all runs and hosts.
struct FileKey {
  uint32_t run_id = 0;
  uint32_t file_index = 0;
};

struct Location {
  InodeId directory;
  // Distinguishes the successive names of one file, or comes from make_frame_sequence. 0: no name.
  uint32_t sequence = 0;

  bool exists() const { return sequence != 0; }
  bool operator==(const Location&) const = default;
};

struct FileState {
  Location name;
  Location link;  // A second hard link.
  uint32_t type = 0;
  uint32_t permissions = 0;
  // The number is 0 until the creation is acknowledged. The generation of a frame that the client
  // has not looked up is 0.
  InodeId inode;
  uint32_t last_sequence = 0;
  uint32_t data_block_count = 0;
  NodeId block_node_id = 0;
  // This is the size of the data blocks of an external file, and 0 for any other file.
  uint32_t pool_block_bytes = 0;

  bool has_inode_id() const { return inode.number != 0 && inode.generation != 0; }
  // Returns the blocks in the cluster.
  uint32_t get_block_count() const;
  uint64_t get_external_bytes() const;
};

inline constexpr uint32_t kMaxFrameCount = 1 << 13;
inline constexpr uint32_t kFrameNameVariantCount = 1 << 10;
// Returns the Location::sequence of a frame of the populated tree, whose name is that of no run.
uint32_t make_frame_sequence(uint32_t name_variant, uint32_t frame_index);

// Every name of a run starts with this.
std::string make_run_prefix(uint32_t run_id);
std::string make_name(FileKey key, const Location& location);
inline constexpr size_t kRunPrefixLength = 9;
// These functions return whether make_run_prefix, or make_name, can have returned `name`.
bool is_run_prefix(std::string_view name);
bool is_run_name(const std::string& name);
std::string make_link_target(FileKey key);

// Returns how `found` differs from `expected`, or an empty string.
std::string compare_attributes(FileState expected, const fs::Attributes& found);
// Returns how the file system differs from `expected`, or an empty string. The names that only
// `other` has must be absent.
Task<std::string> compare_file(fs::FileSystem& file_system, FileKey key, FileState expected,
                               FileState other);

}  // namespace minitx::fs_bench

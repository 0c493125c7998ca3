// Verification of a file system's metadata.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "minitx/fs/file_system.h"

namespace minitx::fs {

enum class ProblemKind : uint8_t {
  kInvalidInode,            // Marked in use, but without a valid type.
  kInvalidPointer,          // A block pointer that is not the address of a block.
  kInvalidEntry,            // Malformed, or where a lookup of its name does not find it.
  kDanglingEntry,           // Names no live inode.
  kLinkCountMismatch,       // Differs from the number of names.
  kEntryCountMismatch,      // A directory's size differs from the number of its entries.
  kBlockCountMismatch,      // Differs from the number of blocks that the inode points to.
  kParentMismatch,          // A directory's parent is not the one directory that names it.
  kOrphan,                  // An inode that nothing names or holds.
  kCycle,                   // A directory that is its own ancestor.
  kLeakedSpace,             // Set in a bitmap, but not in use.
  kUnmarkedSpace,           // In use, but clear in its bitmap.
  kSharedSpace,             // In use twice.
  kInvalidReference,        // A malformed record of a client, an open file or a lock.
  kReferenceCountMismatch,  // Differs from the number of holds and locks on the inode.
  kInvalidExtent,           // A malformed extent tree, or blocks that their pool does not have.
  kInvalidPool,             // A malformed pool, or a wrong header of one of its bitmaps.
  kInvalidXattr,            // Malformed extended attributes.
};

// Returns the name of `kind` in snake case, such as "dangling_entry".
std::string_view get_problem_name(ProblemKind kind);

struct Problem {
  ProblemKind kind;
  std::string message;
};

inline constexpr size_t kMaxProblemsPerKind = 20;

struct CheckReport {
  bool is_consistent() const { return problem_counts.empty(); }

  uint64_t inode_count = 0;
  uint64_t directory_count = 0;
  uint64_t entry_count = 0;
  uint64_t block_count = 0;
  uint64_t xattr_count = 0;
  // The pools and their directory also count as inodes, and their bitmaps as blocks.
  uint64_t pool_count = 0;
  uint64_t extent_count = 0;
  // The allocations of running or dead clients are not problems.
  uint64_t unpublished_extent_count = 0;
  // The records of processes that have used open files or locks, and have not ended or expired.
  uint64_t client_count = 0;
  // One for each inode and client that has it open, and one for each removal in progress.
  uint64_t hold_count = 0;
  uint64_t lock_count = 0;
  // Open, locked or being freed. They are not problems.
  std::vector<InodeId> unlinked_inodes;
  std::map<ProblemKind, uint64_t> problem_counts;
  // The first kMaxProblemsPerKind of each kind.
  std::vector<Problem> problems;
  // Problems were found and a bitmap changed during the check, so they may not be real.
  bool was_modified = false;
};

using CheckProgressCallback = std::function<void(uint64_t checked_bytes, uint64_t total_bytes)>;

// Has constructors because g++ 12 destroys the members of a temporary aggregate twice in a co_await
// expression.
struct CheckOptions {
  static constexpr size_t kDefaultSortBufferBytes = size_t{16} << 20;

  CheckOptions() = default;
  CheckOptions(std::string directory, size_t buffer_bytes = kDefaultSortBufferBytes)
      : temporary_directory(std::move(directory)), sort_buffer_bytes(buffer_bytes) {}

  // For the records that do not fit in memory: about 150 bytes per file and 32 per block. Empty
  // means $TMPDIR, or else /var/tmp.
  std::string temporary_directory;
  // The memory of each of the few sorts that run at a time.
  size_t sort_buffer_bytes = kDefaultSortBufferBytes;
};

// Reads all metadata. The report is exact only if no client updates the file system meanwhile.
Task<CheckReport> check_file_system(FileSystem& file_system, CheckProgressCallback on_progress = {},
                                    CheckOptions options = {});

}  // namespace minitx::fs

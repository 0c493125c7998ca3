// Lets a client validate any number of cached directories with one read of one node.
//
// The first nodes each have a table of version words, and every directory maps to one word. A
// client reads one table. To cache a directory, it registers it for that table, in the directory's
// inode. An update that would make such a cache stale first invalidates the directory:
//
//   1. It sets Registration::kInvalidating, which ends all registrations, and raises name_version.
//   2. It changes the directory's word in each table of DirectoryVersions::table_mask.
//   3. Its own minitransaction compares name_version, and sets Registration::kNone.
//
// So if a client reads a word, then sees the directory registered for that table, and later finds
// the word unchanged, the directory has not changed in between. Steps 1 and 2 are single-node
// minitransactions, which hold no lock, and any client can repeat them.
#pragma once

#include <optional>

#include "fs/channel.h"

namespace minitx::fs {

struct Volume;

// Nodes 0 to 31 can have a table, in the header of their first group.
inline constexpr size_t kMaxVersionTableCount = 32;
inline constexpr size_t kVersionWordCount = 31;
inline constexpr uint64_t kVersionTableOffset = 264;
static_assert(kVersionTableOffset + kVersionWordCount * sizeof(uint64_t) <= kFirstBitmapOffset);

// The value that the word of one directory had in one table.
struct VersionWord {
  Address address = 0;  // 0 if no table was known.
  uint64_t value = 0;

  bool operator==(const VersionWord&) const = default;
};

// The table of one client, as it last read it.
struct VersionTable {
  VersionWord get_word(InodeId directory) const;
  // Makes the next refresh_version_table read the table.
  void mark_stale() { read_sequence = 0; }

  // Unset before the first read, and after a failed one.
  std::optional<NodeId> node_id;
  std::array<uint64_t, kVersionWordCount> words = {};
  // Volume::read_sequence when the read was sent.
  uint64_t read_sequence = 0;
  Deadline retry_time;
};

// As a min_sequence, accepts any table that is not marked stale.
inline constexpr uint64_t kAnyCurrentSequence = 1;

// Reads Volume::version_table, unless its read_sequence is at least `min_sequence`. If its node
// does not answer soon, the client has no table for a while, and then chooses one again.
Task<> refresh_version_table(Volume& volume, uint64_t min_sequence);

// Returns what an add item on Inode::versions needs to raise name_version.
int64_t make_name_version_delta(Volume& volume);

// Returns whether `inode` is registered for the table of `word`, at `level` or above.
bool is_registered(const Inode& inode, VersionWord word, Registration level);
// Durably registers a directory for the table of `word`, and returns its inode. Fails with ERESTART
// if it has changed its registration or its name since `inode`. `level` is kName or kAttributes.
Task<Inode> register_directory(Volume& volume, InodeId id, Inode inode, VersionWord word,
                               Registration level, Deadline deadline);
// Performs steps 1 and 2, and returns the name_version for step 3. Fails with ERESTART if the
// registration differs from that of `inode`, and with ETIMEDOUT if a node is unavailable.
Task<uint32_t> invalidate_directory(Volume& volume, InodeId id, Inode inode, Deadline deadline);

}  // namespace minitx::fs

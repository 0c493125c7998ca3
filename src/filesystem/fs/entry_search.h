// Finds a name in one exchange, whatever the client has cached.
//
// One read-only minitransaction follows the pointers on the directory's node with indirect reads:
// from the directory's inode to the index block for the name's hash, from one slot to its record,
// and from there to the inode. The cache only sizes that request. The answer follows from the reply
// alone, which shows one point in time.
#pragma once

#include "fs/directory_format.h"
#include "fs/transaction.h"

namespace minitx::fs {

// A valid name, in a directory with a valid address.
struct HashedName {
  InodeId directory;
  std::string_view name;
  uint64_t hash = 0;
};

// A window is cached by hash, not by address: a split keeps each entry in the same slot of its new
// block. No address has the high bit set.
inline uint64_t get_window_key(uint64_t hash) { return hash | uint64_t{1} << 63; }

// What the cache suggests about a name.
struct CachedEntry {
  std::optional<size_t> slot_index;  // In the window, of the first slot with the name's hash.
  bool is_in_overflow_block = false;
  std::optional<InodeId> target;  // From that slot's record in the cell table.
};
CachedEntry find_cached_entry(Transaction& transaction, const HashedName& name);

struct SearchResult {
  // False if the directory is not live, if the search needs a block of another node or an overflow
  // block, or if another name has the same hash bits. probe_name handles all of these.
  bool is_conclusive = false;
  std::optional<InodeId> target;
  // The attributes of `target`, if it is on the directory's node.
  std::optional<Attributes> attributes;
};

// Commits `transaction`, which must be empty, and leaves it empty. Caches what probe_name and
// load_inode need for this name, but the directory's pointer block only if `precedes_update`.
// Takes a second exchange if the entry is not in slot `slot_index` of its window.
Task<SearchResult> search_entry(Transaction& transaction, const HashedName& name, size_t slot_index,
                                bool precedes_update);

}  // namespace minitx::fs

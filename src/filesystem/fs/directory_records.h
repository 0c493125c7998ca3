// Where the records of a directory are stored: in the cell table of its node or, if that is full,
// in its overflow blocks. See directory_format.h.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "fs/block_map.h"
#include "fs/directory_format.h"

namespace minitx::fs {

// Finds the records of one directory, inside a transaction.
class RecordLocator {
 public:
  // `map` belongs to `directory`, and must outlive the locator.
  RecordLocator(BlockMap& map, InodeId directory) : map_(map), directory_(directory) {}

  // Expects the pointer to the overflow block that `slot` names, if any. Returns 0 if that block
  // does not exist.
  Task<Address> find_address(Slot slot);

 private:
  BlockMap& map_;
  const InodeId directory_;
  absl::flat_hash_map<uint64_t, Address> overflow_blocks_;  // By block index.
};

// Stores `record` for an entry of the index block `partition_index`, and returns a slot that has
// only its location. Fails with ENOSPC if there is no room and no node has a free block. At most
// one call in a transaction.
Task<Slot> store_record(Transaction& transaction, InodeId directory, uint64_t partition_index,
                        ByteView record);
// `address` is that of the record of `slot`.
void release_record(Transaction& transaction, Slot slot, Address address);

}  // namespace minitx::fs

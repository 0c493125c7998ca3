// The writes to chunks that are not in memory. Such a chunk is its extents, followed by these.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "storage/extent.h"

namespace minitx {

class DeferredWrites {
 public:
  void add_write(uint32_t chunk_index, uint32_t chunk_offset, ByteView data);
  // Returns the size of the runs that copy_runs would merge.
  uint64_t get_uncopied_bytes(uint32_t chunk_index) const;
  // Appends the writes since the last call to `output`, as ascending runs without overlaps. They
  // remain part of the chunk until drop_copied_runs.
  void copy_runs(uint32_t chunk_index, AlignedBuffer& output);
  // Precondition: the extents from which the chunk will be loaded include the copied runs.
  void drop_copied_runs(uint32_t chunk_index);
  // Visits the runs of a chunk, oldest first.
  void visit_writes(uint32_t chunk_index,
                    absl::FunctionRef<void(uint32_t chunk_offset, ByteView)> visitor) const;
  // Removes and returns the runs of a chunk, oldest first.
  Bytes take_runs(uint32_t chunk_index);
  void clear() {
    chunks_.clear();
    allocated_bytes_ = 0;
  }
  // Returns the heap memory of all runs.
  uint64_t get_allocated_bytes() const { return allocated_bytes_; }

 private:
  struct ChunkRuns {
    Bytes copied;
    Bytes uncopied;
    // The size of `uncopied` after its latest merge.
    size_t merged_bytes = 0;
    size_t allocated_bytes = 0;  // Its part of allocated_bytes_.
  };

  void update_allocated_bytes(ChunkRuns& chunk);

  absl::flat_hash_map<uint32_t, ChunkRuns> chunks_;
  uint64_t allocated_bytes_ = 0;
};

}  // namespace minitx

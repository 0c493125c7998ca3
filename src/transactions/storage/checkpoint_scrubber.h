// Verifies the extents of one chunk after another, so that damage is found while a good copy of the
// chunk still exists: in memory, or on another replica.
#pragma once

#include "storage/checkpoint_store.h"
#include "storage/paced_transfer.h"

namespace minitx {

class CheckpointScrubber {
 public:
  // Receives each chunk that is damaged or unreadable.
  using DamageCallback = absl::AnyInvocable<void(uint32_t chunk_index, const Status& damage)>;

  // Starts at a random chunk, so that frequent restarts do not keep it from reaching the last ones.
  CheckpointScrubber(StorageContext& context, CheckpointStore& store, DamageCallback on_damage);
  ~CheckpointScrubber();

  // Verifies every chunk without pauses. Damage that the scrubber finds also starts such a pass,
  // because one fault can damage many chunks.
  void start_full_pass();
  bool is_in_full_pass() const { return !pass_chunk_indexes_.empty(); }

 private:
  void schedule_next_chunk();
  void start_read();
  void finish_chunk(const Status& status);

  StorageContext& context_;
  CheckpointStore& store_;
  DamageCallback on_damage_;
  // Modulo the number of chunks in the manifest.
  uint64_t next_record_index_;
  // The chunks that the full pass has yet to finish.
  std::set<uint32_t> pass_chunk_indexes_;
  // The chunk in progress, if `pinned_version_` is set.
  ChunkRecord chunk_;
  std::optional<uint64_t> pinned_version_;
  AlignedBuffer buffer_;
  PacedTransfer transfer_;
  std::unique_ptr<File> file_;
  Timer timer_;
};

}  // namespace minitx

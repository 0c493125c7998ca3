// Loads a MemoryImage from a checkpoint: requested chunks first, the others in the background.
#pragma once

#include <absl/container/btree_set.h>

#include <array>
#include <deque>

#include "storage/manifest.h"
#include "storage/memory_image.h"
#include "storage/storage_context.h"

namespace minitx {

class ImageLoader {
 public:
  // Resets `image` and marks the chunks of `manifest` as unloaded. The extents of those chunks must
  // stay in `manifest` until they are loaded. `file` is the extent file.
  ImageLoader(StorageContext& context, const Manifest& manifest, MemoryImage& image,
              std::unique_ptr<File> file);

  void request_chunk(uint32_t chunk_index);

 private:
  // A requested chunk never waits for a slot behind more than a few background reads.
  static constexpr size_t kSlotCount = 12;
  static constexpr size_t kBackgroundSlotCount = 8;

  struct Slot {
    bool is_busy = false;
    AlignedBuffer buffer;
  };

  void start_reads();
  std::optional<uint32_t> take_next_chunk(bool allows_background);
  void finish_read(Slot& slot, uint32_t chunk_index, Status status);

  StorageContext& context_;
  const Manifest& manifest_;
  MemoryImage& image_;
  absl::btree_set<uint32_t> unread_chunks_;
  std::deque<uint32_t> requested_chunks_;
  std::array<Slot, kSlotCount> slots_;
  std::unique_ptr<File> file_;
  Timer timer_;
};

}  // namespace minitx

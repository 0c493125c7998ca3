// Loads the chunks of a MemoryImage from a checkpoint: requested ones first, and optionally the
// others in the background. Worker threads verify and copy them.
#pragma once

#include <array>
#include <deque>

#include "storage/manifest.h"
#include "storage/memory_image.h"
#include "storage/paced_transfer.h"

namespace minitx {

class ImageLoader {
 public:
  // Resets `image` and marks the chunks of `manifest` as unloaded. A checkpoint may add extents to
  // an unloaded chunk of `manifest`, but not replace them. `file` is the extent file, or null if
  // `manifest` has no chunk yet.
  ImageLoader(StorageContext& context, const Manifest& manifest, MemoryImage& image,
              std::unique_ptr<File> file);
  ~ImageLoader();

  // See MemoryImage::LoadRequest.
  void request_chunk(uint32_t chunk_index);
  // Loads every chunk, beginning after background_load_delay.
  void start_background_load();
  void stop_background_load();
  // Until end_blocking_loads, request_chunk only queues the chunk for load_requested_chunks.
  void begin_blocking_loads() { is_blocking_ = true; }
  // Blocks. A chunk that fails stays requested, so its asynchronous load reports the error.
  void load_requested_chunks();
  void end_blocking_loads();

 private:
  static constexpr size_t kSlotCount = 16;
  static constexpr size_t kBackgroundSlotCount = 12;
  // Requested chunks and log writes share the disk with at most this many background reads.
  static constexpr size_t kMaxBackgroundReadCount = 4;

  struct Slot {
    bool is_busy = false;
    uint32_t chunk_index = 0;
    std::vector<Extent> extents;
    AlignedBuffer buffer;
  };

  // Returns false after a failure, which it retries or reports.
  bool open_file_if_closed();
  void start_reads();
  void request_background_chunk();
  void start_read(Slot& slot, uint32_t chunk_index);
  void finish_read(Slot& slot, const Status& status);
  Status fill_chunk(Slot& slot, uint64_t chunk_bytes);
  void record_load(uint32_t chunk_index);
  void finish_load(Slot& slot, const Status& status);

  StorageContext& context_;
  const Manifest& manifest_;
  MemoryImage& image_;
  std::deque<uint32_t> requested_chunks_;
  // The chunks that the background load has yet to visit, in descending order.
  std::vector<uint32_t> background_chunks_;
  size_t read_count_ = 0;
  bool is_blocking_ = false;
  size_t failed_chunk_count_ = 0;  // Of the blocking loads. They start requested_chunks_.
  std::array<Slot, kSlotCount> slots_;
  // For the first slot.
  PacedTransfer transfer_;
  std::unique_ptr<File> file_;
  Timer timer_;
  Timer open_timer_;
};

}  // namespace minitx

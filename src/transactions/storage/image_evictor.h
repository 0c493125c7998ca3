// Removes the checkpointed chunks of a MemoryImage from memory, in small steps.
#pragma once

#include "storage/memory_image.h"
#include "storage/storage_context.h"

namespace minitx {

class ImageEvictor {
 public:
  ImageEvictor(StorageContext& context, const Manifest& manifest, MemoryImage& image)
      : context_(context), manifest_(manifest), image_(image), timer_(context.scheduler) {}

  // Visits each chunk of the image once. No checkpoint may be running until the pass has ended
  // or is cancelled.
  void start_pass() { schedule_step(0); }
  void cancel_pass() { timer_.cancel(); }
  bool is_running() const { return timer_.is_pending(); }

 private:
  void schedule_step(uint32_t chunk_index);
  void run_step(uint32_t chunk_index);

  StorageContext& context_;
  const Manifest& manifest_;
  MemoryImage& image_;
  Timer timer_;
};

}  // namespace minitx

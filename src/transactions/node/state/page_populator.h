// Takes the page faults of a scattered update ahead of it, in slices.
#pragma once

#include <cstdint>
#include <vector>

#include "env/scheduler.h"
#include "storage/image.h"

namespace minitx {

// The first write to a page costs up to a thousand times as much as a later one. These faults
// change no byte and need no lock, so other work can run between them, and the update itself stays
// one short, atomic step.
class PagePopulator {
 public:
  // An update with fewer items takes its faults itself: those of a long item cost no more than the
  // copy of its data that a wait would need.
  static constexpr size_t kMinPageCount = 512;

  // Adds the page that contains `offset`.
  void add_page(uint64_t offset) { offsets_.push_back(offset); }
  bool is_finished() const { return populated_count_ == offsets_.size(); }
  bool has_populated_pages() const { return populated_count_ > 0; }
  // Populates pages until `end_time`, and at least a few.
  void populate_pages(Image& image, Scheduler& scheduler, TimePoint end_time);
  // Likewise frees the populated pages that nothing has written.
  void release_pages(Image& image, Scheduler& scheduler, TimePoint end_time);

 private:
  std::vector<uint64_t> offsets_;
  size_t populated_count_ = 0;  // The first elements of offsets_.
};

}  // namespace minitx

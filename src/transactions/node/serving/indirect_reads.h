// Turns the indirect read items of a request into byte ranges.
#pragma once

#include <span>
#include <vector>

#include "protocol/transaction_messages.h"
#include "storage/image.h"

namespace minitx {

// Each run of a request resolves its pointers anew, without regard to locks. The resolved ranges
// then pass the stages of plain read items, together with the ranges that hold the pointers. So a
// pointer that an open vote may change ends the run, and a reply depends on every byte it followed.
class IndirectReads {
 public:
  struct Range {
    uint64_t offset = 0;
    uint32_t length = 0;  // 0 if the item is skipped.
  };

  // Returns false if a range is not loaded yet; see Image::load_range. Precondition: `prepare` is
  // valid, and the ranges of its plain read items are loaded.
  bool resolve_items(const Prepare& prepare, Image& image);
  void clear_ranges() {
    ranges_.clear();
    skipped_reads_ = 0;
  }

  // Returns one range for each read item of either kind, or none if no item is an indirect read.
  std::span<const Range> get_ranges() const { return ranges_; }
  // See Reply::skipped_reads.
  uint64_t get_skipped_reads() const { return skipped_reads_; }

 private:
  std::vector<Range> ranges_;
  uint64_t skipped_reads_ = 0;
};

}  // namespace minitx

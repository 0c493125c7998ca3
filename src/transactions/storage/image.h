// The address space of one node, in memory.
#pragma once

#include <cstdint>

#include "minitx/types.h"

namespace minitx {

// Zero-initialised bytes. Preconditions: each range lies inside the image. Growing invalidates
// every pointer and view.
class Image {
 public:
  virtual ~Image() = default;

  virtual uint64_t get_size() const = 0;
  // Does nothing if the image already has `size` bytes or more.
  virtual void grow(uint64_t size) = 0;
  // Returns whether read and modify may access the range. If not, the range is being loaded or
  // repaired, and Participant::handle_image_progress is called when that has advanced.
  virtual bool load_range(uint64_t offset, uint64_t length) = 0;
  // Returns true only if load_range would for every range.
  virtual bool is_fully_loaded() const { return false; }
  // A hint that the range is about to be accessed. It need not lie inside the image.
  virtual void prefetch_range(uint64_t /*offset*/, uint64_t /*length*/) {}
  // Takes the page fault of a later write at `offset`. Changes no byte, and loads nothing.
  virtual void populate_page(uint64_t /*offset*/) {}
  // Frees the page at `offset` if it has never been written. Changes no byte.
  virtual void release_unwritten_page(uint64_t /*offset*/) {}
  // False only if every byte of the range is zero. Loads nothing.
  virtual bool may_have_data(uint64_t /*offset*/, uint64_t /*length*/) const { return true; }
  // A later modification need not change the view. Precondition: load_range has returned true for
  // the range.
  virtual ByteView read(uint64_t offset, uint64_t length) = 0;
  // Returns the address of offset 0, for prefetches.
  const char* get_data() { return read(0, 0).data(); }
  // Like read, and marks the range as changed since the last checkpoint.
  virtual char* modify(uint64_t offset, uint64_t length) = 0;
  // Overwrites a range, loaded or not. Log replay uses only this.
  virtual void write(uint64_t offset, ByteView data) = 0;
};

}  // namespace minitx

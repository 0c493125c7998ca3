// Copies of the kernel's pages of one file, as the mount last saw them. The kernel writes back
// whole pages, and the difference to the copy shows which bytes a mapping has changed.
#pragma once

#include <array>
#include <bitset>
#include <map>
#include <optional>
#include <vector>

#include "minitx/fs/types.h"

namespace minitx::mount {

class PageCopies {
 public:
  // Divides the page size of every architecture.
  static constexpr size_t kPageBytes = 4096;

  size_t get_byte_count() const { return pages_.size() * kPageBytes; }
  // Ignores a page that was filled after get_sequence() had returned `sequence`.
  bool contains_page(uint64_t offset, uint64_t sequence = UINT64_MAX) const {
    return pages_.contains(offset) && pages_.at(offset).sequence <= sequence;
  }
  // Returns the offset of the first page from `first_offset` on.
  std::optional<uint64_t> find_next_page(uint64_t first_offset) const;
  uint64_t get_sequence() const { return sequence_; }

  // The kernel fills the pages of a read with `data`, and then with zeros up to `length`.
  void record_fill(uint64_t offset, size_t length, ByteView data);
  // The kernel has copied a write into its pages.
  void record_write(uint64_t offset, ByteView data);
  // Returns a mask with 0xff for each byte of `data` that has to be stored. Without a call of
  // confirm_writeback, the next mask has those bytes too.
  Bytes record_writeback(uint64_t offset, ByteView data);
  // The kernel's pages had `data` when the modification time was set.
  void record_time_change(uint64_t offset, ByteView data);
  // Returns whether all stores of a writeback precede the last such call. `mask` is its result of
  // record_writeback.
  bool take_time_change(uint64_t offset, ByteView data, ByteView mask);
  void confirm_writeback(uint64_t offset, size_t length);
  // Returns whether the page at `offset` has a copy that differs from `data` followed by zeros.
  bool differs_from(uint64_t offset, ByteView data) const;
  // A change of the page has returned on another mount, and the kernel may still show older bytes.
  void mark_stale_page(uint64_t offset);
  bool has_stale_page(uint64_t offset, size_t length) const;
  // Returns the sequence up to which `share` of the pages were filled. Precondition: there is a
  // page, and 0 <= share < 1.
  uint64_t find_sequence(double share) const;
  // Returns the offsets of the pages that erase_pages would erase, in ascending order.
  std::vector<uint64_t> list_offsets(uint64_t sequence) const;
  // Erases the pages that were not filled after get_sequence() had returned `sequence`.
  void erase_pages(uint64_t sequence);
  void erase_page(uint64_t offset, uint64_t sequence);

 private:
  struct Page {
    uint64_t sequence = 0;
    // The file ended here at the last writeback, so the kernel may have zeroed the rest.
    size_t known_length = kPageBytes;
    std::array<char, kPageBytes> bytes = {};
    std::bitset<kPageBytes> is_unconfirmed;
    bool is_stale = false;
    // Only compared, since Linux 6.12 also retrieves pages that are not filled yet.
    std::optional<size_t> time_change_hash;
  };

  // By offset.
  std::map<uint64_t, Page> pages_;
  uint64_t sequence_ = 0;
};

}  // namespace minitx::mount

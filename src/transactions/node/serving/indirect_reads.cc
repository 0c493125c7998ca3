#include "node/serving/indirect_reads.h"

#include "base/read_pointers.h"

namespace minitx {

bool IndirectReads::resolve_items(const Prepare& prepare, Image& image) {
  clear_ranges();
  const uint64_t node_bytes = image.get_size();
  const auto get_read = [&](uint32_t read_index) {
    const Range& range = ranges_[read_index];
    return range.length == 0 ? ByteView() : image.read(range.offset, range.length);
  };
  uint64_t item_bit = 1;
  for (const PrepareItem& item : prepare.items) {
    if (item.kind == ItemKind::kRead) ranges_.push_back({item.offset, item.length});
    if (item.kind != ItemKind::kIndirectRead) continue;
    const auto offset = follow_read_pointers(item.data, item.length, node_bytes, get_read);
    if (offset && !image.load_range(*offset, item.length)) return false;
    ranges_.push_back(offset ? Range{*offset, item.length} : Range{});
    if (!offset) skipped_reads_ |= item_bit;
    item_bit <<= 1;
  }
  return true;
}

}  // namespace minitx

#include "request_cost/workload.h"

#include <algorithm>
#include <array>
#include <cstring>

namespace minitx::request_cost {
namespace {

// An item is two letters. The first is its kind: Compare, Read, Write, Add, Maximize or Bit
// allocation, and c or w with a mask. The second is its region: one of a few directories, a hash
// slot, a directory entry, an inode, or a bitmap.
struct Shape {
  double weight;
  std::string_view mix;
  std::array<std::string_view, kNodeCount> items_by_node;
};

constexpr auto kShapes = std::to_array<Shape>({
    {31, "read", {"Ri"}},
    {18, "read", {"Cd Cd Cd Cs Cs"}},
    {16, "read", {"Cd Cd Cd Cs Ce cs Ri"}},
    {5, "distributed-read", {"Ri", "Cs"}},
    {6, "distributed-read", {"Cd Cd Cd Cs Ce cs", "Ri"}},
    {5, "update", {"Cd Cd Cd Cs Cs Wi We ws Ad Md cs ws cs ws"}},
    {4, "update", {"Cd Cd Cd Cs Ce cs Cd Cd Cd Cd Cs Ws ws Ad Md ws ws"}},
    {2, "update", {"Cs Ws Mb Ab"}},
    {2, "update", {"Cd Cd Cs Bb Ws Mb Ab Mb"}},
    {4, "distributed-update", {"Cd Cd Cd Cs Ce cs ws Ad Md ws", "Ws"}},
    {2, "distributed-update", {"Cd Cd Cd Cs Cs We ws Ad Md cs ws", "Ws"}},
    {2, "distributed-update", {"Bb", "Ws"}},
    {2, "distributed-update", {"Cd Cd Cd Cs Ce cs ws Ad Md ws", "Ws", "Ws"}},
    {1, "distributed-update", {"Mb Ab", "Ws", "Ws"}},
});

struct Region {
  uint64_t offset;
  uint64_t element_bytes;
  uint64_t element_count;
};

constexpr std::string_view kRegionNames = "dseib";
constexpr auto kRegions = std::to_array<Region>({{0, 256, 16},
                                                 {8 << 20, 8, 1 << 19},
                                                 {16 << 20, 64, 1 << 17},
                                                 {32 << 20, 256, 1 << 17},
                                                 {4 << 20, 256, 1 << 13}});
// The positions of the integers in a directory or after a bitmap.
constexpr uint64_t kCounterOffset = 0xb8;
constexpr uint64_t kTimeOffset = 0xc8;

}  // namespace

Workload::Workload(const std::string& mix) : image_(kNodeBytes, '\0') {
  std::vector<double> weights;
  weights.reserve(kShapes.size());
  for (const Shape& shape : kShapes) {
    weights.push_back(mix == "all" || mix == shape.mix ? shape.weight : 0);
  }
  shape_distribution_ = {weights.begin(), weights.end()};
  // The first 40% of each element are integers of various widths. The bitmaps are empty.
  for (const Region& region : std::span(kRegions).first(kRegionNames.find('b'))) {
    for (uint64_t offset = 0; offset < region.element_bytes * region.element_count; offset += 8) {
      if (offset % region.element_bytes > region.element_bytes * 2 / 5) continue;
      const uint64_t word = random_() >> offset / 8 % 4 * 16;
      std::memcpy(&image_[region.offset + offset], &word, sizeof(word));
    }
  }
}

void Workload::draw_transaction(Minitransaction& transaction) {
  transaction.clear();
  const Shape& shape = kShapes[shape_distribution_(random_)];
  for (NodeId node_id = 0; node_id < kNodeCount; ++node_id) {
    append_items(node_id, shape.items_by_node[node_id], transaction);
  }
}

void Workload::append_items(NodeId node_id, std::string_view shape, Minitransaction& transaction) {
  constexpr ByteView kMask("\xff\xff\xff\xff\xff\x0f\0\0", 8);
  const auto draw_offset = [this](const Region& region) {
    return region.offset + random_() % region.element_count * region.element_bytes;
  };
  std::array<uint64_t, kRegions.size()> offsets{};
  std::ranges::transform(kRegions, offsets.begin(), draw_offset);
  // The first directories are the busiest.
  offsets[0] = std::min(offsets[0], draw_offset(kRegions[0]));
  for (size_t position = 0; position < shape.size(); position += 3) {
    const char kind = shape[position];
    const size_t region_index = kRegionNames.find(shape[position + 1]);
    const bool is_compare = kind == 'C' || kind == 'c';
    uint64_t& offset = offsets[region_index];
    if (is_compare && region_index == 0) {
      const uint64_t word_offset = offset + position / 3 % 3 * 80;
      transaction.compare(node_id, word_offset, get_image().substr(word_offset, 8));
      continue;
    }
    if (is_compare) offset = draw_offset(kRegions[region_index]);
    const ByteView data = get_image().substr(offset, kRegions[region_index].element_bytes);
    const ByteView mask = kind == 'c' || kind == 'w' ? kMask : ByteView();
    if (is_compare) transaction.compare(node_id, offset, data, mask);
    if (kind == 'W' || kind == 'w') transaction.write(node_id, offset, data, mask);
    if (kind == 'R') transaction.read(node_id, offset, data.size());
    if (kind == 'A') transaction.add(node_id, offset + kCounterOffset, 1);
    if (kind == 'M') transaction.maximize(node_id, offset + kTimeOffset, random_() >> 3);
    if (kind == 'B') transaction.allocate(node_id, offset, 79);
  }
}

}  // namespace minitx::request_cost

#include "fs_bench/populated/tree_shape.h"

#include <fmt/core.h>
#include <sys/stat.h>
#include <xxhash.h>

namespace minitx::fs_bench {
namespace {

constexpr uint32_t kShotsPerSequence = 32;
constexpr uint32_t kSequencesPerShow = 32;

uint64_t hash_index(uint64_t seed, uint64_t index) {
  return XXH3_64bits_withSeed(&index, sizeof(index), seed);
}

// 40% of the layers are stills and tests, 55% are ordinary shots, and 5% are long simulations.
uint32_t choose_frame_count(uint32_t hash) {
  const uint32_t percentile = hash % 100;
  const uint32_t quotient = hash / 100;
  if (percentile < 40) return 1 + quotient % 20;
  return percentile < 95 ? 50 + quotient % 300 : 1000 + quotient % 1000;
}

}  // namespace

std::string Layer::compare_frame(uint32_t frame_index, const fs::Attributes& found) const {
  const fs::CreateOptions expected = get_create_options(frame_index);
  if (found.user_id != expected.user_id || found.group_id != expected.group_id) {
    return fmt::format("user_id={} group_id={}, expected user_id={} group_id={}", found.user_id,
                       found.group_id, expected.user_id, expected.group_id);
  }
  return compare_attributes({.type = S_IFREG, .permissions = expected.permissions}, found);
}

TreeShape TreeShape::fit_to_inodes(uint64_t seed, uint64_t inode_count) {
  TreeShape shape = {seed};
  for (uint64_t used_count = 0; shape.shot_count < UINT32_MAX / kLayersPerShot;
       ++shape.shot_count) {
    used_count += 1 + kLayersPerShot + shape.count_shot_frames(shape.shot_count);
    if (used_count > inode_count) break;
  }
  return shape;
}

Layer TreeShape::get_layer(uint32_t layer_index) const {
  const uint64_t hash = hash_index(seed, layer_index);
  return {layer_index, choose_frame_count(hash),
          static_cast<uint32_t>(hash >> 32) % kFrameNameVariantCount};
}

uint64_t TreeShape::count_shot_frames(uint32_t shot_index) const {
  uint64_t frame_count = 0;
  for (uint32_t index = 0; index < kLayersPerShot; ++index) {
    frame_count += get_layer(shot_index * kLayersPerShot + index).frame_count;
  }
  return frame_count;
}

std::array<std::string, 4> TreeShape::get_path(uint32_t layer_index) const {
  const uint32_t shot_index = layer_index / kLayersPerShot;
  const uint32_t sequence_index = shot_index / kShotsPerSequence;
  const uint32_t show_index = sequence_index / kSequencesPerShow;
  return {fmt::format("show{}_{:04x}", show_index, hash_index(~seed, show_index) >> 48),
          fmt::format("sequence{:02}", sequence_index % kSequencesPerShow),
          fmt::format("shot{:03}0", shot_index % kShotsPerSequence),
          fmt::format("layer{:02}", layer_index % kLayersPerShot)};
}

}  // namespace minitx::fs_bench

// The tree that `minitx bench populate` creates: /bench/farm/SHOW/SEQUENCE/SHOT/LAYER/FRAME.
//
// Every name and attribute follows from a seed and an index, so any client knows the right answers.
// A larger tree of the same seed only has more shots.
#pragma once

#include <array>
#include <string>

#include "fs_journal/file_state.h"

namespace minitx::fs_bench {

inline constexpr uint32_t kLayersPerShot = 16;
inline constexpr std::array kFarmPath = {"bench", "farm"};

// A directory of frames.
struct Layer {
  uint32_t index = 0;  // Among the layers of all shots.
  uint32_t frame_count = 0;
  uint32_t name_variant = 0;

  // No frame has the name of a `frame_index` from frame_count to kMaxFrameCount - 1.
  Location get_location(InodeId directory, uint32_t frame_index) const {
    return {directory, make_frame_sequence(name_variant, frame_index)};
  }
  std::string get_frame_name(uint32_t frame_index) const {
    return make_name({}, get_location({}, frame_index));
  }
  // The owner and the group identify the frame, so that the attributes of no other file match.
  fs::CreateOptions get_create_options(uint32_t frame_index) const {
    return {.user_id = index, .group_id = frame_index};
  }
  // Returns how `found` differs from the unchanged frame, or an empty string.
  std::string compare_frame(uint32_t frame_index, const fs::Attributes& found) const;
};

struct TreeShape {
  uint64_t seed = 0;
  uint32_t shot_count = 0;

  // Returns the largest tree whose shots have at most `inode_count` inodes.
  static TreeShape fit_to_inodes(uint64_t seed, uint64_t inode_count);

  uint32_t get_layer_count() const { return shot_count * kLayersPerShot; }
  Layer get_layer(uint32_t layer_index) const;
  uint64_t count_shot_frames(uint32_t shot_index) const;
  // Returns the names of the show, the sequence, the shot and the layer.
  std::array<std::string, 4> get_path(uint32_t layer_index) const;
};

}  // namespace minitx::fs_bench

// Brings the frames of a populated tree to the state that its shape describes.
#pragma once

#include "fs_bench/populated/tree_shape.h"

namespace minitx::fs_bench {

struct Frame {
  Layer layer;
  InodeId directory;
  uint32_t index = 0;

  std::string get_name() const { return layer.get_frame_name(index); }
};

// Returns false if the name exists.
Task<bool> create_frame(fs::FileSystem& file_system, Frame frame);
// Creates the frame, or replaces it if a run has changed it. Returns false if it was intact.
Task<bool> restore_frame(fs::FileSystem& file_system, Frame frame);
// Removes the entries of `directory` that runs have added.
Task<> remove_run_names(fs::FileSystem& file_system, InodeId directory);

}  // namespace minitx::fs_bench

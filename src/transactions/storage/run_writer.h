// Builds the contents of an extent.
#pragma once

#include "storage/checksum.h"
#include "storage/extent.h"

namespace minitx {

// A checkpoint stores and omits bytes in units of this size.
inline constexpr uint64_t kLineBytes = 64;

// Appends runs to a buffer, merging adjacent ones.
class RunWriter {
 public:
  explicit RunWriter(AlignedBuffer& output) : output_(output) {}

  void add_run(uint32_t chunk_offset, ByteView data) {
    if (run_.length == 0 || run_.chunk_offset + run_.length != chunk_offset) {
      run_ = {chunk_offset, 0};
      header_offset_ = output_.get_size();
      output_.extend(sizeof(run_));
    }
    output_.append(data);
    run_.length += data.size();
    store_fixed(output_.get_data() + header_offset_, run_);
  }

 private:
  AlignedBuffer& output_;
  RunHeader run_;
  size_t header_offset_ = 0;
};

}  // namespace minitx

// Keeps the batches that the scan of a log has verified, so that replay need not read them again.
#pragma once

#include <map>
#include <memory>
#include <optional>

#include "storage/log_index.h"
#include "storage/sparse_memory.h"

namespace minitx {

// A span is cached whole or not at all.
class SpanCache {
 public:
  SpanCache() = default;
  explicit SpanCache(uint64_t max_bytes);

  // Adds the batches of the frame at `frame_offset`, the last one of `span`. Call it in log order.
  void add_frame(const LogSpan& span, uint64_t frame_offset, ByteView batches);
  std::optional<ByteView> find_batches(const LogSpan& span) const;

 private:
  struct Range {
    uint64_t offset = 0;
    uint64_t size = 0;
  };

  uint64_t max_bytes_ = 0;
  uint64_t used_bytes_ = 0;
  std::unique_ptr<SparseMemory> memory_;
  // By the segment sequence and the offset of a span.
  std::map<std::pair<uint64_t, uint64_t>, Range> ranges_;
};

}  // namespace minitx

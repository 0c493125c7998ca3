// Queues of outgoing bytes that own no memory while they are empty.
#pragma once

#include <sys/uio.h>

#include <cstddef>
#include <span>

#include "minitx/types.h"
#include "transport/buffer_cache.h"

namespace minitx {

// A chunk is larger only if it starts with a larger message.
inline constexpr size_t kPooledChunkBytes = size_t{16} << 10;

// The header of a block of queued bytes, which follow it in memory.
struct Chunk {
  Chunk* next = nullptr;
  size_t capacity = 0;
  size_t begin_offset = 0;
  size_t end_offset = 0;

  char* get_data() { return reinterpret_cast<char*>(this + 1); }
};

// Recycles the chunks of one network's queues, most recently used first.
class ChunkPool {
 public:
  ChunkPool() = default;
  ChunkPool(const ChunkPool&) = delete;
  ChunkPool& operator=(const ChunkPool&) = delete;
  ~ChunkPool();

  Chunk* allocate_chunk(size_t min_capacity);
  void release_chunk(Chunk* chunk);
  // Returns the capacity of the chunks in use.
  size_t get_allocated_bytes() const { return allocated_bytes_; }
  // Holds the released chunks of large messages.
  BufferCache& get_buffer_cache() { return buffer_cache_; }

 private:
  Chunk* create_chunk(size_t min_capacity);

  Chunk* free_chunks_ = nullptr;
  size_t free_chunk_count_ = 0;
  size_t allocated_bytes_ = 0;
  BufferCache buffer_cache_;
};

class ByteQueue {
 public:
  explicit ByteQueue(ChunkPool& pool) : pool_(pool) {}
  ByteQueue(const ByteQueue&) = delete;
  ByteQueue& operator=(const ByteQueue&) = delete;
  ~ByteQueue() { clear(); }

  // Returns `size` contiguous bytes for the caller to fill. Precondition: size > 0.
  char* append_bytes(size_t size) {
    if (tail_ == nullptr || tail_->capacity - tail_->end_offset < size) append_chunk(size);
    char* data = tail_->get_data() + tail_->end_offset;
    tail_->end_offset += size;
    size_ += size;
    return data;
  }

  void append_copy(ByteView data) {
    if (!data.empty()) data.copy(append_bytes(data.size()), data.size());
  }

  size_t get_size() const { return size_; }
  size_t get_allocated_bytes() const { return allocated_bytes_; }
  bool is_empty() const { return size_ == 0; }
  // Returns the first contiguous bytes. Precondition: !is_empty().
  ByteView get_front() const {
    return {head_->get_data() + head_->begin_offset, head_->end_offset - head_->begin_offset};
  }
  // Fills `vectors` with the first bytes, and returns the filled part.
  std::span<iovec> gather_bytes(std::span<iovec> vectors) const;
  // Precondition: size <= get_size().
  void remove_prefix(size_t size);
  void clear() { remove_prefix(size_); }

 private:
  void append_chunk(size_t min_capacity);

  ChunkPool& pool_;
  Chunk* head_ = nullptr;
  Chunk* tail_ = nullptr;
  size_t size_ = 0;
  size_t allocated_bytes_ = 0;
};

}  // namespace minitx

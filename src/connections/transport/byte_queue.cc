#include "transport/byte_queue.h"

#include <algorithm>
#include <new>
#include <utility>

namespace minitx {
namespace {

constexpr size_t kMaxFreeChunkCount = 512;

Buffer convert_to_buffer(Chunk* chunk) {
  Buffer buffer{.capacity = sizeof(Chunk) + chunk->capacity};
  buffer.data.reset(reinterpret_cast<char*>(chunk));
  return buffer;
}

}  // namespace

ChunkPool::~ChunkPool() {
  while (free_chunks_ != nullptr)
    convert_to_buffer(std::exchange(free_chunks_, free_chunks_->next));
}

Chunk* ChunkPool::allocate_chunk(size_t min_capacity) {
  if (min_capacity > kPooledChunkBytes || free_chunks_ == nullptr) {
    return create_chunk(std::max(min_capacity, kPooledChunkBytes));
  }
  allocated_bytes_ += kPooledChunkBytes;
  --free_chunk_count_;
  return new (std::exchange(free_chunks_, free_chunks_->next)) Chunk{.capacity = kPooledChunkBytes};
}

Chunk* ChunkPool::create_chunk(size_t min_capacity) {
  Buffer buffer = buffer_cache_.take_buffer(sizeof(Chunk) + min_capacity);
  if (buffer.data == nullptr) buffer.resize(sizeof(Chunk) + min_capacity);
  const size_t capacity = buffer.capacity - sizeof(Chunk);
  allocated_bytes_ += capacity;
  return new (buffer.data.release()) Chunk{.capacity = capacity};
}

void ChunkPool::release_chunk(Chunk* chunk) {
  allocated_bytes_ -= chunk->capacity;
  if (chunk->capacity != kPooledChunkBytes || free_chunk_count_ == kMaxFreeChunkCount) {
    return buffer_cache_.add_buffer(convert_to_buffer(chunk));
  }
  ++free_chunk_count_;
  chunk->next = std::exchange(free_chunks_, chunk);
}

std::span<iovec> ByteQueue::gather_bytes(std::span<iovec> vectors) const {
  size_t vector_count = 0;
  for (Chunk* chunk = head_; chunk != nullptr && vector_count < vectors.size();
       chunk = chunk->next) {
    vectors[vector_count++] = {chunk->get_data() + chunk->begin_offset,
                               chunk->end_offset - chunk->begin_offset};
  }
  return vectors.first(vector_count);
}

void ByteQueue::remove_prefix(size_t size) {
  size_ -= size;
  while (size > 0) {
    const size_t removed_size = std::min(size, head_->end_offset - head_->begin_offset);
    size -= removed_size;
    head_->begin_offset += removed_size;
    if (head_->begin_offset == head_->end_offset) {
      allocated_bytes_ -= head_->capacity;
      pool_.release_chunk(std::exchange(head_, head_->next));
    }
  }
  if (head_ == nullptr) tail_ = nullptr;
}

void ByteQueue::append_chunk(size_t min_capacity) {
  Chunk* chunk = pool_.allocate_chunk(min_capacity);
  allocated_bytes_ += chunk->capacity;
  (tail_ == nullptr ? head_ : tail_->next) = chunk;
  tail_ = chunk;
}

}  // namespace minitx

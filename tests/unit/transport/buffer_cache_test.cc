#include "transport/buffer_cache.h"

#include <gtest/gtest.h>

#include "base/codec.h"
#include "transport/byte_queue.h"
#include "transport/frame_reader.h"

namespace minitx {
namespace {

constexpr size_t kMebibyte = size_t{1} << 20;

Buffer create_buffer(size_t capacity) {
  Buffer buffer;
  buffer.resize(capacity);
  return buffer;
}

TEST(BufferCacheTest, ReturnsOnlyABufferOfUpToTwiceTheRequestedCapacity) {
  BufferCache cache;
  cache.add_buffer(create_buffer(kMebibyte));
  EXPECT_EQ(cache.take_buffer(kMebibyte + 1).data, nullptr);
  EXPECT_EQ(cache.take_buffer(kMebibyte / 2 - 1).data, nullptr);
  EXPECT_EQ(cache.take_buffer(kMebibyte / 2).capacity, kMebibyte);
  EXPECT_EQ(cache.get_total_bytes(), 0);
}

TEST(BufferCacheTest, FreesTheSmallestBuffersBeyondItsLimit) {
  BufferCache cache;
  cache.add_buffer(create_buffer(BufferCache::kMaxTotalBytes - kMebibyte));
  cache.add_buffer(create_buffer(kMebibyte));
  cache.add_buffer(create_buffer(BufferCache::kMaxTotalBytes + 1));
  cache.add_buffer(create_buffer(BufferCache::kMinBufferBytes - 1));
  EXPECT_EQ(cache.get_total_bytes(), BufferCache::kMaxTotalBytes);
  cache.add_buffer(create_buffer(2 * kMebibyte));
  EXPECT_EQ(cache.get_total_bytes(), BufferCache::kMaxTotalBytes - kMebibyte);
}

TEST(BufferCacheTest, FreesABufferAfterAWholeIntervalWithoutAUse) {
  BufferCache cache;
  cache.add_buffer(create_buffer(kMebibyte));
  cache.add_buffer(create_buffer(4 * kMebibyte));
  cache.free_unused_buffers();
  cache.add_buffer(cache.take_buffer(kMebibyte));
  cache.free_unused_buffers();
  EXPECT_EQ(cache.get_total_bytes(), kMebibyte);
  cache.free_unused_buffers();
  EXPECT_EQ(cache.get_total_bytes(), 0);
}

TEST(BufferCacheTest, AFrameIsAssembledInTheChunkOfASentMessage) {
  ChunkPool pool;
  BufferCache& cache = pool.get_buffer_cache();
  ByteQueue(pool).append_copy(Bytes(kMebibyte, 'x'));
  EXPECT_EQ(pool.get_allocated_bytes(), 0);
  EXPECT_GT(cache.get_total_bytes(), kMebibyte);

  const Bytes message(kMebibyte - 100, 'y');
  const Bytes stream = encode(message);
  FrameReader reader;
  ByteView input = ByteView(stream).substr(0, kFrameHeaderBytes);
  EXPECT_EQ(reader.read_frame(input, kMebibyte, &cache).outcome, FrameReader::Outcome::kIncomplete);
  EXPECT_EQ(cache.get_total_bytes(), 0);
  input = ByteView(stream).substr(kFrameHeaderBytes);
  const FrameReader::Frame frame = reader.read_frame(input, kMebibyte, &cache);
  EXPECT_EQ(ByteView(frame.data, frame.length), message);
  EXPECT_EQ(reader.get_allocated_bytes(), 0);
}

}  // namespace
}  // namespace minitx

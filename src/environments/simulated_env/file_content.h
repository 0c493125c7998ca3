// The bytes of a simulated file: what a read returns, and what a power loss can leave. Sparse, and
// cheap to copy, since copies share their blocks.
#pragma once

#include <absl/container/inlined_vector.h>

#include <array>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <span>

#include "env/disk.h"
#include "simulated_env/random.h"

namespace minitx {

// The unit that a power loss keeps or drops.
inline constexpr size_t kSectorBytes = 512;

// Offsets and lengths of reads and writes are multiples of kDiskBlockBytes.
class FileContent {
 public:
  // The state that a sync makes durable.
  struct SyncPoint {
    uint64_t write_count;
    uint64_t size;
  };

  uint64_t get_size() const { return size_; }
  // Returns whether a write of the range needs no new disk space.
  bool is_allocated(uint64_t offset, uint64_t length) const;
  void read(uint64_t offset, std::span<char> buffer) const;
  void write(uint64_t offset, ByteView data);
  // Writes `data` and makes only that range durable.
  void write_durably(uint64_t offset, ByteView data);
  // Durable at once. Precondition: size <= get_size().
  void truncate(uint64_t size);
  SyncPoint get_sync_point() const { return {write_count_, size_}; }
  void sync(SyncPoint point);

  // Gives each unsynced sector one of the values that it has had since its last sync; a new one
  // with `keep_probability`.
  void lose_power(Random& random, double keep_probability);
  // Changes the durable content. Precondition: offset < get_size().
  void flip_bit(uint64_t offset, unsigned bit_index);
  // Returns the offset of a durable nonzero byte, if there is one.
  std::optional<uint64_t> draw_nonzero_offset(Random& random) const;

 private:
  using Block = std::array<char, kDiskBlockBytes>;
  struct Version {
    uint64_t write_count;
    // Null for zeros.
    std::shared_ptr<const Block> block;
  };
  // The durable version, then the unsynced ones in order.
  using Versions = absl::InlinedVector<Version, 2>;

  static Block copy_block(const Version& version) {
    return version.block ? *version.block : Block{};
  }
  Versions& get_versions(uint64_t block_index);

  std::map<uint64_t, Versions> blocks_;
  std::set<uint64_t> unsynced_block_indexes_;
  uint64_t size_ = 0;
  uint64_t durable_size_ = 0;
  uint64_t write_count_ = 0;
};

}  // namespace minitx
